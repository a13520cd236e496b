package io.kestrel.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.backup.RestoreRule.Restore;
import io.kestrel.protocol.Surcharge;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoreRuleTest {
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final long DELTA = 1L << 28;
  private static final long EPOCH = 1L << 14;

  private record Backup(String id, Instant taken, long seq) {}

  /**
   * Takes and restores backups at random, while SEQs rise as fast as the rule allows, or not at
   * all.
   */
  private static boolean repeatsAnSqn(long seed, boolean keepsLedger) {
    var random = new Random(seed);
    List<Backup> backups = new ArrayList<>(List.of(new Backup("first", START, 0)));
    List<Restore> ledger = new ArrayList<>();
    // Earlier releases noted neither backups nor ends.
    boolean notesAll = seed % 2 == 0;
    if (notesAll) {
      ledger.add(new Restore(START, "first", 0));
    }
    Instant now = START;
    long seq = 0;
    for (int step = 0; step < 14; step++) {
      long seconds = random.nextBoolean() ? 1 : random.nextInt(30 * 86_400);
      now = now.plusSeconds(seconds);
      seq += random.nextBoolean() ? 0 : seconds * RestoreRule.SEQS_PER_SECOND + 34 * EPOCH;
      if (random.nextBoolean()) {
        backups.add(new Backup("b" + step, now, seq));
        if (notesAll) {
          ledger.add(new Restore(now, "b" + step, 0));
        }
        continue;
      }
      Backup backup = backups.get(random.nextInt(backups.size()));
      long jump =
          RestoreRule.jump(
              backup.id, backup.taken, Surcharge.NONE, now, keepsLedger ? ledger : List.of());
      if (backup.seq + jump <= seq) {
        return true;
      }
      ledger.add(new Restore(now, backup.id, jump));
      if (notesAll && random.nextBoolean()) {
        ledger.add(new Restore(now, backup.id, 0));
      }
      seq = backup.seq + jump;
    }
    return false;
  }

  @Test
  void anyOrderOfBackupsAndRestoresStartsAboveAllThatWasIssued() {
    assertThat(LongStream.range(0, 20_000).filter(seed -> repeatsAnSqn(seed, true))).isEmpty();
  }

  @Test
  void thatCheckCatchesARuleWithoutItsLedger() {
    assertThat(LongStream.range(0, 100).filter(seed -> repeatsAnSqn(seed, false))).isNotEmpty();
  }

  @Test
  void eachLinkOfAChainOfBackupsAndRestoresCostsOneStep() {
    List<Restore> ledger = new ArrayList<>();
    for (int link = 0; link < 10; link++) {
      Instant time = START.plusSeconds(60L * link);
      ledger.add(new Restore(time, "b" + link, 0));
      long jump = RestoreRule.jump("b" + link, time, Surcharge.NONE, time, ledger);
      assertThat(jump).isEqualTo(RestoreRule.STEP);
      ledger.add(new Restore(time, "b" + link, jump));
      ledger.add(new Restore(time.plusSeconds(30), "b" + link, 0));
    }
  }

  @Test
  void twoBackupsRestoredInTurnCostOneStepEachTime() {
    var ledger = new ArrayList<>(List.of(new Restore(START, "b0", 0), new Restore(START, "b1", 0)));
    for (int n = 1; n <= 7; n++) {
      long jump = RestoreRule.jump("b" + n % 2, START, Surcharge.NONE, START, ledger);
      assertThat(jump).isEqualTo(n * RestoreRule.STEP);
      ledger.add(new Restore(START, "b" + n % 2, jump));
    }
  }

  @Test
  void aBackupThatBeganDuringARestoreJumpsOverIt() {
    var ledger =
        List.of(
            new Restore(START, "first", RestoreRule.STEP),
            new Restore(START.plusMillis(500), "first", 0),
            new Restore(START.plusMillis(400), "second", 0));
    assertThat(RestoreRule.jump("second", START, Surcharge.NONE, START, ledger))
        .isEqualTo(2 * RestoreRule.STEP);
  }

  @Test
  void aStoppedClockStillGivesAStepEachTime(@TempDir Path folder) throws IOException {
    var ledger = new Ledger(folder.resolve("restores"));
    for (int n = 1; n <= 7; n++) {
      long jump = RestoreRule.jump("b", START, Surcharge.NONE, START, ledger.restores());
      assertThat(jump).isEqualTo(n * RestoreRule.STEP).isLessThan(DELTA);
      ledger.append(new Restore(START, "b", jump), "0badc0de");
    }
  }

  @Test
  void withoutALedgerADayBetweenRestoresCoversNineteenReboots() {
    long first =
        RestoreRule.jump("b", START, Surcharge.NONE, START.plus(Duration.ofDays(41)), List.of());
    long second =
        RestoreRule.jump("b", START, Surcharge.NONE, START.plus(Duration.ofDays(42)), List.of());
    assertThat(second - first).isGreaterThan(19 * 17 * EPOCH);
    assertThat(second).isLessThan(DELTA);
  }

  @Test
  void aFreshBackupCoversAWaiverAResynchronisationAndReboots() {
    assertThat(RestoreRule.jump("b", START, Surcharge.NONE, START, List.of()))
        .isGreaterThan((1041 + 512 + 29 * 17) * EPOCH);
  }

  @Test
  void aLedgerOfAnEarlierReleaseCountsBesideNewLines(@TempDir Path folder) throws IOException {
    var ledger =
        new Ledger(
            Files.writeString(
                folder.resolve("restores"),
                """
                # Kestrel HSS restores, format 1: time, backup, SEQ jump. Keep it with the backups.
                2027-01-01T00:00:00Z b 8391360
                """));
    ledger.appendBackup(Path.of("src/test/resources/format-1.backup"), START, "0badc0de");
    assertThat(ledger.restores()).containsExactly(new Restore(START, "b", 8391360));
    assertThat(ledger.doubtAboutRestores().orElseThrow())
        .contains("before 0.7.0", "give 8391360 plus");
    assertThat(ledger.listsCluster("0badc0de")).isTrue();
    assertThat(ledger.listsCluster("0badc0df")).isFalse();
  }

  @Test
  void refusesAClockThatIsBeforeTheBackup() {
    assertThatThrownBy(() -> RestoreRule.jump("b", START, Surcharge.NONE, Instant.EPOCH, List.of()))
        .hasMessageContaining("set the clock");
  }
}
