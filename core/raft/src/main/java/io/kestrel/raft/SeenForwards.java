package io.kestrel.raft;

/** The forwards that one follower has sent in this term, so that a repeated one is ordered once. */
final class SeenForwards {
  private static final int SLOTS = 1024;

  /** A follower's ids rise by one. Ids further apart than this come from two of its lives. */
  private static final long ONE_LIFE = 1L << 40;

  /** Negative for one that was declined. */
  private final long[] ids = new long[SLOTS];

  /** Returns false if the id was seen before, or is too old to tell. */
  boolean add(long id) {
    int slot = (int) (id % SLOTS);
    long ahead = Math.abs(ids[slot]) - id;
    if (ahead >= 0 && ahead < ONE_LIFE) {
      return false;
    }
    ids[slot] = id;

    return true;
  }

  /** Call it for the id that was just added. */
  void onDeclined(long id) {
    ids[(int) (id % SLOTS)] = -id;
  }

  boolean wasDeclined(long id) {
    return ids[(int) (id % SLOTS)] == -id;
  }
}
