package io.kestrel.node;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.link.SealMessage;
import io.kestrel.node.link.SealMessage.Found;
import io.kestrel.node.link.ToShard;
import java.util.HashMap;
import java.util.Map;

/**
 * The {@link Seal}s that this shard holds for other nodes of its site. They are never written to a
 * disk, which could be put back together with theirs.
 */
final class Safe {
  /**
   * In place of an id: a disk that nothing vouched for has run since this generation's last put.
   */
  private static final long SPENT = 0;

  private record Owner(Endpoint shard, int partition) {}

  private record Deposit(long id, long generation, long batch) {}

  private final Map<Owner, Deposit> deposits = new HashMap<>();

  void put(Endpoint shard, int partition, SealMessage.Put put) {
    deposits.put(new Owner(shard, partition), new Deposit(put.id(), put.generation(), put.batch()));
  }

  void onFlushed(Endpoint shard, int partition, SealMessage.Flushed flushed) {
    deposits.computeIfPresent(
        new Owner(shard, partition),
        (_, held) ->
            held.id == flushed.id()
                ? new Deposit(held.id, held.generation, flushed.batch())
                : held);
  }

  SealMessage.Taken take(Endpoint shard, int partition, SealMessage.Take take) {
    var owner = new Owner(shard, partition);
    Deposit held = deposits.get(owner);
    if (held == null || held.generation < take.generation()) {
      deposits.remove(owner);
      return new SealMessage.Taken(take.id(), Found.NONE, 0);
    }
    boolean same = held.id == take.id();
    if (take.recovering()) {
      deposits.put(owner, new Deposit(SPENT, held.generation, 0));
    } else if (same) {
      deposits.remove(owner);
    }
    return new SealMessage.Taken(take.id(), same ? Found.SAME : Found.OTHER, held.batch);
  }

  /** A disk from before a seal knows nothing to take back, and recovers past it. */
  void onHosting(Endpoint shard, ToShard.Hosting hosting) {
    deposits.computeIfPresent(
        new Owner(shard, hosting.partition()),
        (_, held) ->
            held.generation < hosting.generation() ? new Deposit(SPENT, held.generation, 0) : held);
  }
}
