package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.node.link.KeyCheck;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Says whether an AIR may be answered from this copy's keys. A change of keys is acknowledged only
 * once every site has applied it, or a lease later if one is suspended. So a copy that was current
 * less than a lease ago has every acknowledged one.
 */
public final class KeyWatch {
  /** What to do with an AIR. */
  enum Verdict {
    SERVE,
    /** Serve it, unless a {@link KeyWatch#check} objects. */
    CHECK,
    WAIT,
    GO_ELSEWHERE
  }

  private final Context context;
  private final PartitionLog log;
  private final Downtime downtime;
  private final LongFunction<@Nullable KeyCheck> checks;
  private final long leaseNanos;
  private boolean ticked;
  private long tickNanos;

  // After a start, a pause or a cut, it has yet to hear what it missed.
  private long runningSinceNanos;
  private long inTouchSinceNanos;

  /** In listening time. */
  private long aloneSinceNanos;

  private boolean inTouch;
  private boolean betterSiteServes;
  private long shownIndex;
  private long shownNanos;

  public KeyWatch(
      Context context,
      PartitionLog log,
      Downtime downtime,
      LongFunction<@Nullable KeyCheck> checks) {
    this.context = context;
    this.log = log;
    this.downtime = downtime;
    this.checks = checks;
    leaseNanos = context.timings.keyLeaseNanos();
  }

  /**
   * Keeps the lease.
   *
   * @param nowInTouch whether another site is heard
   * @param knowsBetterSite whether another site is heard, authenticates, and surely has later keys,
   *     or our own has had them
   */
  public void tick(boolean nowInTouch, boolean knowsBetterSite) {
    if (!context.dials.haveBegun()) {
      return;
    }
    if (wasPaused()) {
      runningSinceNanos = context.nowNanos();
    }
    if (!ticked) {
      downtime.onStart();
    } else if (context.nanosSince(tickNanos) > context.timings.callNanos()) {
      downtime.onLongPause();
    }
    boolean current = log.stalenessNanos() < leaseNanos;
    downtime.tick(current, nowInTouch);
    if (!inTouch) {
      inTouchSinceNanos = context.nowNanos();
    }
    if (nowInTouch || !ticked || downtime.awaitsLinks()) {
      aloneSinceNanos = context.listenedNanos();
    }
    downtime.noteRunning(
        !current && (knowsBetterSite || log.isBetterElsewhere()),
        !current && context.listenedNanos() - aloneSinceNanos >= leaseNanos,
        log.isSuspended());
    long keysIndex = log.state().keysIndex();
    if (!ticked || (keysIndex != shownIndex && context.nanosSince(shownNanos) >= leaseNanos / 3)) {
      shownIndex = keysIndex;
      shownNanos = context.nowNanos();
    }
    ticked = true;
    tickNanos = context.nowNanos();
    inTouch = nowInTouch;
    betterSiteServes = knowsBetterSite;
    log.keepCurrent(leaseNanos / 3);
  }

  /**
   * The last change of keys to announce. It moves seldom, which bounds the messages of a bulk
   * change, but well within the lease that such a change waits for a site that lacks it.
   */
  public long shownIndex() {
    return shownIndex;
  }

  boolean hasLease() {
    return log.stalenessNanos() < leaseNanos;
  }

  /** A site that has asked in vain must still authenticate, unless it knows of a better one. */
  Verdict verdict(boolean mayWait) {
    if (hasLease()) {
      return Verdict.SERVE;
    }
    if (log.isBetterElsewhere()) {
      return Verdict.GO_ELSEWHERE;
    }
    if (mayWait && isAsking()) {
      return Verdict.WAIT;
    }
    return betterSiteServes || mayYetGetLinks() ? Verdict.GO_ELSEWHERE : Verdict.CHECK;
  }

  /** Whether a pause since then has taken the time in which this copy had yet to ask. */
  boolean resumedAfter(long nanos) {
    return runningSinceNanos - nanos > 0
        && context.listenedNanos() - aloneSinceNanos < leaseNanos
        && mayLackAcknowledgedKeys();
  }

  /** Asks about one subscriber, or returns null if no site in reach has later keys. */
  @Nullable KeyCheck check(long imsi) {
    return checks.apply(imsi);
  }

  /** A link that falls silent again ends the wait, or an AIR could spend all its time on flaps. */
  private boolean isAsking() {
    return wasPaused()
        || mayYetGetLinks()
        || context.nanosSince(runningSinceNanos) < leaseNanos
        || (inTouch && context.nanosSince(inTouchSinceNanos) < leaseNanos);
  }

  private boolean mayYetGetLinks() {
    return (!ticked || downtime.awaitsLinks()) && mayLackAcknowledgedKeys();
  }

  private boolean mayLackAcknowledgedKeys() {
    return log.isSuspended() || !downtime.isStillAwaited(log.stalenessNanos());
  }

  private boolean wasPaused() {
    return !ticked || context.nanosSince(tickNanos) > context.timings.suspectNanos();
  }
}
