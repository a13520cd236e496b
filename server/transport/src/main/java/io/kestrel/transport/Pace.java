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

  /**
   * By its slices: how busy a thread must be to take another. Each saves less than the last and
   * delays as much, so beyond four they pay only on a thread that is full.
   */
  private static final int[] BUSY_PERCENT = {0, 78, 82, 86, 92, 95, 96, 97, 97};

  /** About what the first slices save, which would otherwise be given up at once. */
  private static final int SLACK_PERCENT = 8;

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
      long excess = percent - BUSY_PERCENT[slices];
      int change = excess > 0 ? 1 : excess < -SLACK_PERCENT ? -1 : 0;
      slices = Math.clamp(slices + change, 1, MOST_SLICES);
      reviewedNanos = nowNanos;
      idleNanos = 0;
    }
  }
}
