package io.kestrel.check;

import io.kestrel.aka.Sqn;
import io.kestrel.check.Event.Sent;
import java.util.Arrays;

/** Checks that each serving site authenticates in a split, and from its own INDs. */
final class SplitCheck {
  private static final long NEVER = Long.MAX_VALUE;

  private final double failureShare;
  private final Findings findings;
  private final long[] servingSince = new long[Slices.SITES];
  private final long[] isolatedSince = new long[Slices.SITES];
  private final long[] asked = new long[Slices.SITES];
  private final long[] failed = new long[Slices.SITES];
  private long splitSince = NEVER;

  SplitCheck(Conditions conditions, Findings findings) {
    this.failureShare = conditions.splitFailureShare();
    this.findings = findings;
    Arrays.fill(servingSince, Long.MIN_VALUE);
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

  void onNoVectors(Sent sent) {
    if (count(sent)) {
      failed[sent.site()]++;
    }
  }

  /** Judges the AIRs of the split so far. */
  void judge(long nanos) {
    for (int site = 0; site < Slices.SITES; site++) {
      if (failed[site] > failureShare * asked[site]) {
        String what = "site " + site + " failed " + failed[site] + " of " + asked[site] + " AIRs";
        findings.violated(Promise.AUTHENTICATES_IN_SPLIT, nanos, () -> what);
      }
    }
    Arrays.fill(asked, 0);
    Arrays.fill(failed, 0);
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
