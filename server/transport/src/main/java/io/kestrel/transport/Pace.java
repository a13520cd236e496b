package io.kestrel.transport;

/**
 * When a thread's turns begin, and in which of them a Diameter socket is served. A system call
 * costs as much as several requests, so the busier the thread, the more it lets each socket gather.
 * See journal/flat-sockets.md.
 *
 * <pre>
 *  slot of 0.5 ms    0    1    2    3    4    5      here with four slices
 *  rings, trunks     x    x    x    x    x    x
 *  socket 0         read      write     read
 *  socket 1              read      write     read
 * </pre>
 */
public final class Pace {
  public static final long SLOT_NANOS = 500_000;

  static final int MOST_SLICES = 8;

  /** A lone request, and what follows from it, needs no more turns than this. */
  private static final int UNPACED_TURNS = 8;

  private static final long REVIEW_NANOS = 20_000_000;

  /** A thread takes a slice when it is busier than the high share, and keeps it down to the low. */
  private record Band(int lowPercent, int highPercent) {}

  /** The second slice saves about the difference, and would otherwise be given up at once. */
  private static final Band SECOND_SLICE = new Band(70, 78);

  /**
   * Each saves less than the last and delays as much, so they pay only on a thread that is full.
   */
  private static final Band FURTHER_SLICES = new Band(93, 96);

  private int slices = 1;
  private long paidUntilNanos;
  private long reviewedNanos;
  private long idleNanos;

  Pace(long nowNanos) {
    paidUntilNanos = nowNanos;
    reviewedNanos = nowNanos;
  }

  /** If not, every socket is served in every turn. */
  public boolean isSliced() {
    return slices > 1;
  }

  /** How long a socket may gather. */
  public long roundNanos() {
    return slices * SLOT_NANOS;
  }

  /** When the next slot begins that belongs to this place. Places follow each other in a circle. */
  public long nextSlotNanos(int place, long nowNanos) {
    long next = Math.floorDiv(nowNanos, SLOT_NANOS) + 1;
    return (next + Math.floorMod(place - next, slices)) * SLOT_NANOS;
  }

  void onIdle(long nanos) {
    idleNanos += nanos;
  }

  /** Returns how long to nap. */
  long endTurn(long startNanos, long nowNanos) {
    review(nowNanos);
    if (isSliced()) {
      paidUntilNanos = (Math.floorDiv(startNanos, SLOT_NANOS) + 1) * SLOT_NANOS;
    } else {
      long owedNanos = Math.max(paidUntilNanos - nowNanos, -UNPACED_TURNS * SLOT_NANOS);
      paidUntilNanos = nowNanos + owedNanos + SLOT_NANOS;
    }
    return paidUntilNanos - nowNanos;
  }

  /** The last turn serves every socket. */
  void stop() {
    slices = 1;
  }

  private void review(long nowNanos) {
    long spanNanos = nowNanos - reviewedNanos;
    if (spanNanos >= REVIEW_NANOS) {
      long percent = 100 - 100 * idleNanos / spanNanos;
      if (slices < MOST_SLICES && percent > bandOf(slices + 1).highPercent) {
        slices++;
      } else if (slices > 1 && percent < bandOf(slices).lowPercent) {
        slices--;
      }
      reviewedNanos = nowNanos;
      idleNanos = 0;
    }
  }

  private static Band bandOf(int slice) {
    return slice == 2 ? SECOND_SLICE : FURTHER_SLICES;
  }
}
