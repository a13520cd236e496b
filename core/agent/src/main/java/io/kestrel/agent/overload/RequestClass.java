package io.kestrel.agent.overload;

import io.kestrel.agent.app.Handler;
import io.kestrel.protocol.Timings;

/** The classes of request, each with a gate of its own. */
enum RequestClass {
  AUTHENTICATION(5, 1, 1600),
  /** An attach has no more of these than of AIRs, so one that has begun is not held back. */
  UPDATE(10, 5, 1600),
  QUERY(1, 1, 200),
  /**
   * A registration in the IMS has more of these than its attach has AIRs. Its MAR is a query, and
   * so is shed first.
   */
  ROUTING(5, 1, 400),
  /** Each route has a gate of this kind, and shares with no other. */
  RELAYED(0, 1, 1600);

  private static final long LEAST_WAITING_BYTES = 256 << 10;

  /** Its part of the calls that start, while other classes wait too. */
  final int share;

  /** Its longest wait in an overload, as a multiple of {@code queueDelayMillis}. */
  final int delayFactor;

  private final long waitingBytesEach;

  RequestClass(int share, int delayFactor, long waitingBytesEach) {
    this.share = share;
    this.delayFactor = delayFactor;
    this.waitingBytesEach = waitingBytesEach;
  }

  static RequestClass of(Handler.Work work) {
    return switch (work) {
      case AUTHENTICATION -> AUTHENTICATION;
      case QUERY -> QUERY;
      case ROUTING -> ROUTING;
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

  int mostInFlight(int maxInFlight) {
    return this == RELAYED ? Math.ceilDiv(maxInFlight, 2) : maxInFlight;
  }

  long waitingBytes(int maxInFlight) {
    return Math.max(LEAST_WAITING_BYTES, waitingBytesEach * maxInFlight);
  }
}
