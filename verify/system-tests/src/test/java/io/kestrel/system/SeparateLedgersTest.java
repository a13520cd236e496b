package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.backup.RestoreRule;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One cluster's backups lie in several places, and each may have been restored before. */
@Timeout(value = 6, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SeparateLedgersTest {
  private static final String ANOTHER = "also entered in the ledger";

  @TempDir Path work;

  @Test
  void aRestoreNeedsTheLedgerOfEveryFolderOrTheWordThatThereIsNone() throws Exception {
    Path first = place("one", "backups");
    Path second = place("two", "backups");
    Path file = place("three", "single.backup");
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 10)) {
      lab.follow(first).destroyForcibly().waitFor();
      lab.follow(second).destroyForcibly().waitFor();
      lab.follow(first).destroyForcibly().waitFor();
      lab.ok("backup --local", file);
    }
    try (var next = OperatedLab.ofNodes(work.resolve("new"), 0)) {
      next.closeForRestore();
      for (Path backup : new Path[] {first, second, file}) {
        assertRefused(next.run("restore --key", key(), backup), ANOTHER);
      }
      Path moved = Files.move(first, file.resolveSibling("moved"));
      assertRefused(next.run("restore --key", key(), moved), "this folder");
      next.ok(
          "restore --key", key(), moved, "--ledger", ledgerOf(first), "--ledger", ledgerOf(second));
    }
    assertJumpsTwice(second, "--ledger", ledgerOf(second), "--ledger", ledgerOf(first));
    assertThat(plan(second, "--extra-jump", 0)).doesNotContain("could repeat");
  }

  @Test
  void andThatOfEverySingleFileAlsoInTheClusterThatWasRestored() throws Exception {
    Path early = place("one", "early.backup");
    Path late = place("two", "late.backup");
    Path folder = place("three", "backups");
    Path ofHeir = place("four", "heir.backup");
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 10)) {
      assertThat(lab.ok("backup", early)).doesNotContain("another ledger");
      lab.follow(folder).destroyForcibly().waitFor();
      Run unnamed = lab.run("backup", late);
      assertThat(unnamed.output()).contains("Name it with --ledger");
      assertThat(unnamed.exitCode()).isOne();
      assertThat(late.getParent()).isEmptyDirectory();
      assertThat(lab.ok("backup", late, "--ledger", ledgerOf(late))).contains("another ledger");
    }
    try (var next = OperatedLab.ofNodes(work.resolve("new"), 0)) {
      next.closeForRestore();
      assertRefused(next.run("restore --key", key(), folder), ANOTHER);
      assertRefused(next.run("restore --key", key(), late), ANOTHER);
      next.ok("restore --key", key(), early);
      next.ok("backup", ofHeir, "--ledger", ledgerOf(ofHeir));
    }
    assertJumpsTwice(folder, "--ledger", ledgerOf(folder), "--ledger", ledgerOf(early));
    assertJumpsTwice(
        late,
        "--ledger",
        ledgerOf(late),
        "--ledger",
        ledgerOf(folder),
        "--ledger",
        ledgerOf(early));
    Path heirsKey = work.resolve("new/deployment/authority/backup.key");
    assertRefused(Run.hss("restore --dry-run --key", heirsKey, ofHeir), ANOTHER);
  }

  @Test
  void aFileInsideAFolderNeedsNoOptionAndNorDoesALedgerThatWasGivenUp() throws Exception {
    Path export = place("one", "export.backup");
    Path folder = place("two", "backups");
    Path inside = folder.resolve("single.backup");
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 10)) {
      lab.ok("backup", export);
      String id = Files.readString(ledgerOf(export)).replaceAll("(?s).* ledger-(\\d+) .*", "$1");
      try (var api = lab.api()) {
        api.call("DELETE", "/v1/backup/ledger?id=" + id, null, Object.class);
      }
      lab.follow(folder).destroyForcibly().waitFor();
      lab.ok("backup", inside);
      lab.follow(folder).destroyForcibly().waitFor();
    }
    assertThat(plan(inside) + plan(folder)).contains("SEQ jump").doesNotContain("could repeat");
  }

  private Path place(String folder, String name) throws IOException {
    return Files.createDirectory(work.resolve(folder)).resolve(name);
  }

  private Path key() {
    return work.resolve("lab/deployment/authority/backup.key");
  }

  private static Path ledgerOf(Path backup) {
    return backup.resolveSibling("restores.ledger");
  }

  private String plan(Object... arguments) throws Exception {
    return Run.hss("restore --dry-run --key " + key(), arguments).output();
  }

  private void assertJumpsTwice(Object... arguments) throws Exception {
    String plan = plan(arguments);
    assertThat(plan).doesNotContain("could repeat");
    assertThat(Long.parseLong(plan.replaceAll("(?s).*SEQ jump: (\\d+).*", "$1")))
        .isGreaterThanOrEqualTo(2 * RestoreRule.STEP);
  }

  private static void assertRefused(Run restore, String unlisted) {
    assertThat(restore.exitCode()).as(restore.output()).isOne();
    assertThat(restore.output()).contains(unlisted, "--ledger", "--extra-jump");
  }
}
