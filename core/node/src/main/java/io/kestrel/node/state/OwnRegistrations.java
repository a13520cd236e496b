package io.kestrel.node.state;

/**
 * The last registrations that this replica proposed. Only it knows that one of them was asked for
 * before a PUR arrived, since the other replicas may hear of it later than its MME does.
 */
final class OwnRegistrations {
  private static final int COUNT = 128;

  private final long[] indexes = new long[COUNT];
  private final long[] replacedIndexes = new long[COUNT];
  private final long[] askedNanos = new long[COUNT];
  private int next;

  void add(long index, long replacedIndex, long nanos) {
    indexes[next] = index;
    replacedIndexes[next] = replacedIndex;
    askedNanos[next] = nanos;
    next = (next + 1) % COUNT;
  }

  /**
   * Whether a subscriber's registrations up to {@code index} were all asked for by a time.
   *
   * @param knownIndex an entry that was committed by then
   */
  boolean wereAskedBy(long nanos, long index, long knownIndex) {
    long doubted = index;
    for (int age = 1; age <= COUNT && doubted > knownIndex; age++) {
      int at = (next - age + COUNT) % COUNT;
      if (indexes[at] == doubted && askedNanos[at] - nanos <= 0) {
        doubted = replacedIndexes[at];
      }
    }
    return doubted <= knownIndex;
  }
}
