package io.kestrel.udm;

import static java.util.Objects.requireNonNull;

import io.kestrel.agent.Agent;
import io.kestrel.agent.FrontEnd;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.codec.Link;
import io.kestrel.protocol.DeliverHead;
import io.kestrel.protocol.Notice;
import io.kestrel.udm.http.HttpRequest;
import io.kestrel.udm.http.HttpResponse;
import io.kestrel.udm.http.HttpSender;
import io.kestrel.udm.http.Problem;
import io.kestrel.udm.http.Responder;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * One thread's UDM. It shares the thread, and the links to the shards, with an {@link Agent}. See
 * journal/udm-front-end.md.
 */
public final class Udm implements FrontEnd {
  // Of the requests in hand. The others wait out a split, and must leave vectors their room, here
  // and among the open streams, where each weighs nearly twice as much.
  private static final int MOST_VECTOR_BYTES = 16 << 20;
  private static final int MOST_OTHER_BYTES = 32 << 20;

  private static final long POLL_NANOS = 100_000_000;

  /** A takeover or a lost link is over by then. */
  private static final long CUT_OFF_NANOS = 2_000_000_000;

  private final Surroundings world;
  private final NfProfile profile;
  private final Ueau ueau;
  private final Uecm uecm;
  private final Sdm sdm;
  private final Callbacks callbacks;

  /** The route by which shards send it notices. */
  private final long connection;

  private final Map<URI, NrfRegistration> nrfs = new LinkedHashMap<>();
  private final boolean speaksForProcess;
  private final Exchange.Ledger ledger = new Books();

  private long vectorBytes;
  private long otherBytes;
  private long polledNanos;
  private long servedNanos;
  private boolean announced;

  /**
   * Attaches itself to the agent, on whose thread it must be made.
   *
   * @param speaksForProcess whether this is the one thread that registers with the NRFs
   */
  public Udm(
      Agent agent,
      UdmSettings settings,
      NfProfile profile,
      HttpSender sender,
      boolean speaksForProcess,
      RandomGenerator random) {
    FrontEnd.Seat seat = agent.attach(this);
    world = new Surroundings(seat, sender, profile.scheme(), settings);
    this.profile = profile;

    this.speaksForProcess = speaksForProcess;
    var senders = new Senders(seat.wallMillis(), random);
    uecm = new Uecm(world, senders);
    sdm = new Sdm(world, senders, seat.wallMillis());
    callbacks = new Callbacks(world);
    connection = random.nextLong(1, 1L << 60);
    ueau = new Ueau(world);
    servedNanos = world.client.nowNanos() - CUT_OFF_NANOS;
  }

  public void reconfigure(UdmSettings settings, AgentSettings agentSettings) {
    world.reconfigure(settings, agentSettings);
  }

  /** Its listener is open, so it may show itself to the NRFs and carry notices. */
  public void announce() {
    announced = true;
  }

  /** Gives the request exactly one answer, or cancels it. */
  public void serve(Nf caller, HttpRequest request, Responder responder) {
    var exchange = new Exchange(caller, request, responder, world.client.nowNanos(), ledger);
    exchange.guard(() -> route(exchange));
  }

  /** Leaves the NRFs, and says when each has answered. Requests are still served. */
  public void stop(Runnable done) {
    announced = false;
    world.client.disconnected(connection);
    var left = new AtomicInteger(nrfs.size() + 1);
    Runnable countDown =
        () -> {
          if (left.decrementAndGet() == 0) {
            done.run();
          }
        };
    nrfs.values().forEach(nrf -> nrf.end(countDown));
    countDown.run();
  }

  @Override
  public void endTurn() {
    world.calls.endTurn();
    long nowNanos = world.client.nowNanos();
    if (announced && Math.abs(nowNanos - polledNanos) >= POLL_NANOS) {
      polledNanos = nowNanos;
      // An older node would take the route for a relay's.
      if (world.isOpen()) {
        world.calls.repeater.carryNotices(connection);
      }
      if (speaksForProcess) {
        world.client.bulkhead().run(() -> pollNrfs(nowNanos));
      }
    }
  }

  @Override
  public void deliver(Link shard, DeliverHead head, Notice.ToAmf notice) {
    callbacks.deliver(shard, head, notice);
  }

