package io.kestrel.agent;

/** The records that carry no request. The newest is used first, so that few are ever touched. */
final class SpareTransactions {
  private static final int CAPACITY = 4096;
  private static final int FETCHED_AT_ONCE = 32;

  private final Transactions transactions;
  private final Transaction[] stack = new Transaction[CAPACITY];
  private int size;

  /** The records from here to the top are in the processor's cache. */
  private int fetchedFrom;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  private Transaction next;

  SpareTransactions(Transactions transactions) {
    this.transactions = transactions;
    next = new Transaction(transactions);
  }

  /** The record that {@link #take} will give. */
  Transaction next() {
    return next;
  }

  Transaction take() {
    Transaction taken = next;
    if (size == fetchedFrom) {
      fetchTop();
    }
    next = size == 0 ? new Transaction(transactions) : stack[--size];
    return taken;
  }

  void offer(Transaction transaction) {
    if (transaction.isReusable() && size < CAPACITY) {
      stack[size++] = transaction;
      // The writes at the end of the turn drive it out of the cache before a request needs it.
      fetchedFrom = size;
    }
  }

  private void fetchTop() {
    fetchedFrom = Math.max(0, size - FETCHED_AT_ONCE);
    long sum = 0;
    for (int i = fetchedFrom; i < size; i++) {
      sum += stack[i].fetch();
    }
    fetched = sum;
  }
}
