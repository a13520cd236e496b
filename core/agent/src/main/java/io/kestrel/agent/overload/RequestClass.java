package io.kestrel.agent.overload;

import io.kestrel.agent.app.Handler;
import io.kestrel.protocol.Timings;

/**
 * The classes of request, each with a gate of its own. The sizes are shares of {@code maxInFlight},
 * whose default gives a busy thread turns of about 10 ms, and room for two seconds of its work.
 */
enum RequestClass {
  AUTHENTICATION(32, 1, 1600),
  /** There are fewer of these than of AIRs, so an attach that has begun is not held back. */
  UPDATE(32, 5, 800),
  QUERY(32, 1, 200),
  /** Each route has a gate of this kind. */
  RELAYED(8, 1, 1600);

  private static final long LEAST_WAITING_BYTES = 256 << 10;

  private final int turnsToFill;
  final int delayFactor;
  private final long waitingBytesEach;

  RequestClass(int turnsToFill, int delayFactor, long waitingBytesEach) {
    this.turnsToFill = turnsToFill;
    this.delayFactor = delayFactor;
    this.waitingBytesEach = waitingBytesEach;
  }

  static RequestClass of(Handler.Work work) {
    return switch (work) {
      case AUTHENTICATION -> AUTHENTICATION;
      case QUERY -> QUERY;
      case UPDATE -> UPDATE;
    };
  }

  /**
   * The longest wait. An AIR may take until just before some MMEs give up, at 3 s. Any other
   * request must leave its call time to finish, since a late change could undo a newer one.
   */
  long patienceNanos(Timings timings) {
    return this == AUTHENTICATION
        ? 2_500_000_000L
        : timings.callNanos() - 4 * timings.roundTripNanos();
  }

  int callsPerTurn(int places) {
    return Math.ceilDiv(places, turnsToFill);
  }

  long placesFor(long callsPerTurn) {
    return callsPerTurn * turnsToFill;
  }

  long waitingBytes(int maxInFlight) {
    return Math.max(LEAST_WAITING_BYTES, waitingBytesEach * maxInFlight);
  }
}
