package io.kestrel.state.table;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Surcharge;
import io.kestrel.raft.Overlap;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Issuers;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The partition's epoch and ceiling. A subscriber's window of SEQs starts at its offset plus epoch
 * times the window size. No lane ever passes the ceiling, and both values only rise.
 */
public final class Epochs {
  /**
   * Covers what a waived site may have committed unseen. A restore's step must cover it in turn.
   */
  private static final long WAIVER_EPOCHS = 1024;

  /** The smaller step for two reboots at once is worth this many recoveries. */
  private static final int REBOOT_RECOVERIES = 4;

  /**
   * The constants of a cluster's lanes, which never change.
   *
   * @param windowSeqs the SEQs of one epoch; at least 32
   * @param headroom how far the ceiling is above the epoch; more than 3
   */
  public record Rules(long windowSeqs, int headroom) {}

  private final Rules rules;
  private final int[] restarts = new int[SITES];
  private final Issuers[] issuers = {Issuers.UNKNOWN, Issuers.UNKNOWN, Issuers.UNKNOWN};

  /** The id of each site's last recovery. */
  private final long[] recoveries = new long[SITES];

  /** The generation under which each site was last recovering when a loss was covered. */
  private final long[] coveredGenerations = new long[SITES];

  /** And the one under which it last recovered. */
  private final long[] recoveredGenerations = new long[SITES];

  private long epoch;
  private Surcharge surcharge = Surcharge.NONE;

  /** Two disks may have lost changes with no waiver, and the surcharge has not been ended since. */
  public boolean hasUnwaivedLoss;

  /** A waived site commits nothing more, so one jump covers it however many recoveries follow. */
  public long coveredWaiver;

  public Epochs(Rules rules) {
    this.rules = rules;
  }

  public long windowSeqs() {
    return rules.windowSeqs();
  }

  public long epoch() {
    return epoch;
  }

  public long ceiling() {
    return epoch + rules.headroom();
  }

  /** Kept here so that a lane's count outlives its disk. */
  public int restarts(int site) {
    return restarts[site];
  }

  public Issuers issuers(int site) {
    return issuers[site];
  }

  /** Whether a node that has lost the replica may still be using the INDs of the site's lane. */
  public boolean sharesItsHalf(int site) {
    return issuers[site].on(restarts[site]).size() > 1;
  }

  public boolean hasRecovered(int site, long recoveryId) {
    return recoveries[site] == recoveryId;
  }

  public Surcharge surcharge() {
    return surcharge;
  }

  /** The offset for a write that names this SEQ as used. Lost history may have gone on from it. */
  public long offsetAfter(long usedSeq) {
    return offsetFor(usedSeq + surcharge.seqs() + 1);
  }

  /** The offset whose window starts at this SEQ now. Any lane's window is then at least as high. */
  public long offsetFor(long seq) {
    return seq - epoch * rules.windowSeqs();
  }

  /** A SEQ that no lane has passed. */
  public long boundFor(long offset) {
    return offset + (ceiling() + 1) * rules.windowSeqs();
  }

  public void report(Command.ReportEpoch report) {
    epoch = Math.max(epoch, report.epoch());
    if (report.restarts() >= restarts[report.site()]) {
      restarts[report.site()] = report.restarts();
      issuers[report.site()] = report.issuers();
    }
  }

  /** A copy of the site's last recovery spends no more of the cards' range. */
  public void recover(Applying entry, Command.RecoverLane lane) {
    boolean named = lane.id() != Command.RecoverLane.NO_ID;
    if (named) {
      coverLoss(entry, lane.waiver(), lane.overlap());
      recoveredGenerations[lane.site()] =
          Math.max(
              recoveredGenerations[lane.site()], lane.overlap().generations().get(lane.site()));
    } else if (wasNewBeforeFormat6(lane.waiver())) {
      coveredWaiver = lane.waiver();
      epoch += WAIVER_EPOCHS;
    }
    if (!named || !hasRecovered(lane.site(), lane.id())) {
      recoveries[lane.site()] = lane.id();
      epoch = (lane.released() ? epoch : ceiling()) + 1;
      int last = Math.max(restarts[lane.site()], lane.restarts());
      // A lane that names the issuers gets the half that it has chosen, whatever came between.
      boolean otherHalf =
          !lane.issuers().equals(Issuers.UNKNOWN) && (last - lane.restarts()) % 2 != 0;
      restarts[lane.site()] = last + (otherHalf ? 2 : 1);
      issuers[lane.site()] = lane.issuers();
    }
  }

  /** Passes what a waived site may have issued, also to subscribers that were lost with it. */
  public void coverWaiver(long waiver) {
    if (isNew(waiver)) {
      coveredWaiver = waiver;
      passLostHistory();
    }
  }

