package io.kestrel.agent.overload;

/**
 * Tells a standing queue from a burst, a pause or a handover: most requests are late, window after
 * window. A process that has just started, or is short of CPU, is mildly late at any load, and
 * refusals would not help it. Real overload lengthens the queue without end, so it can be asked to
 * show a much longer delay first.
 */
final class StandingDelay {
  private static final int WINDOWS = 5;

  /** For this long after a queue has stood, any delay above the target counts. */
  private static final int REMEMBERED_WINDOWS = 80;

  private final int onsetFactor;
  private int samples;
  private int late;
  private int veryLate;
  private int lateWindows;
  private int rememberedWindows;

  /** To count at first, the delay must also reach {@code onsetFactor} times its target. */
  StandingDelay(int onsetFactor) {
    this.onsetFactor = onsetFactor;
  }

  void add(long delayNanos, long targetNanos) {
    samples++;
    late += delayNanos > targetNanos ? 1 : 0;
    veryLate += delayNanos / onsetFactor > targetNanos ? 1 : 0;
  }

  void endWindow() {
    if (2 * late > samples) {
      lateWindows = Math.min(WINDOWS, lateWindows + 1);
    } else {
      // Answers come in batches, so an empty window is weak evidence.
      lateWindows = samples == 0 ? Math.max(0, lateWindows - 1) : 0;
    }
    boolean standing = lateWindows == WINDOWS && (rememberedWindows > 0 || 2 * veryLate > samples);
    rememberedWindows = standing ? REMEMBERED_WINDOWS : Math.max(0, rememberedWindows - 1);
    samples = 0;
    late = 0;
    veryLate = 0;
  }

  boolean isStanding() {
    return rememberedWindows == REMEMBERED_WINDOWS;
  }
}
