package io.kestrel.simulator.cluster;

import io.kestrel.agent.Agent;
import io.kestrel.agent.Reset;
import io.kestrel.agent.app.PeerRequests;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.check.NodeMessages;
import io.kestrel.client.NodeClient;
import io.kestrel.client.UdmCalls;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Invariant;
import io.kestrel.codec.Level;
import io.kestrel.diameter.ApplicationIds;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToNode;
import io.kestrel.protocol.Topology;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.simulator.world.Loop;
import io.kestrel.simulator.world.SimProcess;
import io.kestrel.simulator.world.Socket;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A machine that runs an agent: one loop for Diameter and, at a site's first, one for the operator.
 */
public final class AgentHost extends Host {
  public static final String REALM = "epc.mnc001.mcc001.3gppnetwork.org";
  public static final String OLD_HSS = "old.example";
  public static final int GX = ApplicationIds.parse("gx");
  public static final String IMS_DOMAIN = "ims.example";
  public static final String GX_DOMAIN = "pcc.example";
  public static final List<String> GX_SERVERS = List.of("one." + GX_DOMAIN, "two." + GX_DOMAIN);

  /** Each simulated MME also plays a partner's. */
  private static final List<String> ANY_NETWORK = List.of(PeerRule.ANY_PLMN);

  private static final AgentSettings SETTINGS = settings(List.of());

  private record Front(Agent agent, Loop loop, Station station) {}

  private record Admin(NodeClient client, UdmCalls udm, Loop loop, Station station) {}

  /** Stands for the HTTP client that calls AMFs back. */
  public interface Callbacks {
    /** The outcome is lost if the agent has died meanwhile. */
    void post(long imsi, Notice.ToAmf notice, Consumer<CopyOutcome> done);
  }

  private final List<Consumer<Answer>> waiting = new ArrayList<>();
  private final BooleanSupplier dismissesPeers;
  private @Nullable Front front;
  private @Nullable Admin admin;
  private @Nullable Callbacks callbacks;

  AgentHost(Mesh mesh, int site, int id, Topology topology, BooleanSupplier dismissesPeers) {
    super(mesh, "agent", site, id, topology);
    this.dismissesPeers = dismissesPeers;
  }

  public boolean isReady() {
    return isWorking()
        && front().agent.isReady()
        && (admin == null || (admin.client.isReady() && !admin.client.doubtsNumbers()));
  }

  public Level level() {
    return front().agent.level();
  }

  /** Runs a step of an application that sends requests of its own. The agent must be up. */
  public void ask(Consumer<PeerRequests> step) {
    Front current = front();
    current.loop.execute(() -> step.accept(current.agent.peerRequests()));
  }

  /** Opens a Diameter connection, and returns the caller's end. The agent must be up. */
  public Socket connect(SimProcess from) {
    Socket socket = mesh.network().connect(from, process());
    new AgentConnection(socket.peer(), front().loop, mesh.bugs()).open(front().agent::accept);
    return socket;
  }

  /** Changes the running process alone. */
  public void setMaxInFlight(int maxInFlight) {
    reconfigure(SETTINGS.with(Limits.DEFAULT.withMaxInFlight(maxInFlight)));
  }

  /** The same for a route to the {@link #OLD_HSS}. */
  public void routeAway(String firstImsi, String lastImsi) {
    reconfigure(settings(List.of(Route.toHss("", firstImsi, lastImsi, List.of(OLD_HSS)))));
  }

  /** The same for a realm's route to it, as a partner's HSS has. */
  public void routeRealmAway(String realm) {
    reconfigure(settings(List.of(Route.toHss(realm, "", "", List.of(OLD_HSS)))));
  }

  private static AgentSettings settings(List<Route> toOldHss) {
    List<Route.Target> servers =
        GX_SERVERS.stream().map(host -> new Route.Target(host, 1, 1)).toList();
    return new AgentSettings(
        "hss." + REALM,
        "hss." + REALM,
        REALM,
        List.of(),
        List.of(),
        Stream.concat(
                Stream.of(
                    rule(
                        NodeMessages.GATEWAY + "*." + IMS_DOMAIN,
                        Set.of(Role.APPLICATION_SERVER, Role.SMS_CENTRE, Role.IP_SM_GW),
                        false,
                        List.of()),
                    rule(
                        NodeMessages.AAA_SERVER + "*." + REALM,
                        Set.of(Role.AAA_SERVER, Role.GMLC),
                        false,
                        List.of()),
                    rule("mme1." + REALM, Set.of(Role.MME), true, List.of()),
                    rule(
                        "*." + REALM,
                        Set.of(Role.MME, Role.SMS_CENTRE, Role.RELAY),
                        false,
                        List.of()),
                    rule(
                        "*." + IMS_DOMAIN,
                        Set.of(Role.CSCF, Role.APPLICATION_SERVER),
                        false,
                        List.of()),
                    rule("*." + GX_DOMAIN, Set.of(), false, List.of(GX))),
                toOldHss.stream().map(_ -> PeerRule.of(OLD_HSS, Role.HSS)))
            .toList(),
        List.of(),
        toOldHss,
        List.of(new Route(GX, GX_DOMAIN, null, null, servers, false)),
        Limits.DEFAULT,
        false);
  }

  private void reconfigure(AgentSettings settings) {
    if (isUp()) {
      Front current = front();
      current.loop.execute(() -> current.agent.reconfigure(settings));
    }
  }

