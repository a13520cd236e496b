package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.api.AdminClient;
import io.kestrel.api.Existing;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.backup.RestoreRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each cluster is restored from a backup of the one before it. */
@Timeout(value = 8, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RestoreChainTest {
  private static final String KEY = "11".repeat(16);
  private static final String KEPT = "001030000000001";
  private static final String PUT_AGAIN = "001030000000002";
  private static final String LOADED_AGAIN = "001030000000003";

  @Test
  void everySubscriberRisesByOneStepHoweverItComesBack(@TempDir Path work) throws Exception {
    for (int life = 0; life <= 2; life++) {
      try (var lab = OperatedLab.ofNodes(work.resolve("life" + life), life == 0 ? 1 : 0);
          AdminClient api = lab.api()) {
        if (life == 0) {
          api.put(KEPT, card(KEPT));
        } else {
          lab.closeForRestore();
          Run early = lab.run("cluster open --out", lab.dir.resolve("deployment"));
          assertThat(early.exitCode()).isOne();
          assertThat(early.output()).contains("counts no subscribers");
          lab.ok("restore --key", work.resolve(life + ".key"), work.resolve(life + ".backup"));
          lab.open();
        }
        lab.ok("backup", work.resolve(life + 1 + ".backup"));
        Files.copy(
            lab.dir.resolve("deployment/authority/backup.key"), work.resolve(life + 1 + ".key"));
        api.put(PUT_AGAIN, card(PUT_AGAIN));
        api.bulk(List.of(card(LOADED_AGAIN)).iterator(), Existing.KEEP);
        long steps = life * RestoreRule.STEP;
        for (String imsi : List.of(KEPT, PUT_AGAIN, LOADED_AGAIN)) {
          assertThat(Sqn.seq(api.get(imsi).sqn()))
              .as("%s in life %d", imsi, life)
              .isBetween(steps, steps + RestoreRule.STEP / 4);
        }
      }
    }
  }

  /** The load of a restore that broke off is that of any other caller. */
  @Test
  void aClusterIsNotOpenedUntilItsRestoreHasEnded(@TempDir Path work) throws Exception {
    Path backup = work.resolve("1.backup");
    try (var lab = OperatedLab.ofNodes(work.resolve("lost"), 2)) {
      lab.ok("backup", backup);
    }
    try (var lab = OperatedLab.ofNodes(work.resolve("new"), 0);
        AdminClient api = lab.api()) {
      lab.closeForRestore();
      api.bulk(List.of(card(KEPT)).iterator(), Existing.KEEP);
      Run early = lab.run("cluster open --out", lab.dir.resolve("deployment"));
      assertThat(early.exitCode()).isOne();
      assertThat(early.output()).contains("no restore into this cluster has ended");
      lab.ok(
          "restore --overwrite --key",
          work.resolve("lost/deployment/authority/backup.key"),
          backup);
      lab.open();
    }
  }

  @Test
  void aRestoreThatMayNotWriteLeavesTheLedgerAlone(@TempDir Path work) throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 1)) {
      Path backup = work.resolve("1.backup");
      Path authority = lab.dir.resolve("deployment/authority");
      lab.ok("backup", backup);
      String ledger = Files.readString(work.resolve("restores.ledger"));
      Run refused =
          Run.hss(
              "restore --overwrite --key",
              authority.resolve("backup.key"),
              backup,
              "--admin",
              lab.admin(),
              "--token-file",
              authority.resolve("monitor.token"));
      assertThat(refused.output()).contains("read-only");
      assertThat(work.resolve("restores.ledger")).hasContent(ledger);
    }
  }

  private static SubscriberWrite card(String imsi) {
    return SubscriberWrite.of(imsi, "", KEY, KEY, "8000", 0);
  }
}
