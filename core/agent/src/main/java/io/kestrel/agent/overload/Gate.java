package io.kestrel.agent.overload;

/**
 * Bounds one class of calls in flight. Once their delay stands above the target, the bound is what
 * the nodes finish in that time (Little's law), so they stay busy and their queues stay short.
 */
final class Gate {

  private static final long CALM_NANOS = 500_000_000;
  private static final double SMOOTHING = 0.25;

  /** A call that has taken this many times the target waits for a disk or a site, in no queue. */
  private static final int STUCK_FACTOR = 8;

  private final CallsInFlight inFlight = new CallsInFlight();
  private final StandingDelay delay;
  private final int leastLimit;
  private long targetNanos = Long.MAX_VALUE;
  private int finished;
  private int refused;
  private double finishedPerNano;
  private int limit;
  private boolean limiting;
  private long calmNanos;

  Gate(int leastLimit, int onsetFactor) {
    delay = new StandingDelay(onsetFactor);
    this.leastLimit = leastLimit;
  }

  /**
   * A sender may hold twice the room that is left, so the heaviest are refused first, and a light
   * one gets in while there is any room. Priority 0 sees half as much room again as priority 10.
   */
  boolean hasRoom(int senderInFlight, int priority, int maxInFlight) {
    long room = (long) maxInFlight - inFlight.all();
    if (limiting) {
      room = Math.min(room, limit * (30L - priority) / 20 - inFlight.recent());
    }
    if (senderInFlight < 2 * room) {
      return true;
    }
    refused++;
    return false;
  }

  void enter() {
    inFlight.enter();
  }

  void leave(long enteredNanos) {
    inFlight.leave(enteredNanos);
    finished++;
  }

  void sample(long delayNanos) {
    delay.add(delayNanos, targetNanos);
  }

  boolean isLimiting() {
    return limiting;
  }

  void endWindow(long nowNanos, long windowNanos, long targetNanos) {
    this.targetNanos = targetNanos;
    inFlight.age(nowNanos, STUCK_FACTOR * targetNanos);
    finishedPerNano += SMOOTHING * ((double) finished / windowNanos - finishedPerNano);
    limit = Math.max(leastLimit, (int) (finishedPerNano * targetNanos));
    delay.endWindow();
    // A few refusals come from bursts alone, and must not keep the limit in force.
    calmNanos = delay.isStanding() || 50L * refused > finished ? 0 : calmNanos + windowNanos;
    finished = 0;
    refused = 0;
    limiting = delay.isStanding() || (limiting && calmNanos < CALM_NANOS);
  }
}
