package io.kestrel.agent.overload;

/**
 * Tells a standing queue from a burst, a pause or a handover: most requests are late, window after
 * window.
 */
final class StandingDelay {
  private static final int WINDOWS = 5;

  private int samples;
  private int late;
  private int lateWindows;

  void add(boolean wasLate) {
    samples++;
    late += wasLate ? 1 : 0;
  }

  void endWindow() {
    if (2 * late > samples) {
      lateWindows = Math.min(WINDOWS, lateWindows + 1);
    } else {
      // Answers come in batches, so an empty window is weak evidence.
      lateWindows = samples == 0 ? Math.max(0, lateWindows - 1) : 0;
    }
    samples = 0;
    late = 0;
  }

  boolean isStanding() {
    return lateWindows == WINDOWS;
  }
}
