package io.kestrel.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberView;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.config.ProcessConfig;
import io.kestrel.lab.LabFolder;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/** Opens the files that each release wrote. Their README says what is in them. */
@ParameterizedClass
@CsvSource({
  "0.1.0, 27, mme-0, 001010000000097, 0",
  "0.2.0, 20, mme-0, 001010000000097, 0",
  "0.3.0, 27, mme-0, 001010000000097, 0",
  "0.4.0, 43, mme-2, 001010000000097, 0",
  "0.5.0, 52, mme-1, 001010000000002, 0",
  "0.6.0, 41, mme-0, 001010000000002, 0",
  "0.7.0-dev, 50, mme-2, 001010000000002, 1",
  "0.7.0, 77, mme-2, 001010000000002, 1",
  "0.8.0, 171, mme-2, 001010000000002, 1",
  "0.8.1, 118, mme-0, 001010000000002, 1",
  "0.8.1-killed, 135, mme-2, 001010000000002, 1",
  "0.9.0, 114, mme-2, 001010000000002, 1"
})
@Timeout(value = 4, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EarlierReleaseTest {

  private static final String ATTACHED = "001010000000000";
  private static final String CANCELLED = "001010000000003";
  private static final String DELETED = "001010000000098";
  private static final String CHANGED = "001010000000099";
  private static final List<String> SET_ASIDE = List.of("001010000000096", "001010000000097");
  private static final List<String> BURIED = List.of("001010000000100", "001010000000101");
  private static final long BURIED_SEQ = 1 << 25;
  private static final int CARDS = 99;
  private static final String BACKUP = "subscribers.backup";
  private static final String SHOWN = "shown.json";
  private static final Set<String> RAISED_BY_A_START = Set.of("sqn", "nextSeq");

  /** It is stored nowhere, but computed from the rest of the answer, with its {@code nextSeq}. */
  private static final String DERIVED = "checksum";

  private final Path files;
  private final long highestSeqIssued;
  private final String mme;
  private final String unregistered;
  private final int cancelsOwed;

  @TempDir Path work;

  EarlierReleaseTest(
      String release, long highestSeqIssued, String mme, String unregistered, int cancelsOwed) {
    this.cancelsOwed = cancelsOwed;
    this.mme = mme;
    this.unregistered = unregistered;
    files = Path.of("src/test/fixtures", release);
    this.highestSeqIssued = highestSeqIssued;
  }

  @Test
  void itsDataFoldersServeAndCanBeFinalized() throws Exception {
    LabFolder folder = layOutWithData(work.resolve("lab"), files);
    Path witnesses = files.resolve("witness.zip");
    if (Files.exists(witnesses)) {
      folder.prepare();
      unzip(witnesses, folder.root().resolve("run"));
    }
    try (var lab = OperatedLab.ofNodes(folder.root(), 0)) {
      for (String site : List.of("a", "b", "c")) {
        assertThat(lab.dir.resolve("logs/" + site + "-node1.log"))
            .content()
            .contains(Files.exists(witnesses) ? "the disk is vouched for" : "recovering from");
      }
      try (AdminClient api = lab.api()) {
        assertThat(api.get(ATTACHED).state().mme()).startsWith(mme + ".");
        assertThat(api.get(ATTACHED).state().nextSeq()).isGreaterThan(highestSeqIssued);
        assertThat(api.get(unregistered).state().mme()).isNull();
        assertThat(api.get(CANCELLED).state().noticesOwed()).hasSize(cancelsOwed);
        assertThat(api.get(CHANGED))
            .extracting(SubscriberView::msisdn, SubscriberView::profile, SubscriberView::barred)
            .containsExactly("4477", "gold", true);
        if (isOfLevel7()) {
          new ObjectMapper()
              .readTree(Files.readString(files.resolve(SHOWN)))
              .forEachEntry((path, shown) ->
                  assertStillShown(
                      path, shown, api.call("GET", "/v1/" + path, null, JsonNode.class)));
        }
        if (isOfLevel9()) {
          assertGravesKeepTheirSqns(api);
          assertKeptChangesApply(lab, api);
        }
        Path stored = work.resolve("stored");
        lab.ok("backup", stored, "--ledger", work.resolve("stored.ledger"));
        List<List<String>> backedUp = withoutSqns(exportOf(BACKUP));
        assertThat(
                withoutSqns(exportOf(stored, lab.dir.resolve("deployment/authority/backup.key"))))
            .hasSameElementsAs(
                isOfLevel9()
                    ? backedUp.stream().map(EarlierReleaseTest::resumed).toList()
                    : backedUp);
      }
      assertThat(lab.ok("subscriber show +4477")).contains(CHANGED);
      assertThat(lab.ok("profile list")).containsPattern("gold .* internet, ims");
      if (!isOfLevel7()) {
        assertThat(lab.run("status").output()).contains("Feature level: 6", "ALARM NOT_FINALIZED");
        assertThat(lab.run("cluster finalize --without d").output()).contains("such as a-node1");
      }
      Future<Run> playing = lab.play(1, 90);
      for (int repeat = 0; repeat < 2; repeat++) {
        assertThat(lab.ok("cluster finalize")).isEqualTo("The cluster is at level 10.");
      }
      assertThat(lab.run("status").output())
          .contains("Feature level: 10")
          .doesNotContain("NOT_FINALIZED");
      Run load = playing.get();
      assertThat(lab.ok("audit")).contains("Compared 99 ", " 0 differ");
      assertThat(load.exitCode()).as(load.output()).isZero();
      assertThat(load.output()).containsPattern("kept +every answer is well formed");
    }
  }

  /** An export reads what a restore does, and does not depend on today's date. */
  @Test
  void itsBackupGivesEveryCardBack() throws Exception {
    Path key = keyWith("rw-r--r--");
    assertThat(Run.hss("restore --dry-run --key", key, files.resolve(BACKUP)).output())
        .contains("chmod 600");
    Path cards = exportOf(BACKUP);
    List<String> rows = Files.readAllLines(cards);
    assertThat(rows).hasSize(1 + CARDS).noneMatch(row -> row.contains(DELETED));
    for (String row : rows.subList(1, rows.size())) {
      String imsi = row.substring(0, row.indexOf(','));
      byte[] keys = MessageDigest.getInstance("SHA-256").digest(("1:" + imsi).getBytes(US_ASCII));
      assertThat(row)
          .contains(HexFormat.of().formatHex(keys, 0, 16), HexFormat.of().formatHex(keys, 16, 32));
    }
    assertThat(rows)
        .filteredOn(row -> row.contains(CHANGED))
        .singleElement()
        .asString()
        .contains("4477", "gold", "true");
    if (isOfLevel7()) {
      assertThat(withoutSqns(exportOf("continuous"))).hasSameElementsAs(withoutSqns(cards));
    }
  }

  private Path exportOf(String backup) throws IOException {
    return exportOf(files.resolve(backup), keyWith("rw-------"));
  }

  private Path exportOf(Path backup, Path key) throws IOException {
    Path cards = work.resolve(backup.getFileName() + ".csv");
    Run export = Run.hss("export --clear-keys --key", key, "--backup", backup, cards);
    assertThat(export.output()).contains(CARDS + " subscribers");
    return cards;
  }

  private Path keyWith(String permissions) throws IOException {
    Path key = work.resolve("backup.key");
    Files.copy(files.resolve("backup.key"), key, StandardCopyOption.REPLACE_EXISTING);
    return Files.setPosixFilePermissions(key, PosixFilePermissions.fromString(permissions));
  }

  private static void assertGravesKeepTheirSqns(AdminClient api) throws Exception {
    for (String imsi : BURIED) {
      api.put(imsi, SubscriberWrite.of(imsi, null, "0f".repeat(16), "e1".repeat(16), "8000", 0));
      assertThat(api.get(imsi).state().nextSeq()).isGreaterThan(BURIED_SEQ);
      api.call("DELETE", "/v1/subscribers/" + imsi, null, JsonNode.class);
    }
  }

  private static void assertKeptChangesApply(OperatedLab lab, AdminClient api) throws Exception {
    for (String imsi : SET_ASIDE) {
      assertThatThrownBy(() -> api.get(imsi)).hasFieldOrPropertyWithValue("status", 503);
    }
    assertThat(lab.ok("partition resume")).contains(SET_ASIDE);
    for (String imsi : SET_ASIDE) {
      assertThat(api.get(imsi).amf()).isEqualTo("9001");
    }
  }

  /** An exported row, once the change that its release had set aside has been applied. */
  private static List<String> resumed(List<String> row) {
    return SET_ASIDE.contains(row.getFirst())
        ? row.stream().map(cell -> cell.equals("8000") ? "9001" : cell).toList()
        : row;
  }

  private boolean isOfLevel9() throws IOException {
    int backupVersion = Files.readAllBytes(files.resolve(BACKUP))["KHSSBACK".length() + 1];
    return backupVersion >= 6;
  }

  private boolean isOfLevel7() {
    return Files.exists(files.resolve(SHOWN));
  }

  /** A later release may show more. */
  private static void assertStillShown(String path, JsonNode shown, JsonNode now) {
    if (shown.isValueNode()) {
      assertThat(now).as(path).isEqualTo(shown);
    } else if (shown.isArray()) {
      assertThat(now.size()).as(path).isEqualTo(shown.size());
      for (int i = 0; i < shown.size(); i++) {
        assertStillShown(path + "/" + i, shown.get(i), now.get(i));
      }
    } else {
      shown.forEachEntry((name, value) -> {
        if (RAISED_BY_A_START.contains(name)) {
          assertThat(now.path(name).asLong()).as(path).isGreaterThanOrEqualTo(value.asLong());
        } else if (!name.equals(DERIVED)) {
          assertStillShown(path + "/" + name, value, now.path(name));
        }
      });
    }
  }

  private static List<List<String>> withoutSqns(Path cards) throws IOException {
    List<List<String>> rows =
        Files.readAllLines(cards).stream()
            .<List<String>>map(row -> new ArrayList<>(List.of(row.split(",", -1))))
            .toList();
    int column = rows.getFirst().indexOf("sqn");
    rows.forEach(row -> row.remove(column));
    return rows;
  }

  /** A lab that has yet to start, on the data folders among a release's files. */
  static LabFolder layOutWithData(Path dir, Path files) throws Exception {
    LabFolder folder = OperatedLab.layOut(dir).folder();
    unzip(files.resolve("data.zip"), folder.root().resolve("data"));
    Path nodeFile = folder.root().resolve("deployment/hosts/127.0.0.1/a-node1.yaml");
    Files.write(
        ProcessConfig.read(nodeFile).masterKeys().getFirst().file(),
        Files.readAllBytes(files.resolve("master.key")));
    return folder;
  }

  private static void unzip(Path zip, Path into) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(zip);
        Stream<Path> entries = Files.walk(archive.getPath(""))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        Path file = into.resolve(entry.toString());
        Files.createDirectories(file.getParent());
        Files.copy(entry, file);
      }
    }
  }
}
