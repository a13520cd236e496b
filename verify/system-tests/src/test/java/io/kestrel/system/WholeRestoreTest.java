package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.Existing;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.backup.BackupKeys;
import io.kestrel.backup.BackupWriter;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup that verifies restores whole, and an import names every row that it leaves out. */
@Timeout(value = 4, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WholeRestoreTest {
  private static final String KEY = "11".repeat(16);
  private static final int MANY = 10_500;

  @TempDir static Path work;
  private static OperatedLab lab;

  @BeforeAll
  static void start() {
    lab = OperatedLab.ofNodes(work.resolve("lab"), 1);
  }

  @AfterAll
  static void stop() {
    lab.close();
  }

  @Test
  void numbersThatMovedSinceTheBackupGoBack() throws Exception {
    Path backup = backup(IntStream.range(0, MANY).mapToObj(i -> row(i, i, "default")).toList());
    try (AdminClient api = lab.api()) {
      var shifted = IntStream.range(0, MANY).mapToObj(i -> write(i, (i + 1) % MANY));
      assertThat(api.bulk(shifted.iterator(), Existing.REPLACE).failed()).isZero();
      Run restore = restore(backup);
      assertThat(restore.exitCode()).as(restore.output()).isZero();
      assertThat(api.check(IntStream.range(0, 10_000).mapToObj(i -> write(i, i)).toList()))
          .allMatch(row -> row.stored().msisdn().endsWith(row.stored().imsi().substring(9)));
      assertThat(api.get(imsi(MANY - 1)).msisdn()).isEqualTo(number(MANY - 1));
    }
  }

  @Test
  void aNumberThatMovedDuringTheBackupGoesToItsLastHolder() throws Exception {
    int first = 20_000;
    Run restore =
        restore(backup(List.of(row(first, first, "default"), row(first + 1, first, "default"))));
    assertThat(restore.output()).contains(imsi(first) + " is restored without its number");
    assertThat(restore.exitCode()).isOne();
    try (AdminClient api = lab.api()) {
      assertThat(api.get(imsi(first + 1)).msisdn()).isEqualTo(number(first));
    }
  }

  @ParameterizedTest
  @CsvSource({"21000, true", "21010, false"})
  void aSwapThatTheBackupCaughtHalfwayIsFinished(int old, boolean oldFirst) throws Exception {
    var rows =
        List.of(
            marked(row(old, old, "default"), SimStatus.SWAPPING, imsi(old + 1)),
            withABar(row(old + 1, old, "default")));
    Run restore = restore(backup(oldFirst ? rows : rows.reversed()));
    try (AdminClient api = lab.api()) {
      assertThat(api.get(imsi(old + 1)).barred()).as("the new SIM's later change").isTrue();
    }
    assertThat(lab.run("subscriber show", "+" + number(old)).output()).contains(imsi(old + 1));
    assertThat(restore.exitCode()).as(restore.output()).isZero();
    lab.ok("subscriber swap", imsi(old), imsi(old + 1));
  }

  private static Subscriber withABar(Subscriber s) {
    return new Subscriber(
        s.imsi(), s.msisdn(), s.keys(), s.amf(), s.seq(), s.profile(), true, List.of());
  }

  @Test
  void aSwapOfWhichTheBackupHasOnlyTheEndDoesNotPassForDone() throws Exception {
    int old = 22_000;
    restore(backup(stockThenSwapped(old)));
    Run repeat = lab.run("subscriber swap", imsi(old), imsi(old + 1));
    assertThat(repeat.output()).contains(imsi(old + 1) + ", which is in stock");
    assertThat(repeat.exitCode()).isNotZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"vendor", "srsran", "open5gs"})
  void anExportCountsTheSimsThatItShowsAsActive(String format) throws Exception {
    Run export =
        Run.hss(
            "export --clear-keys --format " + format,
            work.resolve("idle." + format),
            "--backup",
            backup(stockThenSwapped(1)),
            "--key",
            authority().resolve("backup.key"));
    assertThat(export.output()).contains("2 SIMs that are in stock or swapped");
  }

  @Test
  void anExportNamesANumberThatItHoldsTwice() throws Exception {
    Path backup = backup(List.of(row(1, 7, "default"), row(2, 8, "default"), row(3, 7, "default")));
    Run export =
        Run.hss(
            "export --clear-keys",
            work.resolve("twice.csv"),
            "--backup",
            backup,
            "--key",
            authority().resolve("backup.key"));
    assertThat(export.output())
        .contains("Wrote 3 subscribers", number(7) + " twice, the second time for " + imsi(3))
        .doesNotContain(number(8));
  }

  @Test
  void aSubscriberWhoseProfileAnOlderBackupLacksIsRestoredAndNamed() throws Exception {
    int index = 30_000;
    Run restore = restore(backup(List.of(row(index, index, "trial"))));
    assertThat(restore.output()).contains("lacks the profiles trial", imsi(index));
    assertThat(restore.exitCode()).isOne();
    try (AdminClient api = lab.api()) {
      assertThat(api.get(imsi(index)))
          .extracting("msisdn", "profile")
          .containsExactly(number(index), "default");
    }
  }

  @Test
  void aDryRunNamesTheShDataThatWouldBeLost() throws Exception {
    int index = 31_000;
    Subscriber plain = row(index, index, "default");
    var data =
        new ImsData(
            null,
            Digits.NONE,
            List.of(RepositoryData.of("mmtel", 0, "<ServiceData><a/></ServiceData>")),
            List.of());
    Path withData = backup(List.of(plain.withImsData(data)));
    assertThat(restore(withData).exitCode()).isZero();

    String dryRun = "restore --dry-run --overwrite --extra-jump 0 --key";
    Path key = authority().resolve("backup.key");
    assertThat(lab.ok(dryRun, key, backup(List.of(plain))))
        .contains(imsi(index) + " changes the Sh data");
    assertThat(lab.ok(dryRun, key, withData)).contains("1 would stay");

    Path token = work.resolve("crm.token");
    lab.ok("token create crm --role provisioning --expires 1d --out", token);
    assertThat(
            Run.hss(dryRun, key, withData, "--admin", lab.admin(), "--token-file", token).output())
        .contains("1 would stay");
  }

  @Test
  void anImportNamesEveryRefusedRow() throws Exception {
    String rows =
        IntStream.range(0, MANY)
            .mapToObj(i -> String.join(",", imsi(100_000 + i), KEY, KEY, "missing\n"))
            .collect(Collectors.joining("", "imsi,ki,opc,profile\n", ""));
    Run run = lab.run("import", Files.writeString(work.resolve("cards.csv"), rows));
    assertThat(run.output().lines().filter(line -> line.endsWith(": no such profile")).count())
        .isEqualTo(MANY);
  }

  private static Run restore(Path backup) {
    return lab.run(
        "restore --overwrite --extra-jump 0 --key", authority().resolve("backup.key"), backup);
  }

  private static Path backup(List<Subscriber> rows) throws Exception {
    Path file = Files.createTempDirectory(work, "backup").resolve("monday.backup");
    Path publicKey = lab.dir.resolve("deployment/hosts/127.0.0.1/backup.pub");
    try (OutputStream out = Files.newOutputStream(file)) {
      var backup =
          new BackupWriter(out, BackupKeys.readPublic(publicKey), Instant.now(), Level.LATEST);
      backup.writeItems(List.of(Profile.DEFAULT));
      backup.writeSubscribers(rows, List.of());
      backup.finish();
    }
    return file;
  }

  private static Path authority() {
    return lab.dir.resolve("deployment/authority");
  }

  private static Subscriber row(int index, int number, String profile) {
    return new Subscriber(
        Digits.pack(imsi(index)),
        Digits.pack(number(number)),
        new byte[Subscriber.KEYS_BYTES],
        0x8000,
        0,
        profile,
        false,
        List.of());
  }

  private static List<Subscriber> stockThenSwapped(int old) {
    var none = new Subscriber(0, Digits.NONE, new byte[0], 0, 0, "default", false, List.of());
    return List.of(
        marked(row(old + 1, 0, "default").withServiceOf(none), SimStatus.STOCK, ""),
        marked(row(old, 0, "default").withServiceOf(none), SimStatus.SWAPPED, imsi(old + 1)));
  }

  private static Subscriber marked(Subscriber row, SimStatus status, String successor) {
    return row.becoming(status, Digits.pack(successor)).withKeys(row.keys());
  }

  private static SubscriberWrite write(int index, int number) {
    return SubscriberWrite.of(imsi(index), number(number), KEY, KEY, "8000", 0);
  }

  private static String imsi(int index) {
    return "00103%010d".formatted(index);
  }

  private static String number(int index) {
    return "447711%06d".formatted(index);
  }
}
