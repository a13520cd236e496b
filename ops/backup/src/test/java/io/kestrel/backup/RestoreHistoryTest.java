package io.kestrel.backup;

import static io.kestrel.backup.RestoreRule.SEQS_PER_SECOND;
import static io.kestrel.backup.RestoreRule.STEP;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories that branch, and in which subscribers are added and surcharges ended. */
class RestoreHistoryTest {
  private static final int DAY = 86_400;

  /** A cluster, or a backup of one: each subscriber's last SEQ. */
  private record State(Map<Integer, Long> seqs, Surcharge surcharge, String key) {}

  private record Backup(String id, Instant taken, State state) {}

  private static final class History {
    final List<Restore> ledger = new ArrayList<>();
    final List<State> lost = new ArrayList<>();
    final Map<Integer, Long> issued = new HashMap<>();
    State serving = new State(new HashMap<>(), Surcharge.NONE, "first");
    Instant now = Instant.parse("2027-01-01T00:00:00Z");

    /** As from level 8 on. */
    boolean lifts;

    /** From 4 on, a subscriber comes with a high SQN. */
    void put(int subscriber) {
      long sqn = subscriber < 4 ? 0 : 1000 * STEP;
      serving.seqs.putIfAbsent(subscriber, sqn + serving.surcharge.seqs());
    }

    /** Makes the ledger what a release before 0.7.0 would have written. */
    void dropTotalsAndEnds() {
      ledger.removeIf(line -> line.jump() == 0 && line.surcharge().totalSeqs() > 0);
      ledger.replaceAll(line ->
          new Restore(line.time(), line.backupId(), line.jump(), Surcharge.NONE, line.cluster()));
      serving = new State(serving.seqs, Surcharge.NONE, serving.key);
    }

    void serve(int seconds, long seqsPerSecond) {
      now = now.plusSeconds(seconds);
      serving.seqs.replaceAll((subscriber, seq) -> {
        assertThat(seq).isGreaterThanOrEqualTo(issued.getOrDefault(subscriber, 0L));
        return seq + seconds * seqsPerSecond + 1;
      });
      issued.putAll(serving.seqs);
    }

    void endSurcharge() {
      issued.keySet().forEach(this::put);
      serving = new State(serving.seqs, serving.surcharge.ended(), serving.key);
    }

    Backup backUp(State cluster) {
      now = now.plusSeconds(1);
      String id = "b" + ledger.size();
      ledger.add(new Restore(now, id, 0, Surcharge.NONE, cluster.key));
      return new Backup(
          id, now, new State(Map.copyOf(cluster.seqs), cluster.surcharge, cluster.key));
    }

    long restore(Backup backup) {
      lost.add(serving);
      serving = new State(new HashMap<>(), Surcharge.NONE, "key" + ledger.size());
      return overwrite(backup);
    }

    long overwrite(Backup backup) {
      long highest = backup.state.seqs.values().stream().reduce(0L, Math::max);
      long jump =
          RestoreRule.jump(
              backup.id, backup.taken, backup.state.surcharge, highest, now, ledger, serving.key);
      jump = Math.max(jump, serving.surcharge.totalSeqs() - backup.state.surcharge.totalSeqs());
      Surcharge left = backup.state.surcharge.plus(jump);
      long lift = lifts ? left.totalSeqs() - serving.surcharge.totalSeqs() : 0;
      serving.seqs.replaceAll((_, seq) -> seq + lift);
      serving = new State(serving.seqs, serving.surcharge.max(left), serving.key);
      for (Map.Entry<Integer, Long> row : backup.state.seqs.entrySet()) {
        serving.seqs.merge(row.getKey(), row.getValue() + jump, Math::max);
      }
      ledger.add(new Restore(now, backup.id, jump, left, serving.key));
      ledger.add(new Restore(now, backup.id, 0, left, serving.key));
      return jump;
    }
  }

  @Test
  void aLaterBackupOfTheLostClusterJumpsOverTheRestoredOne() {
    for (int seconds : new int[] {1, 30 * DAY}) {
      var h = new History();
      h.put(1);
      h.restore(h.backUp(h.serving));
      h.serve(seconds, SEQS_PER_SECOND);
      assertThat(h.restore(h.backUp(h.lost.getFirst()))).isGreaterThanOrEqualTo(2 * STEP);
      h.serve(1, 0);
    }
  }

  @Test
  void soItDoesIfAnEarlierReleaseMadeTheRestore() {
    History h = restoredByAnEarlierRelease();
    assertThat(h.restore(h.backUp(h.lost.getFirst()))).isGreaterThanOrEqualTo(2 * STEP);
    h.serve(1, 0);
  }

  @Test
  void aBackupOfTheClusterThatAnEarlierReleaseRestoredCostsOneStepUnderAnyKey() {
    History same = restoredByAnEarlierRelease();
    assertThat(same.restore(same.backUp(same.serving))).isEqualTo(STEP);
    History rotated = restoredByAnEarlierRelease();
    assertThat(rotated.restore(rotated.backUp(underANewKey(rotated.serving)))).isEqualTo(STEP);
  }

