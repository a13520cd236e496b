package io.kestrel.backup;

import io.kestrel.protocol.Surcharge;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How far a restore raises every SEQ, so as to pass all that were issued since the backup.
 *
 * <p>It assumes that, restores aside, no subscriber's SEQ rose by more than {@link #STEP} plus
 * {@link #SEQS_PER_SECOND} for each second that has passed. Each restore started at most its own
 * jump above what had been issued when its backup was taken. But one into a cluster that had served
 * also lifted every card from where it was, by the rise of the total surcharge.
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

  /**
   * A line of the ledger: a restore that was begun. With a jump of 0, a backup's first line says
   * when it began, and any later one that a restore of it has ended.
   *
   * @param surcharge what the restore leaves; none for a backup, and in lines of earlier releases
   * @param cluster the id of the master key; empty in lines of releases up to 0.2.0
   */
  public record Restore(
      Instant time, String backupId, long jump, Surcharge surcharge, String cluster) {
    public Restore(Instant time, String backupId, long jump, Surcharge surcharge) {
      this(time, backupId, jump, surcharge, "");
    }

    public Restore(Instant time, String backupId, long jump) {
      this(time, backupId, jump, Surcharge.NONE);
    }

    /** Each restore leaves a higher total than all before it, and only its heirs have that. */
    private boolean isMissingFrom(Surcharge ofBackup) {
      return surcharge.totalSeqs() > ofBackup.totalSeqs();
    }

    /** Whether a later backup is of a cluster that does not descend from it. */
    public boolean mayBeGivenUp(Instant taken, Surcharge ofBackup) {
      return time.isBefore(taken) && isMissingFrom(ofBackup);
    }

    /** Only then does its lift count, since no SEQ falls in the target. */
    private boolean isElsewhereThan(String target) {
      return !cluster.isEmpty() && !cluster.equals(target);
    }

    private List<Restore> ofItsCluster(List<Restore> lines) {
      return lines.stream().filter(line -> line.cluster.equals(cluster)).toList();
    }

    /** How far it has lifted the cards that its cluster had, by the lines above it. */
    private long lift(List<Restore> above, Surcharge ofBackup) {
      return ofItsCluster(above).stream()
          .mapToLong(line -> surcharge.totalSeqs() - line.surcharge.max(ofBackup).totalSeqs())
          .min()
          .orElse(0);
    }

    /** An earlier release's restore has no total, but its heirs keep rows above its jump. */
    private boolean leftNoRowAsLowAs(long seq) {
      return surcharge.totalSeqs() == 0 && seq < jump;
    }

    /**
     * A row that only the other backup has may have been written again after this restore, with all
     * of its surcharge. It need not have had any before: a surcharge can be ended, an overwrite
     * leaves other rows alone, and a waiver raises only some partitions.
     */
    private long leadOver(String otherId, Surcharge ofOther) {
      return Math.max(
          surcharge.seqs() - (backupId.equals(otherId) ? ofOther.seqs() : 0),
          surcharge.totalSeqs() - ofOther.totalSeqs());
    }
  }

  private RestoreRule() {}

  /**
   * The jump above an archive's total surcharge. It passes what may have been issued since its end,
   * and since each restore that it has only a note of.
   *
   * @param surcharge the archive's
   * @param ledger the restores that the ledger of single files lists
   * @param announced what the archive's cluster was about to raise the surcharge to
   * @param target the id of the master key of the cluster that is restored into
   */
  public static long jump(
      Choice archive,
      Surcharge surcharge,
      Instant now,
      List<Restore> ledger,
      List<Surcharge> announced,
      String target) {
    requireClock(now, archive.end());
    long liftedTo =
        Stream.concat(
                announced.stream(),
                archive.inPlace().stream()
                    .filter(note -> note.isElsewhereThan(target))
                    .map(Restore::surcharge))
            .reduce(surcharge, Surcharge::max)
            .totalSeqs();
    long reached = liftedTo - surcharge.totalSeqs() + growth(archive.end(), now);
    for (Restore note : archive.restores()) {
      long lead = Math.max(0, note.surcharge.totalSeqs() - surcharge.totalSeqs());
      Restore first =
          note.isElsewhereThan(target) ? note.ofItsCluster(archive.restores()).getFirst() : note;
      reached = Math.max(reached, lead + growth(first.time, now));
    }
    for (Restore line : ledger) {
      Instant latest = line.isMissingFrom(surcharge) ? line.time.plus(CLOCK_SLACK) : line.time;
      if (latest.isAfter(archive.began()) && !archive.restores().contains(line)) {
        // Its file may be later than the archive's end, and so have higher rows.
        long lead = Math.max(line.jump, line.surcharge.totalSeqs() - surcharge.totalSeqs());
        reached =
            Math.max(reached, lead + Math.max(growth(line.time, now), growth(archive.end(), now)));
      }
    }
    return reached + STEP;
  }

  /** For a backup whose rows say nothing of its descent. */
  static long jump(
      String backupId, Instant taken, Surcharge surcharge, Instant now, List<Restore> ledger) {
    return jump(backupId, taken, surcharge, Long.MAX_VALUE, now, ledger, "");
  }

  /**
   * The jump for a restore now.
   *
   * @param surcharge the backup's
   * @param highestSeq of any of the backup's rows, deleted ones too
   * @param ledger the lines for this cluster's backups, oldest first
   * @param target the id of the master key of the cluster that is restored into
   */
  public static long jump(
      String backupId,
      Instant taken,
      Surcharge surcharge,
      long highestSeq,
      Instant now,
      List<Restore> ledger,
      String target) {
    requireClock(now, taken);
    // How far SEQs may have been above this backup's: by now, and in each backup.
    long reached = 0;
    Map<String, Long> inBackup = new HashMap<>(Map.of(backupId, 0L));
    Instant since = taken;
    int held = linesHeldBy(backupId, surcharge, ledger);
    for (int at = 0; at < ledger.size(); at++) {
      Restore line = ledger.get(at);
      long byThen = reached + growth(since, line.time());
      if (at < held) {
        inBackup.put(line.backupId(), 0L);
      } else if (line.jump() == 0) {
        inBackup.putIfAbsent(line.backupId(), byThen);
      } else if (reached > 0
          || line.backupId().equals(backupId)
          || line.isMissingFrom(surcharge)
          || line.leftNoRowAsLowAs(highestSeq)
          || isOfAClusterFromBefore(backupId, at, ledger)
          || line.time().plus(CLOCK_SLACK).isAfter(taken)) {
        reached = Math.max(byThen, inBackup.getOrDefault(line.backupId(), byThen) + line.jump());
        reached = Math.max(reached, line.leadOver(backupId, surcharge));
        if (line.isElsewhereThan(target)) {
          reached = Math.max(reached, byThen + line.lift(ledger.subList(0, at), surcharge));
        }
        since = line.time();
      }
    }
    return reached + STEP + growth(since, now);
  }

  /**
   * Whether the backup's master key was in use before this restore, which went into another
   * cluster. An earlier release's restore has no total to tell that by.
   */
  private static boolean isOfAClusterFromBefore(String backupId, int at, List<Restore> ledger) {
    String into = ledger.get(at).cluster();
    return ledger.stream()
        .filter(line -> line.backupId().equals(backupId))
        .limit(1)
        .filter(line -> line.jump() == 0)
        .map(Restore::cluster)
        .filter(of -> !of.isEmpty() && !into.isEmpty() && !of.equals(into))
        .anyMatch(of -> ledger.subList(0, at).stream().map(Restore::cluster).anyMatch(of::equals));
  }

  /** The lines up to the last restore that the backup descends from, and that had ended by then. */
  private static int linesHeldBy(String backupId, Surcharge surcharge, List<Restore> ledger) {
    List<String> ids = ledger.stream().map(Restore::backupId).toList();
    int own = ids.indexOf(backupId);
    if (own < 0 || ledger.get(own).jump() != 0) {
      return 0;
    }
    for (int at = own - 1; at >= 0; at--) {
      Restore line = ledger.get(at);
      boolean isEnd = line.jump() == 0 && ids.indexOf(line.backupId()) < at;
      if (isEnd && !line.isMissingFrom(surcharge) && line.time().isBefore(ledger.get(own).time())) {
        return at + 1;
      }
    }
    return 0;
  }

  private static void requireClock(Instant now, Instant taken) {
    if (now.plus(CLOCK_SLACK).isBefore(taken)) {
      throw new IllegalStateException(
          "this machine's clock says %s, before the backup was taken at %s: set the clock"
              .formatted(now, taken));
    }
  }

  private static long growth(Instant from, Instant to) {
    return SEQS_PER_SECOND * Math.max(0, Duration.between(from, to).toSeconds());
  }
}
