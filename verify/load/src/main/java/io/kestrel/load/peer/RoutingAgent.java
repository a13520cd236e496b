package io.kestrel.load.peer;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.LocalNode;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A carrier's relay, with many clients and one connection to a site. It has clients only while that
 * is open, so they fail over as they would without it.
 */
public final class RoutingAgent {
  private static final long REDIAL_NANOS = 500_000_000;

  /** Its clients time out first, and find it closed when they dial again. */
  private static final long GRACE_NANOS = 400_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  /** The relays of one site. Each can reach the clients of all, as if they were linked. */
  public static final class Mesh {
    private final List<InetSocketAddress> agents;
    private final Map<String, RelayLink> clients = new ConcurrentHashMap<>();

    public Mesh(List<InetSocketAddress> agents) {
      this.agents = agents;
    }
  }

  final LocalNode local;
  final LongSupplier clock;
  final RandomGenerator random = new SplittableRandom();

  /** It runs tasks on this relay's thread. */
  final Executor owner;

  private final Mesh mesh;
  private final Dialler dialler;
  private final List<RelayLink> clients = new ArrayList<>();
  private @Nullable RelayLink hss;
  private int nextAgent;
  private long dialAtNanos;
  private long requests;

  /** It dials at its first {@link #poll}, and its rank among the site's relays says which agent. */
  public RoutingAgent(
      String label,
      String realm,
      Mesh mesh,
      int rank,
      Dialler dialler,
      LongSupplier clock,
      Executor owner) {
    local =
        new LocalNode(
            label + "." + realm,
            realm,
            List.of(Application.S6A, Application.S6C),
            LocalNode.DEFAULT_WATCHDOG_NANOS);
    this.mesh = mesh;
    this.dialler = dialler;
    this.clock = clock;
    this.owner = owner;
    nextAgent = rank;
  }

  /** Takes a client's new connection. */
  public Dialler.Listener accept(Connection connection) {
    var client = new RelayLink(this, connection);
    clients.add(client);
    if (hss == null || !hss.peer.isOpen()) {
      connection.reset();
    }
    return client.ear();
  }

  /** Runs the timers. The timeout is the clients'. */
  public void poll(long timeoutNanos) {
    if (clock.getAsLong() >= dialAtNanos) {
      dialAtNanos = NEVER;
      dialler.dial(
          mesh.agents.get(nextAgent++ % mesh.agents.size()), this::onConnected, _ -> redial());
    }
    if (hss != null) {
      hss.poll(timeoutNanos + GRACE_NANOS);
    }
    // The HSS waits longer for a client than a client does for it.
    clients.forEach(client -> client.poll(10 * timeoutNanos));
  }

  /** How many of its clients' it has carried. */
  public long requests() {
    return requests;
  }

  void route(Message request, RelayLink from) {
    RelayLink to = hss;
    if (from == hss) {
      to = mesh.clients.get(request.avps().require(Avp.DESTINATION_HOST).text());
    } else {
      requests++;
    }
    if (to == null) {
      from.refuse(request, Result.UNABLE_TO_DELIVER);
    } else {
      to.forward(request, from);
    }
  }

  void onOpen(RelayLink link) {
    if (link != hss) {
      mesh.clients.put(link.host, link);
    }
  }

  void onClose(RelayLink link) {
    if (link == hss) {
      hss = null;
      clients.forEach(client -> client.peer.reset("the HSS has gone"));
      redial();
    } else {
      clients.remove(link);
      mesh.clients.remove(link.host, link);
    }
  }

  private Dialler.Listener onConnected(Connection connection) {
    hss = new RelayLink(this, connection);
    hss.peer.initiate();
    return hss.ear();
  }

  private void redial() {
    dialAtNanos = clock.getAsLong() + REDIAL_NANOS;
  }
}
