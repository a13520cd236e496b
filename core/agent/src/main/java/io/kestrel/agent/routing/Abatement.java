package io.kestrel.agent.routing;

import io.kestrel.diameter.AvpReader;

/** The overload report of one host or realm, under the loss algorithm (RFC 7683 5.2 and 6). */
final class Abatement {
  static final int HOST_REPORT = 0;
  static final int REALM_REPORT = 1;

  private static final int USUAL_SECONDS = 30;
  private static final int MOST_SECONDS = 86_400;

  /** No answer comes later than this after its request, so none can bring an older report. */
  private static final long OVERTAKING_NANOS = 11_000_000_000L;

  private boolean reported;
  private long sequence;
  private long takenNanos;
  private long untilNanos;
  private int percent;
  private int owed;

  /** Takes the members of an OC-OLR. */
  void onReport(AvpReader members, long nowNanos) {
    long number = 0;
    int reduction = 0;
    int seconds = USUAL_SECONDS;
    while (members.next()) {
      switch (members.avp()) {
        case OC_SEQUENCE_NUMBER -> number = members.int64();
        case OC_REDUCTION_PERCENTAGE -> reduction = members.int32();
        case OC_VALIDITY_DURATION -> seconds = members.int32();
        default -> {}
      }
    }
    int order = Long.compareUnsigned(number, sequence);
    boolean isNew = order > 0 || !isRemembered(nowNanos) || (order == 0 && !isInForce(nowNanos));
    if (isNew && reduction >= 0 && reduction <= 100) {
      reported = true;
      sequence = number;
      takenNanos = nowNanos;
      percent = reduction;
      untilNanos =
          nowNanos
              + 1_000_000_000L * (seconds < 0 || seconds > MOST_SECONDS ? USUAL_SECONDS : seconds);
    }
  }

  int percent(long nowNanos) {
    return isInForce(nowNanos) ? percent : 0;
  }

  /** Whether the next request is one of those that are withheld. */
  boolean withholds(long nowNanos) {
    owed += percent(nowNanos);
    boolean withheld = owed >= 100;
    owed -= withheld ? 100 : 0;
    return withheld;
  }

  /** One that has ended still outranks those that it may have overtaken (RFC 7683 5.2.1.3). */
  boolean isRemembered(long nowNanos) {
    return isInForce(nowNanos) || (reported && nowNanos - takenNanos < OVERTAKING_NANOS);
  }

  private boolean isInForce(long nowNanos) {
    return reported && nowNanos - untilNanos < 0;
  }
}
