package io.kestrel.client;

import io.kestrel.protocol.ClusterClock;
import io.kestrel.protocol.Turn;
import java.util.function.LongSupplier;

/** When a request of the API reached this agent. Its methods are for the client's thread alone. */
public final class Arrival {
  final NodeClient client;
  public final long nanos;
  private final LongSupplier ageNanos;
  private boolean inTime;
  private long stamp = ClusterClock.NONE;

  /** {@code nanos} is by the client's clock. */
  public Arrival(NodeClient client, long nanos) {
    this(client, nanos, () -> client.nowNanos() - nanos);
  }

  /** For a caller that knows the age better than a clock that is read once a turn. */
  public Arrival(NodeClient client, long nanos, LongSupplier ageNanos) {
    this.client = client;
    this.nanos = nanos;
    this.ageNanos = ageNanos;
  }

  public long ageNanos() {
    return ageNanos.getAsLong();
  }

  /** It stays the same, unless the agent turns out not to have known the cluster's time. */
  public long stamp() {
    long present = client.clusterTimeAt(nanos);
    if (stamp == ClusterClock.NONE || present - stamp > client.timings().stragglerNanos()) {
      stamp = present;
    }
    return stamp;
  }

  /** That of an attempt which is sent now. */
  public Turn turn() {
    return Turn.of(nanos, ageNanos(), inTime ? Turn.IN_TIME : 0, stamp());
  }

  /** Has later requests for a key wait, until the result is run. */
  public Runnable hold(long key) {
    return client.writes.enter(key, this);
  }

  /** Waits for this agent's earlier requests that hold a key, as before a first reading. */
  public void await(long key, Runnable then) {
    noteReadiness();
    client.writes.await(key, this, then);
  }

  /** Waits for those at any agent. That takes until a round trip after this one's arrival. */
  public void awaitAll(long key, Runnable then) {
    noteReadiness();
    client.writes.awaitAll(key, this, then);
  }

  private void noteReadiness() {
    inTime |= ageNanos() <= client.timings().stragglerNanos();
  }
}
