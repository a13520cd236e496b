package io.kestrel.store;

/**
 * The rows that a thread's {@link Lookahead} has lately fetched, by their keys. All of its indexes
 * share them, so they stay in the processor's cache. Each index checks a guess against the row.
 */
final class Guesses {
  private static final int PLACE_BITS = 8;
  private static final long TAG = -1L << Integer.SIZE;

  /** The upper half of a key's hash, and its row. */
  private final long[] words = new long[1 << PLACE_BITS];

  void put(long key, int row) {
    long hash = hash(key);
    words[placeOf(hash)] = hash & TAG | Integer.toUnsignedLong(row);
  }

  /** Nearly always -1 for a key that was not fetched, since a wrong guess costs a miss. */
  int rowOf(long key) {
    long hash = hash(key);
    long word = words[placeOf(hash)];
    return ((word ^ hash) & TAG) == 0 ? (int) word : -1;
  }

  private static long hash(long key) {
    return key * 0x9e3779b97f4a7c15L;
  }

  private static int placeOf(long hash) {
    return (int) (hash >>> Long.SIZE - PLACE_BITS);
  }
}
