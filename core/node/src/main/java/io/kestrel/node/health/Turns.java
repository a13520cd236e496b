package io.kestrel.node.health;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;

/**
 * What the lengths of a thread's turns show. CPU time shows little, since batches grow with load.
 */
final class Turns {
  /** An idle thread takes a turn every 5 ms, and one that keeps up with its work more often. */
  private static final long DUE_NANOS = 6_000_000;

  // A thread with time to spare has no turns that are both so long and so full.
  private static final long BUSY_NANOS = 2_000_000;
  private static final int BUSY_CALLS = 16;

  private static final int WINDOWS = 5;

  // Long stalls end a window each, so they can be in fewer than half of them.
  private static final long STALL_NANOS = 200_000_000;
  private static final int STALL_WINDOWS = 20;
  private static final int FORGIVEN_STALLS = 2;

  /** A share of the time. It is the median of the last windows, so one pause counts for nothing. */
  static final class Share {
    private final int[] percents = new int[WINDOWS];
    private int oldest;
    private long nanos;

    int percent() {
      return Arrays.stream(percents).sorted().toArray()[percents.length / 2];
    }

    private void endWindow(long windowNanos) {
      percents[oldest] = (int) (100 * nanos / windowNanos);
      oldest = (oldest + 1) % percents.length;
      nanos = 0;
    }
  }

  /** The time in which the next turn was overdue, whatever held it up. */
  private final Share late = new Share();

  final Share busy = new Share();

  private record Window(long nanos, long stalledNanos) {}

  private final Queue<Window> past = new ArrayDeque<>();
  private long windowNanos;
  private long callsBefore;
  private long stalledNanos;
  private int copyingWindows;

  void add(long turnNanos, long totalCalls) {
    windowNanos += turnNanos;
    late.nanos += Math.max(0, turnNanos - DUE_NANOS);
    busy.nanos += turnNanos >= BUSY_NANOS && totalCalls - callsBefore >= BUSY_CALLS ? turnNanos : 0;
    stalledNanos += turnNanos > STALL_NANOS ? turnNanos : 0;
    callsBefore = totalCalls;
  }

  /** The usual lateness, or the share of long stalls if those keep coming. */
  int latePercent() {
    if (past.stream().filter(window -> window.stalledNanos > 0).count() <= FORGIVEN_STALLS) {
      return late.percent();
    }
    long stalled = past.stream().mapToLong(Window::stalledNanos).sum();
    long all = past.stream().mapToLong(Window::nanos).sum();
    return Math.max(late.percent(), (int) (100 * stalled / all));
  }

  long windowNanos() {
    return windowNanos;
  }

  void onCopying() {
    copyingWindows = WINDOWS + 1;
  }

  /** Whether the copying of a partition may be in the shares. */
  boolean includeCopying() {
    return copyingWindows > 0;
  }

  void endWindow() {
    past.add(new Window(windowNanos, stalledNanos));
    if (past.size() > STALL_WINDOWS) {
      past.remove();
    }
    stalledNanos = 0;
    copyingWindows = Math.max(0, copyingWindows - 1);
    late.endWindow(windowNanos);
    busy.endWindow(windowNanos);
    windowNanos = 0;
  }
}
