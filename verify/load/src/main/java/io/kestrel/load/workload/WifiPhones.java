package io.kestrel.load.workload;

import io.kestrel.load.peer.Client;
import io.kestrel.load.procedure.Authentication;
import io.kestrel.load.procedure.EapRequest;
import io.kestrel.load.procedure.Exchange;
import io.kestrel.load.procedure.Exchange.Done;
import io.kestrel.load.procedure.NodeRequest;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.procedure.RoutingQuery;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Phones that attach, register for texts over the IMS and on Wi-Fi, get a text, and are located.
 * Some change their gateway and their AAA server. Each then leaves both, so that a later load finds
 * an MME.
 */
public final class WifiPhones implements Workload {
  private static final double VISITS_A_SECOND = 40;
  private static final int SECONDS_EACH = 5;
  private static final int PDN_GATEWAYS = 4;
  private static final long REST_NANOS = 1_000_000_000L;

  private final Pool pool;
  private final double perSecond;
  private final Arrivals arrivals;
  private final List<Client> gateways;
  private final List<Client> servers;
  private final List<Client> centres;
  private final List<Client> locators;
  private final int phones;
  private final BitSet busy = new BitSet();

  /** The visits whose leaving has failed, oldest first. */
  private final Queue<Visit> resting = new ArrayDeque<>();

  public WifiPhones(Pool pool, double scale) {
    this.pool = pool;
    perSecond = VISITS_A_SECOND * scale;
    arrivals = new Arrivals(pool, this::begin);
    gateways = pool.addGateways();
    centres = pool.askAsGateways();
    servers = pool.addAaaServers();
    locators = pool.addLocationCentres();
    phones = Math.clamp((long) (perSecond * SECONDS_EACH), 1, pool.subscribers().count());
  }

  @Override
  public void turn(boolean active) {
    arrivals.run(active ? perSecond : 0);
    while (!resting.isEmpty() && pool.nowNanos() - resting.element().failedNanos > REST_NANOS) {
      resting.remove().leave();
    }
  }

  @Override
  public boolean isIdle() {
    return busy.isEmpty();
  }

  @Override
  public int touched() {
    return phones;
  }

  private void begin(long dueNanos) {
    int index = busy.nextClearBit(pool.random().nextInt(phones));
    if (index < phones) {
      busy.set(index);
      var visit = new Visit(index);
      Authentication.attach(
          pool,
          any(pool.mmes()),
          visit.subscriber,
          false,
          dueNanos,
          visit.then(() -> visit.register(false)));
    }
  }

  private Client any(List<Client> clients) {
    return clients.get(pool.random().nextInt(clients.size()));
  }

  private final class Visit {
    private final int index;
    private final int subscriber;

    /** What undoes each registration that may have taken effect. */
    private final Queue<Supplier<NodeRequest>> partings = new ArrayDeque<>();

    private long failedNanos;

    Visit(int index) {
      this.index = index;
      subscriber = pool.subscribers().first() + index;
    }

    void register(boolean moves) {
      Client gateway = any(gateways);
      partings.add(() -> NodeRequest.pur(pool, gateway, subscriber, false));
      send(NodeRequest.pur(pool, gateway, subscriber, true), () -> text(() -> joinWifi(moves)));
    }

    Done then(Runnable next) {
      return (success, _) -> {
        if (success) {
          next.run();
        } else {
          leave();
        }
      };
    }

    void leave() {
      if (partings.isEmpty()) {
        NodeRequest.srr(pool, any(centres), subscriber)
            .start(pool.nowNanos(), (_, _) -> busy.clear(index));
        return;
      }
      NodeRequest parting = partings.element().get();
      parting.start(
          pool.nowNanos(),
          (success, _) -> {
            if (success || parting.isAnothers()) {
              partings.remove();
              leave();
            } else {
              failedNanos = pool.nowNanos();
              resting.add(this);
            }
          });
    }

    /** The centre is sent to the gateway, which asks for the MME. */
    private void text(Runnable next) {
      send(
          NodeRequest.srr(pool, any(centres), subscriber),
          () -> send(RoutingQuery.ofSubscriber(pool, pool.siteToAsk(), subscriber), next));
    }

    private void joinWifi(boolean moves) {
      Client server = any(servers);
      partings.add(() -> NodeRequest.sar(pool, server, subscriber, false));
      EapRequest.authenticate(
          pool,
          server,
          servers.getFirst().number(),
          subscriber,
          moves,
          then(() ->
              send(
                  NodeRequest.sar(pool, server, subscriber, true),
                  () -> openSession(server, moves))));
    }

    private void openSession(Client server, boolean hasMoved) {
      int gateway = pool.random().nextInt(PDN_GATEWAYS);
      send(
          NodeRequest.namePdnGateway(pool, server, subscriber, gateway),
          () ->
              send(
                  NodeRequest.expectPdnGateway(pool, server, subscriber, gateway),
                  () -> locate(hasMoved)));
    }

    private void locate(boolean hasMoved) {
      send(
          NodeRequest.rir(pool, any(locators), subscriber, pool.random().nextBoolean()),
          !hasMoved && pool.random().nextInt(4) == 0 ? () -> register(true) : this::leave);
    }

    private void send(Exchange request, Runnable next) {
      request.start(pool.nowNanos(), then(next));
    }
  }
}
