package io.kestrel.agent.overload;

/**
 * Bounds one class of calls in flight. Once their delay stands above the target, the bound is what
 * the nodes finish in that time (Little's law), so they stay busy and their queues stay short.
 */
final class Gate {
  private static final int LEAST_LIMIT = 64;
  private static final long CALM_NANOS = 500_000_000;
  private static final double SMOOTHING = 0.25;

  private final StandingDelay delay = new StandingDelay();
  private long targetNanos = Long.MAX_VALUE;
  private int inFlight;
  private int finished;
  private double finishedPerNano;
  private int limit = LEAST_LIMIT;
  private boolean limiting;
  private long calmNanos;

  /**
   * A sender may hold twice the room that is left, so the heaviest are refused first, and a light
   * one gets in while there is any room. Priority 0 sees half as much room again as priority 10.
   */
  boolean hasRoom(int senderInFlight, int priority, int maxInFlight) {
    long room =
        (limiting ? Math.min(maxInFlight, limit * (30L - priority) / 20) : maxInFlight) - inFlight;
    if (senderInFlight < 2 * room) {
      return true;
    }
    calmNanos = 0;
    return false;
  }

  void enter() {
    inFlight++;
  }

  void leave() {
    inFlight--;
    finished++;
  }

  void sample(long delayNanos) {
    delay.add(delayNanos > targetNanos);
  }

  boolean isLimiting() {
    return limiting;
  }

  void endWindow(long windowNanos, long targetNanos) {
    this.targetNanos = targetNanos;
    finishedPerNano += SMOOTHING * ((double) finished / windowNanos - finishedPerNano);
    finished = 0;
    limit = Math.max(LEAST_LIMIT, (int) (finishedPerNano * targetNanos));
    delay.endWindow();
    calmNanos = delay.isStanding() ? 0 : calmNanos + windowNanos;
    limiting = delay.isStanding() || (limiting && calmNanos < CALM_NANOS);
  }
}
