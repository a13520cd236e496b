package io.kestrel.agent.overload;

/**
 * Tells a standing queue from a burst, a pause, a handover or a process that has just started: most
 * requests are late, window after window. A refusal costs a phone far more than a short wait, so a
 * mild delay must last a second before it counts, unless overload was seen just before.
 */
final class StandingDelay {
  private static final int WINDOWS = 5;
  private static final int MILD_WINDOWS = 40;
  private static final int REMEMBERED_WINDOWS = 80;

  /** A delay of this many times the target is not mild. */
  private static final int GRAVE = 5;

  private final int mildWindows;
  private int samples;
  private int late;
  private int grave;
  private int lateWindows;
  private int rememberedWindows;

  private StandingDelay(int mildWindows) {
    this.mildWindows = mildWindows;
  }

  /** For a delay that starts refusals. */
  static StandingDelay patient() {
    return new StandingDelay(MILD_WINDOWS);
  }

  /** For a delay that only steers refusals which have begun. */
  static StandingDelay prompt() {
    return new StandingDelay(WINDOWS);
  }

  void add(long delayNanos, long targetNanos) {
    samples++;
    late += delayNanos > targetNanos ? 1 : 0;
    grave += delayNanos / GRAVE > targetNanos ? 1 : 0;
  }

  void endWindow() {
    if (2 * late > samples) {
      lateWindows++;
    } else {
      // Answers come in batches, so an empty window is weak evidence.
      lateWindows = samples == 0 ? Math.max(0, lateWindows - 1) : 0;
    }
    boolean proven = rememberedWindows > 0 || 2 * grave > samples || lateWindows >= mildWindows;
    if (lateWindows >= WINDOWS && proven) {
      lateWindows = WINDOWS;
      rememberedWindows = REMEMBERED_WINDOWS;
    } else if (rememberedWindows > 0) {
      rememberedWindows--;
    }
    samples = 0;
    late = 0;
    grave = 0;
  }

  boolean isStanding() {
    return rememberedWindows == REMEMBERED_WINDOWS;
  }
}
