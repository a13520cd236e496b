package io.kestrel.check;

/**
 * All that an AIR touches unless it brings vectors, in one cache line for each subscriber: whether
 * any is open, and how many brought no vectors and yet may have been given an IND.
 */
final class Fetches {
  private static final int COUNT_BITS = 3;
  private static final int MAX_COUNT = (1 << COUNT_BITS) - 1;
  private static final long ROW_WORDS = 4;
  private static final long NONE = 0;
  private static final long SEVERAL = 2;

  private final Range subscribers;

  /**
   * First NONE, SEVERAL, or the time of the one open AIR with a 1 behind it. Then the time of the
   * last unseen one, rounded up, with the count in the low bits. Then the note.
   */
  private final Words rows;

  Fetches(Range subscribers) {
    this.subscribers = subscribers;
    rows = Words.resident(ROW_WORDS * subscribers.count());
  }

  long prefetch(int[] wanted, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rows.get(row(wanted[i]));
    }
    return sum;
  }

  boolean isNoneOpen(int subscriber) {
    return rows.get(row(subscriber)) == NONE;
  }

  boolean areSeveralOpen(int subscriber) {
    return rows.get(row(subscriber)) == SEVERAL;
  }

  /** When the one open AIR was sent. */
  long loneNanos(int subscriber) {
    return rows.get(row(subscriber)) >> 1;
  }

  void openOne(int subscriber, long nanos) {
    rows.set(row(subscriber), nanos << 1 | 1);
  }

  void openSeveral(int subscriber) {
    rows.set(row(subscriber), SEVERAL);
  }

  void closeAll(int subscriber) {
    rows.set(row(subscriber), NONE);
  }

  void addUnseen(int subscriber, long nanos) {
    long at = row(subscriber) + 1;
    long count = Math.min((rows.get(at) & MAX_COUNT) + 1, MAX_COUNT);
    rows.set(at, (nanos | MAX_COUNT) + 1 | count);
  }

  /** At least as many as ended since then, or 7 if there were more. */
  int unseenSince(int subscriber, long nanos) {
    long word = rows.get(row(subscriber) + 1);
    return word >= nanos ? (int) word & MAX_COUNT : 0;
  }

  long note(int subscriber) {
    return rows.get(row(subscriber) + 2);
  }

  void setNote(int subscriber, long note) {
    rows.set(row(subscriber) + 2, note);
  }

  private long row(int subscriber) {
    return ROW_WORDS * (subscriber - subscribers.first());
  }
}
