package io.kestrel.agent.overload;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.Limits;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Timings;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Takes or refuses each request before any work is done for it.
 *
 * <p>AIRs and the rest have a gate each. The rest wait for an owner, a disk or a handover, which
 * says nothing about AIRs. Both share the nodes' queues, and the AIRs' target is the shorter one,
 * and shrinks while both are slow, so new attaches are shed before those under way.
 */
public final class Admission {
  private static final long WINDOW_NANOS = 25_000_000;
  private static final double LEAST_AIR_TARGET_SHARE = 0.25;

  private final Gate authentications = new Gate(8, 5);
  private final Gate others = new Gate(256, 1);
  private final StandingDelay othersSlow = new StandingDelay(1);
  private final StandingDelay intake = new StandingDelay(10);
  private final HotSubscribers hotSubscribers = new HotSubscribers();
  private final ConnectionLimit connectionLimit;
  private final Timings timings;
  private final LongSupplier wallMillis;
  private final BooleanSupplier servedLocally;
  private Limits limits;
  private long windowStartNanos;
  private long turnEndNanos;
  private long longestTurnNanos;
  private boolean wasServedLocally;
  private double airTargetShare = 1;

  /** {@code servedLocally} says whether this site's nodes take all AIRs. */
  public Admission(
      Timings timings,
      Limits limits,
      LongSupplier wallMillis,
      BooleanSupplier servedLocally,
      ConnectionLimit.Connections connections) {
    connectionLimit = new ConnectionLimit(connections);
    this.timings = timings;
    this.limits = limits;
    this.wallMillis = wallMillis;
    this.servedLocally = servedLocally;
  }

  public void reconfigure(Limits limits) {
    this.limits = limits;
  }

  /** Takes a place for a request, if it deserves one. {@link #release} gives it back. */
  public boolean admit(
      Sender sender,
      int maxPerSecond,
      Command command,
      RequestFields fields,
      long arrivedNanos,
      long nowNanos) {
    boolean air = command == Command.AUTHENTICATION_INFORMATION;
    Gate gate = air ? authentications : others;
    int priority = fields.priorityOr(limits.defaultPriority());
    boolean admitted =
        isFresh(
                air || command == Command.SEND_ROUTING_INFO_FOR_SM,
                priority,
                nowNanos - arrivedNanos)
            && hotSubscribers.allows(fields.subscriber(), nowNanos)
            && sender.isWithin(maxPerSecond, nowNanos)
            && gate.hasRoom(
                air ? sender.authenticationsInFlight : sender.othersInFlight,
                priority,
                limits.maxInFlight());
    connectionLimit.count(admitted, nowNanos - arrivedNanos);
    if (fields.has(Avp.OC_SUPPORTED_FEATURES) && command.application() == Application.S6A) {
      sender.report.count(admitted, nowNanos, wallMillis);
    }
    if (admitted) {
      gate.enter();
      count(sender, air, 1);
    }
    return admitted;
  }

  public void release(
      Sender sender, Command command, Answer answer, long admittedNanos, long nowNanos) {
    long delayNanos = nowNanos - admittedNanos;
    boolean air = command == Command.AUTHENTICATION_INFORMATION;
    Gate gate = air ? authentications : others;
    gate.leave(admittedNanos);
    count(sender, air, -1);
    if (showsLoad(air, answer)) {
      gate.sample(delayNanos);
      if (!air) {
        othersSlow.add(delayNanos, ownerNanos(2));
      }
    }
  }

  /** RFC 7683 5.1.2: every answer to a request that offered DOIC says that we speak it. */
  public static void putFeatures(MessageWriter out) {
    OverloadReport.putFeatures(out);
  }

  /** Adds the overload AVPs to the answer for a request that offered DOIC. */
  public void putReport(MessageWriter out, Sender sender, boolean hostRouted, long nowNanos) {
    sender.report.put(out, hostRouted, nowNanos);
  }

  public boolean isOverloaded() {
    return authentications.isLimiting() || others.isLimiting() || intake.isStanding();
  }

  public void endTurn(long nowNanos) {
    connectionLimit.endTurn(nowNanos, queueNanos());
    longestTurnNanos = Math.clamp(nowNanos - turnEndNanos, longestTurnNanos, timings.callNanos());
    turnEndNanos = nowNanos;
    long windowNanos = Math.abs(nowNanos - windowStartNanos);
    if (windowNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      wasServedLocally = servedLocally.getAsBoolean();
      // A call also waits for the end of our own turn, and its reply for the next. That is not the
      // nodes' delay.
      long detourNanos = (wasServedLocally ? 0 : timings.roundTripNanos()) + 2 * longestTurnNanos;
      longestTurnNanos = 0;
      othersSlow.endWindow();
      boolean giveWay = authentications.isLimiting() && othersSlow.isStanding();
      airTargetShare =
          Math.clamp(airTargetShare * (giveWay ? 0.8 : 1.05), LEAST_AIR_TARGET_SHARE, 1);
      authentications.endWindow(
          nowNanos, windowNanos, (long) (queueNanos() * airTargetShare) + detourNanos);
      // A ULR passes through about five queues, and AIRs must give way well before it is refused.
      others.endWindow(nowNanos, windowNanos, ownerNanos(12) + detourNanos);
      intake.endWindow();
      // Changes that are slow while this site does not serve are waiting for an owner, not for us.
      hotSubscribers.endWindow(
          authentications.isLimiting()
              || intake.isStanding()
              || (others.isLimiting() && wasServedLocally));
    }
  }

  /** Most refusals are late for other reasons: a split, a recovery, or an unknown IMSI's check. */
  private boolean showsLoad(boolean air, Answer answer) {
    return switch (answer) {
      case Answer.Refused(Refusal reason) -> air && reason == Refusal.BUSY && wasServedLocally;
      case Answer.Vectors vectors -> !vectors.waited();
      default -> true;
    };
  }

  /** Judges the wait in our own sockets, which grows when this thread is the bottleneck. */
  private boolean isFresh(boolean newWork, int priority, long waitedNanos) {
    intake.add(waitedNanos, queueNanos());
    long allowedNanos =
        intake.isStanding()
            ? queueNanos() * (newWork ? 1 : 4) * (30 - priority) / 20
            : timings.callNanos() / 2;
    return waitedNanos <= allowedNanos;
  }

  /** The wait for an owner behind some queues. A way round a broken link takes two round trips. */
  private long ownerNanos(int queues) {
    return 2 * timings.roundTripNanos() + queues * queueNanos();
  }

  private long queueNanos() {
    return limits.queueDelayMillis() * 1_000_000L;
  }

  private static void count(Sender sender, boolean air, int change) {
    if (air) {
      sender.authenticationsInFlight += change;
    } else {
      sender.othersInFlight += change;
    }
  }
}
