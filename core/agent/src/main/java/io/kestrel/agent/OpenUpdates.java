package io.kestrel.agent;

import io.kestrel.agent.peers.PeerLink;
import io.kestrel.client.Call;
import io.kestrel.client.NodeClient;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the update under way that a retransmission repeats. Those are rare, so the updates are
 * indexed only when one comes.
 */
final class OpenUpdates {
  private static final long NO_NUMBER = -1;

  private final Long2ObjectHashMap<Transaction> indexed = new Long2ObjectHashMap<>();

  /** The numbers of the calls that were flat when they were indexed. No key is in both maps. */
  private final Long2LongHashMap flat = new Long2LongHashMap(NO_NUMBER);

  private final NodeClient client;
  private long mark;

  OpenUpdates(NodeClient client) {
    this.client = client;
  }

  static long keyOf(long requestKey, PeerLink link) {
    return requestKey ^ link.id();
  }

  @Nullable Transaction originalOf(Transaction retry, FlatTransactions slots) {
    mark = client.forEachCallSince(mark, this::addCall, slots::index);
    long number = flat.remove(keyOf(retry));
    if (number != NO_NUMBER) {
      addCall(client.flatCalls().call(number));
    }
    return indexed.get(keyOf(retry));
  }

  /** A transaction that is not itself the client's call must be added, since it cannot be found. */
  void add(Transaction transaction) {
    if (transaction.isUpdate()) {
      flat.remove(keyOf(transaction));
      indexed.put(keyOf(transaction), transaction);
    }
  }

  void add(long key, long number) {
    indexed.remove(key);
    flat.put(key, number);
  }

  boolean isEmpty() {
    return indexed.isEmpty() && flat.isEmpty();
  }

  void remove(Transaction transaction) {
    if (!isEmpty() && transaction.isUpdate()) {
      remove(keyOf(transaction));
    }
  }

  void remove(long key) {
    indexed.remove(key);
    flat.remove(key);
  }

  private void addCall(@Nullable Call call) {
    if (call instanceof Transaction transaction) {
      add(transaction);
    }
  }

  private static long keyOf(Transaction transaction) {
    return keyOf(transaction.requestKey(), transaction.link);
  }
}
