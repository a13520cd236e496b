package io.kestrel.check;

/** Counts each subscriber's AIRs that brought no vectors, and yet may have been given an IND. */
final class UnseenFetches {
  private static final int COUNT_BITS = 3;
  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;

  private final Range subscribers;

  /** The time of the last one, rounded up, with the count in the low bits. */
  private final Words words;

  UnseenFetches(Range subscribers) {
    this.subscribers = subscribers;
    words = Words.resident(subscribers.count());
  }

  void add(int subscriber, long nanos) {
    int index = subscriber - subscribers.first();
    long count = Math.min((words.get(index) & MAX_COUNT) + 1, MAX_COUNT);
    words.set(index, (nanos | MAX_COUNT) + 1 | count);
  }

  /** At least as many as ended since then, or 7 if there were more. */
  int since(int subscriber, long nanos) {
    long word = words.get(subscriber - subscribers.first());
    return word >= nanos ? (int) word & MAX_COUNT : 0;
  }
}