  /** The same for a loss that a returning site has shown, however often it does. */
  public void coverShownLoss() {
    if (!hasUnwaivedLoss) {
      hasUnwaivedLoss = true;
      passLostHistory();
    }
  }

  /**
   * Passes what a site may have issued by entries of its last moments that no other has applied.
   */
  public void coverLastMoments() {
    pass(REBOOT_RECOVERIES * (rules.headroom() + 1L));
  }

  /** Two lost disks count as a waiver. Recoveries that overlap jump once between them. */
  private void coverLoss(Applying entry, long waiver, Overlap overlap) {
    int[] sites =
        IntStream.range(0, SITES).filter(s -> overlap.generations().get(s) != 0).toArray();
    if (isNew(waiver)) {
      coverWaiver(waiver);
    } else if (!overlap.mayHaveLost()) {
      // Two reboots look like two old images. The first of their recoveries to end takes the step.
      if (entry.since(Level.V8)
          && sites.length > 1
          && Arrays.stream(sites)
              .allMatch(s -> recoveredGenerations[s] < overlap.generations().get(s))) {
        coverLastMoments();
      }
      return;
    } else if (isFounded()
        && Arrays.stream(sites).noneMatch(s -> isCovered(s, overlap.generations().get(s)))) {
      passLostHistory();
      hasUnwaivedLoss |= entry.since(Level.V8);
    }
    Arrays.stream(sites).forEach(s -> coveredGenerations[s] = overlap.generations().get(s));
  }

  /** A recovery that has yet to end takes a new generation at each restart. */
  private boolean isCovered(int site, long generation) {
    return coveredGenerations[site] == generation
        || coveredGenerations[site] > recoveredGenerations[site];
  }

  /** At a founding all disks are empty, and nothing is lost. */
  private boolean isFounded() {
    return Arrays.stream(restarts).allMatch(count -> count > 0);
  }

  private void passLostHistory() {
    pass(WAIVER_EPOCHS);
  }

  private void pass(long epochs) {
    epoch += epochs;
    surcharge = surcharge.plus(epochs * rules.windowSeqs());
  }

  /** Whether the total surcharge has risen from this one by as much as for lost history. */
  public boolean hasJumpedFrom(long totalSeqs) {
    return surcharge.totalSeqs() - totalSeqs >= WAIVER_EPOCHS * rules.windowSeqs();
  }

  /** From level 8 on, the subscribers rise with the total, as for a waiver, so no net SEQ falls. */
  public void raiseSurcharge(Applying entry, Surcharge least, boolean liftsStored) {
    Surcharge raised = surcharge.max(least);
    if (liftsStored) {
      long seqs =
          entry.since(Level.V8)
              ? raised.totalSeqs() - surcharge.totalSeqs()
              : raised.seqs() - surcharge.seqs();
      epoch += Math.ceilDiv(seqs, rules.windowSeqs());
    }
    surcharge = raised;
  }

  public void endSurcharge() {
    surcharge = surcharge.ended();
    hasUnwaivedLoss = false;
  }

  /** What format 6 added. */
  public void saveRecoveries(Encoder out) {
    out.put(surcharge);
    Arrays.stream(recoveries).forEach(out::putLong);
    Arrays.stream(coveredGenerations).forEach(out::putLong);
    Arrays.stream(recoveredGenerations).forEach(out::putLong);
  }

  public void loadRecoveries(Decoder in) {
    surcharge = Surcharge.decode(in);
    Arrays.setAll(recoveries, _ -> in.getLong());
    Arrays.setAll(coveredGenerations, _ -> in.getLong());
    Arrays.setAll(recoveredGenerations, _ -> in.getLong());
  }

  public void saveIssuers(Encoder out, Level level) {
    Arrays.stream(issuers).forEach(site -> site.encode(out, level));
  }

  public void loadIssuers(Decoder in, Level level) {
    Arrays.setAll(issuers, _ -> Issuers.decode(in, level));
  }

  public void save(Encoder out) {
    out.putLong(epoch);
    Arrays.stream(restarts).forEach(out::putInt);
  }

  public void load(Decoder in) {
    epoch = in.getLong();
    Arrays.setAll(restarts, _ -> in.getInt());
  }

  /** Whether no jump has covered this waiver yet. */
  public boolean isNew(long waiver) {
    return waiver > Math.max(coveredWaiver, Command.RecoverLane.NO_WAIVER);
  }

  /** Those entries name only a waiver in force, so their names do not rise. */
  private boolean wasNewBeforeFormat6(long waiver) {
    return waiver == Command.RecoverLane.SOME_WAIVER
        || (waiver != Command.RecoverLane.NO_WAIVER && waiver != coveredWaiver);
  }
}
