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

  /**
   * After a pause that may have closed its links, it waits for new ones until this listening time.
   */
  private long relinkedNanos;

  /** What was queued during a pause arrives after it. After a start, every link is new. */
  private boolean mayHearOldLinks;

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
   * @param knowsBetterSite whether another site is heard, authenticates, and surely has later keys
   */
  public void tick(boolean nowInTouch, boolean knowsBetterSite) {
    if (wasPaused()) {
      runningSinceNanos = context.nowNanos();
    }
    if (ticked && context.nanosSince(tickNanos) > context.timings.callNanos()) {
      relinkedNanos = context.listenedNanos() + context.timings.relinkNanos();
    } else if (log.stalenessNanos() < leaseNanos) {
      relinkedNanos = 0;
    }
    if (!ticked || context.nanosSince(tickNanos) > context.timings.callNanos()) {
      downtime.onReturn();
      mayHearOldLinks = ticked;
    }
    if (!inTouch) {
      inTouchSinceNanos = context.nowNanos();
    }
    downtime.tick(
        (nowInTouch && !mayHearOldLinks)
            || log.stalenessNanos() <= context.nanosSince(runningSinceNanos)
            || Math.min(
                    context.nanosSince(inTouchSinceNanos), context.nanosSince(runningSinceNanos))
                >= leaseNanos);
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

  /** See {@link Downtime}. */
  public boolean awaitsNews() {
    return downtime.awaitsNews();
  }

  /** A site that has asked in vain must still authenticate, unless it knows of a better one. */
  Verdict verdict(boolean mayWait) {
    if (log.stalenessNanos() < leaseNanos) {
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

  /** Whether a pause since then has taken the time in which this copy had to ask. */
  boolean resumedAfter(long nanos) {
    return runningSinceNanos - nanos > 0 && mayLackAcknowledgedKeys();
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
    return (context.listenedNanos() < relinkedNanos && mayLackAcknowledgedKeys())
        || downtime.awaitsNews();
  }

  private boolean mayLackAcknowledgedKeys() {
    return log.isSuspended() || !downtime.isStillAwaited(log.stalenessNanos());
  }

  private boolean wasPaused() {
    return !ticked || context.nanosSince(tickNanos) > context.timings.suspectNanos();
  }
}
