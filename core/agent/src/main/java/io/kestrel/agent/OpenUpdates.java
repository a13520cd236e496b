package io.kestrel.agent;

import io.kestrel.client.NodeClient;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the update under way that a retransmission repeats. Those are rare, so the updates are
 * indexed only when one comes.
 */
final class OpenUpdates {
  private final Long2ObjectHashMap<Transaction> indexed = new Long2ObjectHashMap<>();
  private final NodeClient client;
  private long mark;

  OpenUpdates(NodeClient client) {
    this.client = client;
  }

  @Nullable Transaction originalOf(Transaction retry) {
    mark =
        client.forEachCallSince(
            mark,
            call -> {
              if (call instanceof Transaction transaction) {
                add(transaction);
              }
            });
    return indexed.get(keyOf(retry));
  }

  /** A transaction that is not itself the client's call must be added, since it cannot be found. */
  void add(Transaction transaction) {
    if (transaction.isUpdate()) {
      indexed.put(keyOf(transaction), transaction);
    }
  }

  void remove(Transaction transaction) {
    if (!indexed.isEmpty() && transaction.isUpdate()) {
      indexed.remove(keyOf(transaction));
    }
  }

  private static long keyOf(Transaction transaction) {
    return transaction.requestKey() ^ transaction.link.id();
  }
}
