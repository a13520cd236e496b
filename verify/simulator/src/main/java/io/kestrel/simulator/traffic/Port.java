package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.world.World.MS;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.world.SimProcess;
import io.kestrel.simulator.world.Socket;
import io.kestrel.simulator.world.World;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one Diameter node to some agents. It is an MME's or SMS centre's own, or a
 * relay's that several MMEs share. Each connection starts at its agent's site, so splits spare it.
 */
public final class Port {
  static final int RELAY_APPLICATION = 0xffffffff;
  private static final long REDIAL_NANOS = 200 * MS;

  private final World world;
  private final String host;
  private final int application;
  private final List<AgentHost> agents;
  private final Map<AgentHost, Leg> legs = new LinkedHashMap<>();
  private final Map<String, Function<Message, Result>> handlers = new HashMap<>();
  private Leg.Manner manner = Leg.Manner.USUAL;
  private ToLongFunction<Message> delayNanos = _ -> 0;
  private boolean away;
  private @Nullable String answersAs;

  public Port(World world, String host, int application, List<AgentHost> agents) {
    this.world = world;
    this.host = host;
    this.application = application;
    this.agents = agents;
    world.after(world.random().nextLong(REDIAL_NANOS), this::dial);
  }

  /** Drops every connection and stays away, or comes back. */
  public void setAway(boolean away) {
    world.trace(() -> host + (away ? " goes away" : " comes back"));
    this.away = away;
    if (away) {
      legs.values().forEach(leg -> leg.socket().reset());
    }
  }

  /** The sites that it dials. */
  public List<Integer> sites() {
    return agents.stream().map(AgentHost::site).distinct().toList();
  }

  public boolean isConnected() {
    return legs.values().stream().filter(leg -> leg.isOpen() && !isDead(leg)).count()
        == agents.size();
  }

  /** Its ends of the open connections to a site. */
  public List<Socket> sockets(int site) {
    return legsTo(site).stream().map(Leg::socket).toList();
  }

  public boolean owns(Socket socket) {
    return legs.values().stream().anyMatch(leg -> leg.socket().equals(socket));
  }

  void setManner(Leg.Manner manner) {
    this.manner = manner;
  }

  /** Has a relay sit on each message from the HSS for so long, and thus change their order. */
  public void setDelays(ToLongFunction<Message> nanos) {
    delayNanos = nanos;
  }

  /** Has a relay take every request to this host, or to its own destination again if null. */
  void setAnswersAs(@Nullable String other) {
    answersAs = other;
  }

  /** The handler takes the requests that are addressed to this host. */
  public void serve(String destination, Function<Message, Result> handler) {
    handlers.put(destination, handler);
  }

  /** Sends a request that the checker does not follow. */
  public Reply send(int site, MessageWriter request) {
    Leg leg = legTo(site);
    if (leg == null) {
      return Reply.unsent();
    }
    Reply reply = new Reply();
    leg.request(
        request.end().toBytes(),
        Mme.PATIENT_NANOS,
        answer -> reply.end(Messages.outcome(answer), Messages.summary(answer)));
    return reply;
  }

  @Nullable Leg legTo(int site) {
    List<Leg> open = legsTo(site);
    return open.isEmpty() ? null : world.pick(open);
  }

  private List<Leg> legsTo(int site) {
    return legs.values().stream()
        .filter(leg -> leg.isOpen() && leg.socket().owner().site() == site)
        .toList();
  }

  private void dial() {
    for (AgentHost agent : agents) {
      Leg leg = legs.get(agent);
      if ((leg == null || isDead(leg)) && !away && agent.isWorking()) {
        if (leg != null) {
          leg.socket().reset();
        }
        SimProcess near = new SimProcess(world, host.split("\\.", 2)[0], agent.site(), _ -> {});
        legs.put(
            agent,
            new Leg(
                world,
                agent.connect(near),
                host,
                application,
                message -> delayNanos.applyAsLong(message),
                this::onRequest));
      }
    }
    world.after(REDIAL_NANOS, this::dial);
  }

  private static boolean isDead(Leg leg) {
    return leg.socket().isClosed() || !leg.socket().peer().owner().isAlive();
  }

  private void onRequest(Leg leg, Message request) {
    boolean byRealm = application == AgentHost.GX && !request.avps().find(Avp.DESTINATION_HOST);
    String destination = byRealm ? host : request.avps().require(Avp.DESTINATION_HOST).identity();
    Function<Message, Result> handler = handlers.get(destination.toLowerCase(Locale.ROOT));
    if (handler != null) {
      leg.answer(
          request, answersAs == null ? destination : answersAs, handler.apply(request), manner);
    } else if (application == RELAY_APPLICATION) {
      leg.answer(request, host, Result.UNABLE_TO_DELIVER);
    } else {
      throw new Violation(host + " got " + Messages.describe(request) + " for " + destination);
    }
  }
}