  /** Makes an operator's call. If the agent dies first, its fate is unknown. */
  public void administer(BiConsumer<NodeClient, Consumer<Answer>> call, Consumer<Answer> done) {
    Admin through = admin;
    if (through == null || !isUp()) {
      world.after(0, () -> done.accept(Refusal.BUSY.answer()));
      return;
    }
    Consumer<Answer> once = answer -> world.after(0, () -> done.accept(answer));
    waiting.add(once);
    through.loop.execute(() ->
        call.accept(
            through.client,
            answer -> {
              Invariant.check(waiting.remove(once), "a call gets one answer");
              once.accept(answer);
            }));
  }

  /** From now on, and after each start, a site's first agent serves a 5G core too. */
  public void serve5g(Callbacks amfs) {
    callbacks = amfs;
    carryCallbacks();
  }

  /** Makes a call of that core. {@code onArrival} runs when the agent takes it up, if it does. */
  public void callUdm(Supplier<UdmRequest> onArrival, long patienceNanos, Consumer<Answer> done) {
    Admin through = admin;
    administer(
        (client, answer) ->
            Objects.requireNonNull(through)
                .udm
                .call(onArrival.get(), client.nowNanos() + patienceNanos, answer),
        done);
  }

  private void carryCallbacks() {
    Admin through = admin;
    Callbacks amfs = callbacks;
    if (through == null || amfs == null || !isUp()) {
      return;
    }
    long connection = world.random().nextLong(1, 1L << 59);
    through.loop.execute(() -> {
      through.udm.carryNotices(connection);
      through.client.deliverTo((shard, head, notice) -> {
        int partition = head.partition;
        long copyId = head.copyId;
        Consumer<CopyOutcome> report =
            outcome ->
                through.loop.execute(
                    () -> shard.send(new ToNode.Delivered(partition, copyId, outcome)));
        if (head.deadlineNanos - through.client.nowNanos() < 0) {
          report.accept(CopyOutcome.UNWRITTEN);
        } else {
          amfs.post(head.imsi, (Notice.ToAmf) notice, report);
        }
      });
    });
  }

  /**
   * Starts a round of Resets, and says whether it is over or died with the agent, which must be up.
   */
  public BooleanSupplier reset(Reset.Order order, Consumer<List<Reset.Outcome>> done) {
    Front current = front();
    SimProcess process = process();
    var round = new AtomicBoolean();
    current.loop.execute(() ->
        current.agent.reset(
            order,
            outcomes -> {
              round.set(true);
              world.after(0, () -> done.accept(outcomes));
            }));
    return () -> round.get() || !process.isAlive();
  }

  @Override
  void boot() {
    process().onEnd(_ -> abandonCalls());
    Loop loop = process().newLoop();
    Endpoint self = new Endpoint(Endpoint.Role.AGENT, site(), id(), 0);
    Agent agent =
        new Agent(
            self,
            topology(),
            Timings.DEFAULT,
            SETTINGS,
            world.random().split(),
            () -> world.nowNanos() / World.MS,
            this::log);
    agent.expectAgents(allAgents());
    agent.dismissPeersWhile(dismissesPeers);
    front = new Front(agent, loop, new Station(mesh, self, release(), loop, agent));
    front.station.dial(topology().endpoints());
    if (id() == 1) {
      Loop adminLoop = process().newLoop();
      Endpoint adminSelf = new Endpoint(Endpoint.Role.AGENT, site(), id(), 1);
      NodeClient client = new NodeClient(site(), topology(), Timings.DEFAULT);
      client.mendNumbers(this::trace);
      client.containBugs(this::log, () -> {});
      admin =
          new Admin(
              client,
              new UdmCalls(client),
              adminLoop,
              new Station(mesh, adminSelf, release(), adminLoop, client));
      admin.station.dial(topology().endpoints());
      carryCallbacks();
    }
  }

  @Override
  void apply(Topology next) {
    Front current = front();
    current.loop.execute(() -> {
      current.agent.reconfigure(next);
      current.station.dial(next.endpoints());
    });
    Admin operator = admin;
    if (operator != null) {
      operator.loop.execute(() -> {
        operator.client.reconfigure(next);
        operator.station.dial(next.endpoints());
      });
    }
  }

  private List<Endpoint> allAgents() {
    return IntStream.range(0, Endpoint.SITES * mesh.shape().agentsPerSite())
        .mapToObj(
            i -> new Endpoint(Endpoint.Role.AGENT, i % Endpoint.SITES, 1 + i / Endpoint.SITES, 0))
        .toList();
  }

  private static PeerRule rule(
      String host, Set<Role> roles, boolean oneIdCounter, List<Integer> applications) {
    return new PeerRule(
        host,
        roles,
        PeerRule.NO_CODE,
        PeerRule.NO_CODE,
        false,
        false,
        0,
        ANY_NETWORK,
        false,
        oneIdCounter,
        List.of(),
        applications,
        null);
  }

  @Override
  int askToStop(Runnable stopped) {
    Front current = front();
    current.loop.execute(() -> current.agent.stop(stopped));
    return 1;
  }

  @Override
  boolean isExpected(RuntimeException failure) {
    return false;
  }

  private void abandonCalls() {
    waiting.forEach(done -> done.accept(Refusal.FATE_UNKNOWN.answer()));
    waiting.clear();
  }

  private Front front() {
    return Objects.requireNonNull(front);
  }
}
