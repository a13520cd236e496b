package io.kestrel.operator.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.backup.Baselines;
import io.kestrel.backup.Ledger;
import io.kestrel.backup.RestoreRule;
import io.kestrel.backup.Span;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A model of a cluster's SEQs, whose follower writes real files and whose restores read them. */
class RestoredSeqsTest extends WrittenFolder {
  private static final Topology TOPOLOGY = new Topology(2, List.of());
  private static final long WAIVER = 1 << 24;
  private static final long REBOOT = 17 << 14;

  /** What a card may do unseen, all in all: far less than a waiver passes. */
  private static final int MOST_UNSEEN = 100_000;

  /** By IMSI. */
  private final Map<Long, Long> bounds = new HashMap<>();

  private final Map<Long, Long> issued = new HashMap<>();
  private final Map<Long, Long> ownSeqs = new HashMap<>();
  private final Set<Long> unsaved = new HashSet<>();
  private final Surcharge[] surcharges = {Surcharge.NONE, Surcharge.NONE};
  private String cluster = FIRST;
  private int second;
  private long highestTotal;
  private boolean hasFormat4;

  /** Null once the cluster has another history. */
  private Span span;

  static IntStream seeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noRestoreLowersASeqOrRaisesItByMoreThanItSays(int seed) throws IOException {
    var random = new Random(seed);
    for (long imsi = 1; imsi <= 6; imsi++) {
      write(imsi, imsi % 2 * 100_000_000);
    }
    ownSeqs.putAll(bounds);
    follow();
    for (int step = 0; step < 16; step++) {
      long imsi = random.nextInt(1, 7);
      switch (random.nextInt(9)) {
        case 0 -> {
          // The cluster holds such a card until the follower has it.
          bounds.computeIfPresent(imsi, (_, seq) -> seq + 5 * RestoreRule.STEP);
          ownSeqs.merge(imsi, 5 * RestoreRule.STEP, Long::sum);
          unsaved.add(imsi);
          follow();
        }
        case 1 -> {
          follow();
          issued.put(imsi, bounds.getOrDefault(imsi, issued.getOrDefault(imsi, 0L)) + 1);
          waive(TOPOLOGY.partitionOf(imsi), imsi);
          if (random.nextBoolean()) {
            follow();
            restoreOnly(imsi);
          }
        }
        case 2 -> takeFullBackup();
        case 3 -> restoreOnly(imsi);
        case 4, 5 -> restore(random.nextInt(4) == 0 ? imsi : Long.MAX_VALUE);
        case 6 -> {
          cluster = "%08x".formatted(100 + step);
          bounds.clear();
          Arrays.fill(surcharges, Surcharge.NONE);
          span = null;
          restore(Long.MAX_VALUE);
        }
        case 7 -> Arrays.setAll(surcharges, at -> surcharges[at].ended());
        default ->
            bounds.computeIfPresent(imsi, (_, seq) -> seq + random.nextInt(MOST_UNSEEN / 16));
      }
      unsaved.add(imsi);
      bounds.forEach(
          (card, seq) -> assertThat(seq).isGreaterThanOrEqualTo(issued.getOrDefault(card, 0L)));
      issued.putAll(bounds);
      if (random.nextBoolean()) {
        follow();
      }
    }
  }

  @Test
  void eachRestoreBesideAFollowerCostsOneStepAndOnlyCostsNone() throws IOException {
    assertEachRestoreCostsOneStep();
  }

  private void assertEachRestoreCostsOneStep() throws IOException {
    write(1, 0);
    follow();
    for (int restores = 1; restores <= 4; restores++) {
      restore(Long.MAX_VALUE);
      follow();
      restoreOnly(1);
      assertThat(bounds.get(1L) / RestoreRule.STEP).isEqualTo(restores);
    }
  }

  @Test
  void soItDoesFromAFolderOfFormat4() throws IOException {
    hasFormat4 = true;
    assertEachRestoreCostsOneStep();
  }

  @Test
  void inFormat4ItRisesByAnyWaiverThatItsPartitionMayNotHaveHad() throws IOException {
    Surcharge restored = Surcharge.NONE.plus(RestoreRule.STEP);
    statedSurcharge = restored.plus(WAIVER);
    piece(full(FIRST, 0, row(1, 7, false)), 1, true, 0);
    assertThat(read(null).doubtfulSeqs(List.of(new RestoreRule.Restore(NOON, "id", 1, restored))))
        .isEqualTo(WAIVER);
    assertThat(
            read(null)
                .doubtfulSeqs(List.of(new RestoreRule.Restore(NOON, "id", 1, statedSurcharge))))
        .isZero();

    markContinued(archive.spans().getFirst());
    baselines = Baselines.ofSurcharges(List.of(restored, statedSurcharge));
    piece(full(FIRST, 2, row(1, 7, false)), 3, true, 0);
    assertThat(read(null).doubtfulSeqs(List.of())).isZero();
  }

