package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.Written;
import io.kestrel.backup.RestoreRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only site that is left can still be backed up and exported. */
class LastSiteTest {
  private static final String IMSI = "001010000000007";
  private static final String PATH = AdminClient.subscriberPath(IMSI);

  @Test
  void itsBackupIsDatedWhenItLastHeardTheOthers(@TempDir Path work) throws Exception {
    Path backup = work.resolve("c.backup");
    Path key = work.resolve("lab/deployment/authority/backup.key");
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20);
        AdminClient api = lab.api()) {
      lab.ok("profile put gold", Files.writeString(work.resolve("gold.json"), "{}"));
      api.call("PATCH", PATH, Map.of("profile", "gold"), Written.class);
      lab.ok("lab split a,b c");
      Instant cutOff = Instant.now();
      OperatedLab.await(
          "a and b go on",
          () -> lab.run("subscriber set " + IMSI + " --barred true").exitCode() == 0);
      lab.ok("lab kill a");
      lab.ok("lab kill b");
      assertThat(lab.run("backup", backup).output()).contains("--local takes");
      assertThat(lab.run("export", work.resolve("c.csv")).output()).contains("--local takes");

      assertThat(lab.ok("backup --local", backup)).contains("site c's own copy");
      assertThat(takenOf(backup, key)).isBetween(cutOff.minusSeconds(30), cutOff);
      assertThat(lab.ok("export --local", work.resolve("c.csv")))
          .contains("20 subscribers", "lacks");
      assertThat(Files.readAllLines(work.resolve("c.csv")))
          .filteredOn(line -> line.contains(IMSI))
          .singleElement()
          .asString()
          .contains("gold", "false");

      lab.ok("lab kill c");
      lab.ok("lab start c");
      Path later = work.resolve("later.backup");
      OperatedLab.await(
          "it asks", () -> lab.run("backup --local", later).output().contains("--age"));
      lab.ok("backup --local --age 240h", later);
      long jump = Long.parseLong(dryRun(later, key).replaceAll("(?s).*SEQ jump: (\\d+).*", "$1"));
      assertThat(jump)
          .isGreaterThanOrEqualTo(
              RestoreRule.STEP
                  + RestoreRule.SEQS_PER_SECOND * (Duration.ofDays(10).toSeconds() - 1));

      lab.ok("lab reboot c");
      lab.ok("lab start c");
      Path last = work.resolve("last.backup");
      OperatedLab.await(
          "it asks again", () -> lab.run("backup --local", last).output().contains("--age"));
      lab.ok("backup --local --age 240h", last);
      assertThat(dryRun(last, key)).contains("20 subscribers");
    }
    try (var fresh = OperatedLab.ofNodes(work.resolve("fresh"), 0);
        AdminClient api = fresh.api()) {
      fresh.closeForRestore();
      assertThat(fresh.ok("restore --key", key, backup)).contains("20 subscribers");
      assertThat(api.get(IMSI).profile()).isEqualTo("gold");
    }
  }

  private static Instant takenOf(Path backup, Path key) {
    return Instant.parse(dryRun(backup, key).replaceAll("(?s).*taken (\\S+Z).*", "$1"));
  }

  private static String dryRun(Path backup, Path key) {
    return Run.hss("restore --dry-run --key", key, backup).output();
  }
}
