package io.kestrel.state.notice;

/**
 * The copies of notices that may still reach their peers, in a ring by id. Ids rise with the log,
 * so the first copy is also the first to expire.
 */
final class LiveCopies {
  /** It is behind every ULA to its peer, and says all that is owed. */
  static final int FINAL = 1;

  /** More has become owed since it was authorised. */
  static final int OUTDATED = 1 << 1;

  /** A ULR has had to wait for it. */
  static final int AWAITED = 1 << 2;

  /** A replica claimed it, so it is a repeat or has waited. */
  static final int CLAIMED = 1 << 3;

  /** A relay had no way to its peer, whose silence thus shows nothing. */
  static final int UNDELIVERED = 1 << 4;

  /** Its MME has registered the subscriber anew since, so its end says nothing against that. */
  static final int FOLLOWED = 1 << 5;

  /** Its S-CSCF has asked for the subscriber meanwhile, and so is alive. */
  static final int CALLED_FOR = 1 << 6;

  /** In place of a row: the notice is among the {@link FreshCancels}. */
  static final int FRESH = Integer.MAX_VALUE;

  private static final int CARRIER = 0;
  private static final int INDEX = 1;
  private static final int ROW_AND_FLAGS = 2;
  private static final int WORDS = 3;
  private static final int FLAG_BITS = 8;
  private static final int LEAST_SLOTS = 16;

  /** It never shrinks below an overload's size, since the collector copies each new ring. */
  private static final int USUAL_SLOTS = 8192;

  private long[] words = new long[LEAST_SLOTS * WORDS];
  private int slots = LEAST_SLOTS;
  private long firstId;
  private long endId;
  private int freshCount;

  /** No live copy was authorised before this entry. */
  private long leastIndex;

  boolean isEmpty() {
    return firstId == endId;
  }

  /**
   * Whether any was authorised by this entry. Every entry asks, and seldom has to read the ring.
   */
  boolean hasAnyUpTo(long index) {
    if (isEmpty() || index < leastIndex) {
      return false;
    }
    leastIndex = index(firstId);
    return leastIndex <= index;
  }

  /** If not, every live copy was authorised after this entry. It reads no slot. */
  boolean mayHaveAnyUpTo(long index) {
    return index >= leastIndex;
  }

  /** Has {@link #mayHaveAnyUpTo} know of the copies that have ended. */
  void review() {
    if (!isEmpty()) {
      leastIndex = index(firstId);
    }
  }

  int slots() {
    return slots;
  }

  int freshCount() {
    return freshCount;
  }

  boolean isFresh(long id) {
    return row(id) == FRESH;
  }

  /** The notice of a fresh copy has moved into the table. */
  void setRow(long id, int row) {
    freshCount--;
    words[at(id) + ROW_AND_FLAGS] = (long) row << FLAG_BITS | flags(id);
  }

  long firstId() {
    return firstId;
  }

  long endId() {
    return endId;
  }

  /** The row of a copy's notice, or {@link NoticeTable#NONE} if that copy is not live. */
  int row(long id) {
    return (int) (rowAndFlags(id) >>> FLAG_BITS);
  }

  /** Whether it is fresh, final, and nothing else. Its acceptance then ends its cancel. */
  boolean isPlain(long id) {
    return rowAndFlags(id) == ((long) FRESH << FLAG_BITS | FINAL);
  }

  private long rowAndFlags(long id) {
    return id < firstId || id >= endId ? NoticeTable.NONE : words[at(id) + ROW_AND_FLAGS];
  }

  long carrier(long id) {
    return words[at(id) + CARRIER];
  }

  /** The entry that authorised it. */
  long index(long id) {
    return words[at(id) + INDEX];
  }

  int flags(long id) {
    return (int) words[at(id) + ROW_AND_FLAGS] & (1 << FLAG_BITS) - 1;
  }

  void setFlags(long id, int flags) {
    words[at(id) + ROW_AND_FLAGS] = (long) row(id) << FLAG_BITS | flags;
  }

  /** The id must be above all earlier ones. */
  void add(long id, int row, long carrier, long index, int flags) {
    if (isEmpty()) {
      firstId = id;
      endId = id;
      leastIndex = index;
    }
    while (id - firstId >= slots) {
      resize(2 * slots);
    }
    endId = id + 1;
    freshCount += row == FRESH ? 1 : 0;
    words[at(id) + CARRIER] = carrier;
    words[at(id) + INDEX] = index;
    words[at(id) + ROW_AND_FLAGS] = (long) row << FLAG_BITS | flags;
  }

  void remove(long id) {
    int at = at(id) + ROW_AND_FLAGS;
    freshCount -= words[at] >>> FLAG_BITS == FRESH ? 1 : 0;
    words[at] = 0;
    if (id == firstId) {
      dropEnded();
    }
  }

  private void dropEnded() {
    do {
      firstId++;
    } while (!isEmpty() && row(firstId) == NoticeTable.NONE);
    if (slots > USUAL_SLOTS && endId - firstId < slots / 8) {
      resize(slots / 2);
    }
  }

  private void resize(int newSlots) {
    long[] moved = new long[newSlots * WORDS];
    for (long id = firstId; id < endId; id++) {
      System.arraycopy(words, at(id), moved, ((int) id & newSlots - 1) * WORDS, WORDS);
    }
    words = moved;
    slots = newSlots;
  }

  private int at(long id) {
    return ((int) id & slots - 1) * WORDS;
  }
}
