package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberView;
import io.kestrel.backup.RestoreRule;
import io.kestrel.lab.LabShape;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** What a restore from a folder gives back of its MMEs. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RestoredFolderTest {
  private static final int SUBSCRIBERS = 90;

  private List<SubscriberView.State> backedUp;
  private List<SubscriberView.State> restored;
  private long jumpOfTheFile;

  @BeforeAll
  void loseAndRestore(@TempDir Path work) throws Exception {
    Path folder = work.resolve("backups");
    Path file = work.resolve("single.backup");
    Path key = work.resolve("lab/deployment/authority/backup.key");
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), SUBSCRIBERS)) {
      lab.ok("backup", file);
      // The first MME's cancels stay owed.
      ScriptedPeer.registerAll(lab, "first", SUBSCRIBERS);
      ScriptedPeer.registerAll(lab, "second", SUBSCRIBERS / 2);
      lab.follow(folder).destroyForcibly().waitFor();
      backedUp = states(lab);
      ScriptedPeer.registerAll(lab, "unseen", SUBSCRIBERS);
    }
    try (var lab = OperatedLab.ofNodes(work.resolve("new"), 0)) {
      lab.closeForRestore();
      lab.ok("restore --key", key, folder);
      restored = states(lab);
    }
    String plan = Run.hss("restore --dry-run --key", key, file).output();
    jumpOfTheFile = Long.parseLong(plan.replaceAll("(?s).*SEQ jump: (\\d+).*", "$1"));
  }

  @Test
  void theCancelsOfReplacedMmesAreStillOwed() {
    assertThat(restored.subList(0, SUBSCRIBERS / 2))
        .allMatch(state -> state.noticesOwed().contains("first." + LabShape.REALM));
  }

  @Test
  void eachPhoneHasTheLastMmeThatTheBackupSaw() {
    for (int i = 0; i < SUBSCRIBERS; i++) {
      assertThat(restored.get(i).mme()).isNotNull().isEqualTo(backedUp.get(i).mme());
    }
  }

  @Test
  void andItsLastNetwork() {
    assertThat(restored).extracting(SubscriberView.State::visitedPlmn).containsOnly("00101");
    assertThat(restored).extracting(SubscriberView.State::registeredAt).containsOnlyNulls();
  }

  @Test
  void aLaterRestoreFromASingleFileJumpsPastIt() {
    assertThat(jumpOfTheFile).isGreaterThanOrEqualTo(2 * RestoreRule.STEP);
  }

  private static List<SubscriberView.State> states(OperatedLab lab) throws Exception {
    try (AdminClient api = lab.api()) {
      return api.list(null, SUBSCRIBERS).subscribers().stream()
          .sorted(Comparator.comparing(SubscriberView::imsi))
          .map(SubscriberView::state)
          .toList();
    }
  }
}
