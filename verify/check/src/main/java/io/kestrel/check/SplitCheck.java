package io.kestrel.check;

import io.kestrel.aka.Sqn;
import io.kestrel.check.Event.Sent;
import java.util.Arrays;

/** Checks that each serving site authenticates in a split, and from its own INDs. */
final class SplitCheck {
  private static final long NEVER = Long.MAX_VALUE;

  /** An AIR needs no other site, so one that takes this long shows a queue at its own. */
  private static final long QUEUED_NANOS = 200_000_000;

  /** Of the last eight. One slow answer may only have failed over. */
  private static final int QUEUED_ANSWERS = 5;

  private static final int TOO_BUSY = 3004;

  private static final long OVERLOAD_LASTS_NANOS = 1_000_000_000;

  /** A site that sheds more of a split's AIRs than this does not authenticate, for any reason. */
  private static final double SHED_SHARE = 0.5;

  private final double failureShare;
  private final boolean mayQueue;
  private final Findings findings;
  private final long[] servingSince = new long[Slices.SITES];
  private final long[] isolatedSince = new long[Slices.SITES];
  private final long[] asked = new long[Slices.SITES];
  private final long[] failed = new long[Slices.SITES];
  private final long[] shed = new long[Slices.SITES];
  private final long[] overloadedUntil = new long[Slices.SITES];

  /** A bit for each of a site's latest answers, set if it was slow. */
  private final int[] queued = new int[Slices.SITES];

  private long splitSince = NEVER;

  SplitCheck(Conditions conditions, Findings findings) {
    this.failureShare = conditions.splitFailureShare();
    this.mayQueue = conditions.mayQueue();
    this.findings = findings;
    Arrays.fill(servingSince, Long.MIN_VALUE);
    Arrays.fill(overloadedUntil, Long.MIN_VALUE);
    Arrays.fill(isolatedSince, NEVER);
  }

  void onMarked(Event.Marked mark) {
    switch (mark.fault()) {
      case SPLIT -> splitSince = Math.min(splitSince, mark.nanos());
      case ISOLATED -> {
        splitSince = Math.min(splitSince, mark.nanos());
        isolatedSince[mark.site()] = mark.nanos();
      }
      case HEALED -> {
        judge(mark.nanos());
        splitSince = NEVER;
        Arrays.fill(isolatedSince, NEVER);
      }
      case NODE_STOPPED, DISK_LOST, DISTURBED -> servingSince[mark.site()] = NEVER;
      case SERVING -> servingSince[mark.site()] = Math.min(servingSince[mark.site()], mark.nanos());
    }
  }

  void onVectors(Sent sent, Event.Vectors answer) {
    count(sent);
    if (mayQueue && sent.procedure() == Procedure.AUTHENTICATE) {
      boolean slow = answer.nanos() - sent.nanos() > QUEUED_NANOS;
      queued[sent.site()] = (queued[sent.site()] << 1 | (slow ? 1 : 0)) & 0xff;
      if (slow && Integer.bitCount(queued[sent.site()]) >= QUEUED_ANSWERS) {
        overloadedUntil[sent.site()] = answer.nanos() + OVERLOAD_LASTS_NANOS;
      }
    }
    if (sent.nanos() <= isolatedSince[sent.site()]) {
      return;
    }
    for (long sqn : answer.sqns()) {
      int ind = Sqn.ind(sqn);
      if (sqn != Sims.FORGED && !Slices.isSpare(ind) && Slices.site(ind) != sent.site()) {
        findings.violated(
            Promise.UNIQUE_SQN,
            answer.nanos(),
            sent.subject(),
            () -> "site " + sent.site() + ", while cut off, issued IND " + ind);
      }
    }
  }

  void onNoVectors(Sent sent, Event.Ended ended) {
    if (count(sent)) {
      boolean overload = ended.value() == TOO_BUSY && sent.nanos() < overloadedUntil[sent.site()];
      (overload ? shed : failed)[sent.site()]++;
    }
  }

  /** Judges the AIRs of the split so far. */
  void judge(long nanos) {
    for (int site = 0; site < Slices.SITES; site++) {
      long lost = failed[site] + shed[site];
      if (failed[site] > failureShare * asked[site]
          || lost > Math.max(failureShare, SHED_SHARE) * asked[site]) {
        String what = "site " + site + " failed " + lost + " of " + asked[site] + " AIRs";
        findings.violated(Promise.AUTHENTICATES_IN_SPLIT, nanos, () -> what);
      }
    }
    Arrays.fill(asked, 0);
    Arrays.fill(failed, 0);
    Arrays.fill(shed, 0);
  }

  /** A resynchronisation does not count, since it may need the other sites. */
  private boolean count(Sent sent) {
    if (sent.procedure() != Procedure.AUTHENTICATE
        || sent.nanos() < Math.max(splitSince, servingSince[sent.site()])) {
      return false;
    }
    findings.checked(Promise.AUTHENTICATES_IN_SPLIT);
    asked[sent.site()]++;
    return true;
  }
}
