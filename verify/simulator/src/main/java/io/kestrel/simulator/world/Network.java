package io.kestrel.simulator.world;

import static io.kestrel.simulator.world.World.MICROSECOND;

import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Timings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The delays and silent cuts between the sites, and the open connections. */
public final class Network {
  private static final long LOCAL_NANOS = 300 * MICROSECOND;

  private final World world;
  private final long oneWayNanos;
  private final boolean[][] cut = new boolean[Endpoint.SITES][Endpoint.SITES];
  private final long[][] queueNanos = new long[Endpoint.SITES][Endpoint.SITES];
  private final List<Socket> sockets = new ArrayList<>();
  private final Map<Set<SimProcess>, Long> failedUntilNanos = new HashMap<>();
  private Set<String> oneSide = Set.of();
  private Set<String> otherSide = Set.of();
  private long jitterNanos;

  /** By pair of sites, when their link was last slow. */
  private final Map<Set<Integer>, Long> slowNanos = new HashMap<>();

  private double loss;
  private long changedNanos;

  public Network(World world, long oneWayNanos, long jitterNanos) {
    this.world = world;
    this.oneWayNanos = oneWayNanos;
    this.jitterNanos = jitterNanos;
  }

  /** Sets the share of messages between sites that TCP must send again, and each way's jitter. */
  public void degrade(double newLoss, long newJitterNanos) {
    loss = newLoss;
    jitterNanos = newJitterNanos;
  }

  /** Makes one direction slower by this much, as a standing queue does. */
  public void setQueue(int from, int to, long nanos) {
    if (isSlow(from, to)) {
      slowNanos.put(Set.of(from, to), world.nowNanos());
    }
    queueNanos[from][to] = nanos;
  }

  /** The same for both links of a site, in both directions. */
  public void setDetour(int site, long nanos) {
    for (int other = 0; other < Endpoint.SITES; other++) {
      setQueue(site, other, nanos);
      setQueue(other, site, nanos);
    }
  }

  /** What queues add to a round trip. */
  public long queuedNanos(int site, int other) {
    return site == other ? 0 : queueNanos[site][other] + queueNanos[other][site];
  }

  /** Whether queues can have kept a lease from its renewal, at any moment since then. */
  public boolean wasSlowSince(int site, int other, long nanos) {
    return site != other
        && (isSlow(site, other)
            || slowNanos.getOrDefault(Set.of(site, other), Long.MIN_VALUE) >= nanos);
  }

  private boolean isSlow(int site, int other) {
    return queuedNanos(site, other)
        > Timings.DEFAULT.lateNanos() - Timings.DEFAULT.roundTripNanos();
  }

  /** Stops the traffic in one direction. It is held, as TCP holds it, and nobody is told. */
  public void cutOneWay(int from, int to) {
    changedNanos = cut[from][to] ? changedNanos : world.nowNanos();
    cut[from][to] = true;
  }

  public void cut(int site, int other) {
    cutOneWay(site, other);
    cutOneWay(other, site);
  }

  public void isolate(int site) {
    cut(site, (site + 1) % Endpoint.SITES);
    cut(site, (site + 2) % Endpoint.SITES);
  }

  /** Cuts two groups of machines apart, whatever their sites. Any other reaches both. */
  public void separate(List<String> names, List<String> otherNames) {
    changedNanos = world.nowNanos();
    oneSide = Set.copyOf(names);
    otherSide = Set.copyOf(otherNames);
    sockets().forEach(Socket::retransmit);
  }

  public void rejoin() {
    separate(List.of(), List.of());
  }

  public void heal(int site, int other) {
    changedNanos = world.nowNanos();
    cut[site][other] = false;
    cut[other][site] = false;
    sockets().forEach(Socket::retransmit);
  }

  public void heal() {
    for (int site = 0; site < Endpoint.SITES; site++) {
      heal(site, (site + 1) % Endpoint.SITES);
    }
  }

  /**
   * Whether a connection between the two is stalled, or was stalled or reset in the last second.
   */
  public boolean hasLatelyFailed(SimProcess one, SimProcess other) {
    return failedUntilNanos.getOrDefault(Set.of(one, other), Long.MIN_VALUE) > world.nowNanos();
  }

  void onFault(SimProcess one, SimProcess other, boolean lasts) {
    if (!one.equals(other)) {
      failedUntilNanos.put(
          Set.of(one, other), lasts ? Long.MAX_VALUE : world.nowNanos() + World.SECOND);
    }
  }

  /** Whether nothing is cut, queued or lost. */
  public boolean isSound() {
    for (int from = 0; from < Endpoint.SITES; from++) {
      for (int to = 0; to < Endpoint.SITES; to++) {
        if (cut[from][to] || queueNanos[from][to] > 0) {
          return false;
        }
      }
    }
    return loss == 0 && oneSide.isEmpty();
  }

  /** The ends of the connections that may still carry something. */
  public List<Socket> sockets() {
    sockets.removeIf(Socket::isSpent);
    return List.copyOf(sockets);
  }

  /** The machine on which this process ended is back, and its kernel answers again. */
  public void powerUp(SimProcess ended) {
    if (ended.isDark()) {
      ended.powerUp();
      sockets().stream()
          .filter(end -> end.peer().owner().equals(ended))
          .forEach(Socket::retransmit);
    }
  }

  /** Whether a connection can be opened now. */
  public boolean connects(SimProcess from, SimProcess to) {
    return from.isAlive() && to.isAlive() && carries(from, to) && carries(to, from);
  }

  /** Opens a connection, and returns the end of {@code from}. */
  public Socket connect(SimProcess from, SimProcess to) {
    Socket socket = new Socket(world, this, from, to);
    sockets.add(socket);
    sockets.add(socket.peer());
    return socket;
  }

  /** Whether nothing passes between them, either way. */
  public boolean isCut(SimProcess one, SimProcess other) {
    return (cut[one.site()][other.site()] && cut[other.site()][one.site()])
        || areApart(one, other)
        || areApart(other, one);
  }

  /** When a cut was last made or healed. */
  public long changedNanos() {
    return changedNanos;
  }

  boolean carries(SimProcess from, SimProcess to) {
    return !cut[from.site()][to.site()]
        && !to.isDark()
        && !areApart(from, to)
        && !areApart(to, from);
  }

  private boolean areApart(SimProcess one, SimProcess other) {
    return oneSide.contains(one.toString()) && otherSide.contains(other.toString());
  }

  long delayNanos(SimProcess from, SimProcess to) {
    return from.site() == to.site()
        ? world.random().nextLong(LOCAL_NANOS)
        : repairNanos() + crossingNanos() + queueNanos[from.site()][to.site()];
  }

  private long crossingNanos() {
    return oneWayNanos + world.random().nextLong(jitterNanos + 1);
  }

  /**
   * A loss shows when a later segment is acknowledged, and a quarter of a round trip has passed
   * (RFC 8985 6.2). The copy can be lost too. Whatever is behind it waits.
   */
  private long repairNanos() {
    long nanos = 0;
    while (loss > 0 && world.chance(loss)) {
      long nextSegmentNanos = world.random().nextLong(20 * World.MS);
      nanos += nextSegmentNanos + crossingNanos() + crossingNanos() + oneWayNanos / 2;
    }
    return nanos;
  }
}
