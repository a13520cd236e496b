package io.kestrel.backup;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * How far a restore raises every SEQ, so as to pass all that were issued since the backup.
 *
 * <p>It assumes that, restores aside, no subscriber's SEQ rose by more than {@link #STEP} plus
 * {@link #SEQS_PER_SECOND} for each second that has passed. A restore of another backup started at
 * most its own jump above what had been issued by then, and one of this backup started above all.
 */
public final class RestoreRule {
  /**
   * 2,048 epochs of 2^14, for what can come at any speed: a waiver (1,041), the lead of one
   * resynchronisation (512), and 29 reboots (17 each).
   */
  public static final long STEP = 1L << 25;

  /** An epoch every 256 seconds: twenty reboots a day, for ever. */
  public static final long SEQS_PER_SECOND = 64;

  /** Clocks of different machines may differ by this much. */
  private static final Duration CLOCK_SLACK = Duration.ofHours(1);

  /** A restore that was begun, whether or not it ended. */
  public record Restore(Instant time, String backupId, long jump) {}

  private RestoreRule() {}

  /**
   * The jump for a restore now.
   *
   * @param earlier every earlier restore of this cluster's backups, oldest first
   */
  public static long jump(String backupId, Instant taken, Instant now, List<Restore> earlier) {
    if (now.plus(CLOCK_SLACK).isBefore(taken)) {
      throw new IllegalStateException(
          "this machine's clock says "
              + now
              + ", before the backup was taken at "
              + taken
              + ": set the clock");
    }
    long reached = 0;
    Instant since = taken;
    for (Restore restore : earlier) {
      if (restore.backupId().equals(backupId)) {
        reached = restore.jump();
        since = restore.time();
      } else if (reached > 0 || restore.time().plus(CLOCK_SLACK).isAfter(taken)) {
        reached += restore.jump();
      }
    }
    return reached + STEP + SEQS_PER_SECOND * Math.max(0, Duration.between(since, now).toSeconds());
  }
}