  private void route(Exchange exchange) {
    String path = exchange.request.path();
    ServiceOperation operation = ServiceOperation.of(exchange.request.method(), path);
    exchange.operation = operation;
    hold(operation, exchange.request.weight());
    if (!exchange.caller.mayAsk(operation, world.settings)) {
      world.log.add(
          "Refused %s of %s, which has none of the roles %s in udm.peers"
              .formatted(operation.label, exchange.caller.name(), operation.callers));
      throw new Problem(
          403, "UNSPECIFIED", "the allow list gives this certificate no role for the request");
    }
    boolean isVector = operation == ServiceOperation.GENERATE_AUTH_DATA;
    if (!isVector) {
      exchange.imsi = UeIds.imsi(operation.ueId(path));
    }
    if (!world.isOpen()
        || (isVector ? vectorBytes > MOST_VECTOR_BYTES : otherBytes > MOST_OTHER_BYTES)
        || (!isVector && !world.isOurs(exchange.imsi))) {
      exchange.giveUp();
      return;
    }
    switch (operation) {
      case GENERATE_AUTH_DATA -> ueau.generate(exchange, operation.ueId(path));
      case CONFIRM_AUTH, DELETE_AUTH -> ueau.confirm(exchange);
      case REGISTER_AMF -> uecm.registerAmf(exchange);
      case UPDATE_AMF -> uecm.updateAmf(exchange);
      case GET_AMF -> uecm.getAmf(exchange);
      case REGISTER_SMF -> uecm.registerSmf(exchange);
      case REGISTER_SMSF -> uecm.registerSmsf(exchange);
      case DEREGISTER_SMSF -> uecm.deregisterSmsf(exchange);
      case GET_DATA_SETS -> sdm.getDataSets(exchange);
      case GET_NSSAI -> sdm.get(exchange, SubscriptionData::nssai);
      case GET_AM_DATA -> sdm.get(exchange, SubscriptionData::accessAndMobility);
      case GET_SMF_SELECT_DATA -> sdm.get(exchange, SubscriptionData::smfSelection);
      case GET_UE_CONTEXT_IN_SMF_DATA -> sdm.get(exchange, SubscriptionData::ueContextInSmf);
      case GET_SM_DATA -> sdm.getSmData(exchange);
      case GET_SMS_DATA -> sdm.get(exchange, SubscriptionData::sms);
      case GET_SMS_MNG_DATA -> sdm.get(exchange, SubscriptionData::smsManagement);
      case SUBSCRIBE -> sdm.subscribe(exchange);
      case DEREGISTER_SMF, UNSUBSCRIBE -> exchange.end(HttpResponse.NO_CONTENT);
    }
  }

  private void hold(ServiceOperation operation, int bytes) {
    if (operation == ServiceOperation.GENERATE_AUTH_DATA) {
      vectorBytes += bytes;
    } else {
      otherBytes += bytes;
    }
  }

  private void pollNrfs(long nowNanos) {
    if (world.isOpen() && world.client.reachesAnOwner()) {
      servedNanos = nowNanos;
    }
    for (URI nrf : List.copyOf(nrfs.keySet())) {
      if (!world.settings.nrfs().contains(nrf)) {
        requireNonNull(nrfs.remove(nrf)).end(() -> {});
      }
    }
    for (URI nrf : world.settings.nrfs()) {
      nrfs.computeIfAbsent(nrf, _ -> new NrfRegistration(nrf, profile, world))
          .poll(nowNanos - servedNanos < CUT_OFF_NANOS);
    }
  }

  private final class Books implements Exchange.Ledger {
    @Override
    public void onEnd(Exchange exchange, HttpResponse response) {
      HttpRequest request = exchange.request;
      long waitedNanos = world.client.nowNanos() - exchange.arrivedNanos;
      if (exchange.operation != null) {
        hold(exchange.operation, -request.weight());
      }
      world.metrics.add(
          true,
          exchange.operation == null ? "unknown" : exchange.operation.label,
          response.status(),
          waitedNanos);
      if (world.traces.areOn()) {
        world.traces.offer(
            exchange.imsi,
            exchange.caller.name(),
            true,
            request.method(),
            request.target(),
            request.body(),
            waitedNanos,
            response);
      }
    }

    @Override
    public void onFailure(RuntimeException failure) {
      world.client.bulkhead().contain(failure, "a 5G request has failed");
    }
  }
}
