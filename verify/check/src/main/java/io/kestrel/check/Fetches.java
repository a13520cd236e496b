package io.kestrel.check;

/**
 * All that an AIR touches unless it brings vectors, in one cache line for each subscriber: whether
 * any is open, and which MMEs may have been given an IND that no answer showed.
 */
final class Fetches {
  /** The MME of the last unseen fetch that a row has room for, once it stands for several. */
  static final int MANY = 0xffff;

  static final int MAX_UNSEEN = 4;
  static final int ALL_SITES = 0b111;

  /** Times are in steps of 8.6 s. Those after the first 9 hours count as the latest. */
  private static final int TIME_SHIFT = 33;

  private static final int MAX_TIME = 0xfff;
  private static final int REPEATED = 1 << 15;
  private static final int SITES_SHIFT = 12;
  private static final long ROW_WORDS = 4;
  private static final long NONE = 0;
  private static final long SEVERAL = 2;

  private final Range subscribers;

  /**
   * First NONE, SEVERAL, or the time of the one open AIR with a 1 behind it. Then the note. Then
   * the MMEs that may have fetched unseen, the latest first, in 32 bits each: the MME 16, whether
   * it did so again 1, the sites 3, the time 12.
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

  /** {@code sites} has a bit for each that may have given this MME an IND unseen. */
  void addUnseen(int subscriber, int mme, int sites, long nanos) {
    int added = mme << Short.SIZE | sites << SITES_SHIFT | timeOf(nanos);
    int place = 0;
    while (place < MAX_UNSEEN - 1
        && unseen(subscriber, place) != 0
        && mmeOf(unseen(subscriber, place)) != mme) {
      place++;
    }
    int dropped = unseen(subscriber, place);
    for (; place > 0; place--) {
      setUnseen(subscriber, place, unseen(subscriber, place - 1));
    }
    if (dropped != 0 && mmeOf(dropped) == mme) {
      added |= REPEATED | dropped & ALL_SITES << SITES_SHIFT;
    } else if (dropped != 0) {
      int time = unseen(subscriber, MAX_UNSEEN - 1) & MAX_TIME;
      setUnseen(subscriber, MAX_UNSEEN - 1, MANY << Short.SIZE | ALL_SITES << SITES_SHIFT | time);
    }
    setUnseen(subscriber, 0, added);
  }

  /** The MME in this place, if it may have fetched unseen from the site since then. Else -1. */
  int unseenMme(int subscriber, int place, int site, long nanos) {
    int unseen = unseen(subscriber, place);
    boolean fits = (unseen & 1 << SITES_SHIFT + site) != 0 && (unseen & MAX_TIME) >= timeOf(nanos);
    return fits ? mmeOf(unseen) : -1;
  }

  /** Whether it may have done so more than once. */
  boolean isRepeated(int subscriber, int place) {
    return (unseen(subscriber, place) & REPEATED) != 0;
  }

  long note(int subscriber) {
    return rows.get(row(subscriber) + 1);
  }

  void setNote(int subscriber, long note) {
    rows.set(row(subscriber) + 1, note);
  }

  private int unseen(int subscriber, int place) {
    return (int) (rows.get(row(subscriber) + 2 + place / 2) >>> place % 2 * Integer.SIZE);
  }

  private void setUnseen(int subscriber, int place, int unseen) {
    long at = row(subscriber) + 2 + place / 2;
    int shift = place % 2 * Integer.SIZE;
    rows.set(at, rows.get(at) & ~(0xffffffffL << shift) | Integer.toUnsignedLong(unseen) << shift);
  }

  private static int mmeOf(int unseen) {
    return unseen >>> Short.SIZE;
  }

  private static int timeOf(long nanos) {
    return Math.clamp(nanos >> TIME_SHIFT, 0, MAX_TIME);
  }

  private long row(int subscriber) {
    return ROW_WORDS * (subscriber - subscribers.first());
  }
}