  @Test
  void aRestoreThatMayHaveBeenGivenUpMakesNoHugeJumpUnasked() throws IOException {
    int day = 86_400;
    Path file = full(FIRST, day, row(1, 7, false)).backup();
    var givenUp =
        new RestoreRule.Restore(
            NOON, "id", RestoreRule.STEP, Surcharge.NONE.plus(RestoreRule.STEP));
    var plan = new RestorePlan(BackupFile.of(file, keyFiles), List.of(givenUp), "", List.of());
    assertThat(plan.doubtAbout(plan.at(NOON.plusSeconds(2L * day), 0))).isEmpty();
    assertThat(plan.doubtAbout(plan.at(NOON.plusSeconds(40L * day), 0))).isPresent();
  }

  @Test
  void aSubscriberThatAWaiverLostRisesByThatWaiver() throws IOException {
    write(1, 100_000_000);
    waive(1 - TOPOLOGY.partitionOf(1), 0);
    follow();
    waive(TOPOLOGY.partitionOf(1), 1);
    follow();

    restoreOnly(1);

    assertThat(bounds).containsEntry(1L, 100_000_000 + WAIVER);
  }

  @Test
  void anExportRisesWithItsOwnPartitionAndKeepsTheMark() throws IOException {
    baselines = new Baselines(List.of(new Baselines.Baseline(Surcharge.NONE, REBOOT)));
    span = full(FIRST, 0, row(1, 7, false));
    baselines = new Baselines(List.of(new Baselines.Baseline(Surcharge.NONE, 2 * REBOOT)));
    piece(span, 1, true, 3 * REBOOT);

    assertThat(
            BackupFile.of(folder, keyFiles)
                .<Long>read("Export", all -> all.toList().getFirst().subscriber().seq()))
        .isEqualTo(7 + 4 * Baselines.MARK_SEQS);
    assertThat(rows(null)).containsExactly("1 at " + (7 + 3 * REBOOT));
  }

  private void write(long imsi, long seq) {
    bounds.merge(imsi, seq + surcharges[TOPOLOGY.partitionOf(imsi)].seqs(), Math::max);
    unsaved.add(imsi);
  }

  private void waive(int partition, long lostImsi) {
    bounds.remove(lostImsi);
    bounds.replaceAll((imsi, seq) -> TOPOLOGY.partitionOf(imsi) == partition ? seq + WAIVER : seq);
    surcharges[partition] = surcharges[partition].plus(WAIVER);
    highestTotal = present().highest().totalSeqs();
    span = null;
  }

  private void follow() throws IOException {
    if (span == null) {
      takeFullBackup();
    }
    baselines = hasFormat4 ? null : present();
    piece(span, ++second, true, 0, rowsOf(unsaved));
    unsaved.clear();
  }

  private void takeFullBackup() throws IOException {
    if (span != null) {
      follow();
      markContinued(span);
    }
    baselines = hasFormat4 ? null : present();
    span = full(cluster, ++second, rowsOf(bounds.keySet()));
    follow();
  }

  /** It is killed after the row of that IMSI. */
  private void restore(long lastImsi) throws IOException {
    BackupFile backup = read(null);
    long jump =
        Math.max(jump(++second), present().highest().totalSeqs() - backup.surcharge().totalSeqs());
    var restore =
        new RestoreRule.Restore(
            NOON.plusSeconds(second), backup.id(), jump, backup.surcharge().plus(jump));
    assertThat(restore.surcharge().totalSeqs() - highestTotal)
        .as("a card's step")
        .isLessThan(RestoreRule.STEP + MOST_UNSEEN);
    highestTotal = restore.surcharge().totalSeqs();
    Ledger note = archive.newNote(cluster, restore.time());
    note.append(restore, cluster);
    Arrays.setAll(surcharges, at -> surcharges[at].max(restore.surcharge()));
    load(backup, imsi -> imsi <= lastImsi);
    if (lastImsi == Long.MAX_VALUE) {
      note.appendEnd(restore, cluster);
    }
  }

  private void restoreOnly(long listed) throws IOException {
    load(read(null), imsi -> imsi == listed);
  }

  private void load(BackupFile backup, LongPredicate wanted) throws IOException {
    backup.forEach(
        "Restore",
        entry -> {
          long imsi = entry.subscriber().imsi();
          if (wanted.test(imsi)) {
            write(imsi, backup.seqToWrite(entry.subscriber(), present()));
            assertThat(bounds.get(imsi) - present().totalSeqs(imsi))
                .as("what no printed jump and no waiver explains")
                .isLessThanOrEqualTo(ownSeqs.getOrDefault(imsi, 100_000_000L) + MOST_UNSEEN);
          }
        });
  }

  private Baselines present() {
    return Baselines.ofSurcharges(List.of(surcharges));
  }

  private Subscriber[] rowsOf(Collection<Long> imsis) {
    return imsis.stream()
        .filter(bounds::containsKey)
        .map(imsi -> row(imsi, bounds.get(imsi), false))
        .toArray(Subscriber[]::new);
  }
}
