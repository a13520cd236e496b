package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.backup.RestoreRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One cluster's backups lie in several places, and each may have been restored before. */
@Timeout(value = 6, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SeparateLedgersTest {
  @TempDir Path work;

  @Test
  void aRestoreNeedsALedgerThatListsEveryFolderOrTheWordThatThereIsNone() throws Exception {
    Path first = work.resolve("one/backups");
    Path second = work.resolve("two/backups");
    Path shared = work.resolve("one/restores.ledger");
    Path file = Files.createDirectory(work.resolve("three")).resolve("single.backup");
    Path key = work.resolve("lab/deployment/authority/backup.key");
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 10)) {
      lab.follow(first).destroyForcibly().waitFor();
      lab.follow(second).destroyForcibly().waitFor();
      lab.follow(first).destroyForcibly().waitFor();
      lab.ok("backup --local", file);
      try (var next = OperatedLab.ofNodes(work.resolve("new"), 0)) {
        next.closeForRestore();
        for (Path backup : new Path[] {first, second, file}) {
          assertRefused(next.run("restore --key", key, backup), "the cluster's follower");
        }

        lab.follow(second, "--ledger", shared).destroyForcibly().waitFor();
        Path moved = Files.move(first, file.resolveSibling("moved"));
        assertRefused(next.run("restore --key", key, moved), "this folder");
        next.ok("restore --key", key, moved, "--ledger", shared);
      }
    }
    String plan = Run.hss("restore --dry-run --key", key, second, "--ledger", shared).output();
    assertThat(plan).doesNotContain("could repeat");
    assertThat(Long.parseLong(plan.replaceAll("(?s).*SEQ jump: (\\d+).*", "$1")))
        .isGreaterThanOrEqualTo(2 * RestoreRule.STEP);
    assertThat(Run.hss("restore --dry-run --extra-jump 0 --key", key, second).output())
        .doesNotContain("could repeat");
  }

  private static void assertRefused(Run restore, String unlisted) {
    assertThat(restore.exitCode()).as(restore.output()).isOne();
    assertThat(restore.output()).contains(unlisted, "--ledger", "--extra-jump");
  }
}