  @Test
  void theLostClusterIsKnownUnderANewKey() {
    History h = restoredByAnEarlierRelease();
    assertThat(h.restore(h.backUp(underANewKey(h.lost.getFirst()))))
        .isGreaterThanOrEqualTo(2 * STEP);
    h.serve(1, 0);
  }

  @Test
  void withAHighSqnTooOnlyTheOperatorKnowsItAndIsAsked(@TempDir Path folder) throws IOException {
    History h = restoredByAnEarlierRelease();
    h.lost.getFirst().seqs.put(4, 1000 * STEP);
    Backup backup = h.backUp(underANewKey(h.lost.getFirst()));
    var ledger = new Ledger(folder.resolve("restores"));
    for (Restore line : h.ledger) {
      ledger.append(line, line.cluster());
    }
    long jump = ledger.restores().getFirst().jump();
    assertThat(ledger.doubtAboutRestores().orElseThrow()).contains("give " + jump + " plus 64");
    h.restore(backup);
    h.serving.seqs.replaceAll((_, seq) -> seq + jump + DAY * SEQS_PER_SECOND);
    h.serve(1, 0);
  }

  @Test
  void aRowThatAnOverwriteLeftWithoutTheSurchargeJumpsOverARestoreWithIt() {
    var h = new History();
    for (int link = 0; link < 3; link++) {
      h.restore(h.backUp(h.serving));
    }
    Backup before = h.backUp(h.serving);
    h.endSurcharge();
    h.put(4);
    h.overwrite(before);
    Backup after = h.backUp(h.serving);
    for (Backup backup : List.of(before, after)) {
      h.restore(backup);
      h.put(4);
      h.serve(1, 0);
    }
  }

  @Test
  void aBackupWithoutTheSurchargeJumpsOverARestoreWithIt() {
    var h = new History();
    h.restore(h.backUp(h.serving));
    Backup monday = h.backUp(h.serving);
    h.endSurcharge();
    h.put(1);
    Backup tuesday = h.backUp(h.serving);
    for (Backup backup : List.of(monday, tuesday)) {
      h.restore(backup);
      h.put(1);
      h.put(2);
      h.serve(DAY, SEQS_PER_SECOND);
    }
  }

  @Test
  void aChainCostsOneStepALinkWhetherOrNotSurchargesAreEnded() {
    var h = new History();
    for (int link = 0; link < 10; link++) {
      assertThat(h.restore(h.backUp(h.serving))).isEqualTo(STEP);
      if (link % 3 == 2) {
        h.endSurcharge();
      }
    }
  }

  @Test
  void noHistoryRepeatsASeq() {
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      var h = new History();
      List<Backup> backups = new ArrayList<>(List.of(h.backUp(h.serving)));
      for (int step = 0; step < 24; step++) {
        switch (random.nextInt(6)) {
          case 0 -> backups.add(h.backUp(h.serving));
          case 1 ->
              h.lost.stream().skip(random.nextInt(3)).limit(1).map(h::backUp).forEach(backups::add);
          case 2 -> h.endSurcharge();
          case 3 -> h.put(random.nextInt(4));
          default -> h.restore(backups.get(random.nextInt(backups.size())));
        }
        h.serve(
            random.nextBoolean() ? 1 : random.nextInt(30 * DAY),
            random.nextBoolean() ? 0 : SEQS_PER_SECOND);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWithOverwritesAndHighSqns(boolean lifts) {
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      var h = new History();
      h.lifts = lifts;
      List<Backup> backups = new ArrayList<>(List.of(h.backUp(h.serving)));
      for (int step = 0; step < 24; step++) {
        Backup some = backups.get(random.nextInt(backups.size()));
        switch (random.nextInt(5)) {
          case 0 -> backups.add(h.backUp(h.serving));
          case 1 -> h.endSurcharge();
          case 2 -> h.put(random.nextInt(8));
          case 3 -> h.overwrite(some);
          default -> h.restore(some);
        }
        h.serve(
            random.nextBoolean() ? 1 : random.nextInt(30 * DAY),
            random.nextBoolean() ? 0 : SEQS_PER_SECOND);
      }
    }
  }

  @Test
  void theLedgerKeepsTheSurchargeOfARestoreAndOfItsEnd(@TempDir Path folder) throws IOException {
    var ledger = new Ledger(folder.resolve("restores"));
    var restore = new Restore(Instant.EPOCH, "b", STEP, new Surcharge(STEP, 2 * STEP));
    ledger.append(restore, "0badc0de");
    ledger.appendEnd(restore, "0badc0de");
    assertThat(ledger.lines())
        .map(Restore::surcharge)
        .containsExactly(restore.surcharge(), restore.surcharge());
    assertThat(ledger.lines()).map(Restore::cluster).containsOnly("0badc0de");
  }

  private static History restoredByAnEarlierRelease() {
    var h = new History();
    h.put(1);
    h.restore(h.backUp(h.serving));
    h.dropTotalsAndEnds();
    h.serve(DAY, SEQS_PER_SECOND);
    return h;
  }

  private static State underANewKey(State cluster) {
    return new State(cluster.seqs, cluster.surcharge, "rotated");
  }
}
