package io.kestrel.node.state;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.Arrays;

/**
 * The partition's epoch and ceiling. A subscriber's window of SEQs starts at its offset plus epoch
 * times the window size. No lane ever passes the ceiling, and both values only rise.
 */
public final class Epochs {
  /**
   * Covers what a waived site may have committed unseen. A restore's step must cover it in turn.
   */
  private static final long WAIVER_EPOCHS = 1024;

  /**
   * The constants of a cluster's lanes, which never change.
   *
   * @param windowSeqs the SEQs of one epoch; at least 32
   * @param headroom how far the ceiling is above the epoch; more than 3
   */
  public record Rules(long windowSeqs, int headroom) {}

  private final Rules rules;
  private final int[] restarts = new int[SITES];
  private long epoch;

  /** A waived site commits nothing more, so one jump covers it however many recoveries follow. */
  long coveredWaiver;

  Epochs(Rules rules) {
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

  /** The offset whose window starts at this SEQ now. Any lane's window is then at least as high. */
  long offsetFor(long seq) {
    return seq - epoch * rules.windowSeqs();
  }

  /** A SEQ that no lane has passed. */
  long boundFor(long offset) {
    return offset + (ceiling() + 1) * rules.windowSeqs();
  }

  void report(Command.ReportEpoch report) {
    epoch = Math.max(epoch, report.epoch());
    restarts[report.site()] = Math.max(restarts[report.site()], report.restarts());
  }

  void recover(Command.RecoverLane lane) {
    boolean newWaiver =
        lane.waiver() == Command.RecoverLane.SOME_WAIVER
            || (lane.waiver() != Command.RecoverLane.NO_WAIVER && lane.waiver() != coveredWaiver);
    coveredWaiver = newWaiver ? lane.waiver() : coveredWaiver;
    epoch = ceiling() + 1 + (newWaiver ? WAIVER_EPOCHS : 0);
    restarts[lane.site()] = Math.max(restarts[lane.site()], lane.restarts()) + 1;
  }

  void save(Encoder out) {
    out.putLong(epoch);
    Arrays.stream(restarts).forEach(out::putInt);
  }

  void load(Decoder in) {
    epoch = in.getLong();
    Arrays.setAll(restarts, _ -> in.getInt());
  }
}
