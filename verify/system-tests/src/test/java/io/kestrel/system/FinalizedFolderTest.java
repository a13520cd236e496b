package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberView;
import io.kestrel.backup.Archive;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower runs while an upgrade is finalized. No row changes afterwards. */
@Timeout(value = 6, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FinalizedFolderTest {
  private static final int SUBSCRIBERS = 80;

  @ParameterizedTest
  @ValueSource(strings = {"0.8.0", "0.8.1"})
  void itsFolderGetsWhatOnlyTheNewLevelBacksUp(String release, @TempDir Path work)
      throws Exception {
    Path files = Path.of("src/test/fixtures", release);
    Path dir = EarlierReleaseTest.layOutWithData(work.resolve("lab"), files).root();
    Path folder = work.resolve("backups");
    List<String> owed;
    try (var lab = OperatedLab.ofNodes(dir, 0)) {
      // The first MME's cancels stay owed.
      ScriptedPeer.registerAll(lab, "first", SUBSCRIBERS);
      ScriptedPeer.registerAll(lab, "second", SUBSCRIBERS);
      owed = imsisWithDebts(lab);
      assertThat(owed).hasSizeGreaterThanOrEqualTo(SUBSCRIBERS);
      Process follower = lab.follow(folder);
      try {
        lab.ok("cluster finalize");
        OperatedLab.await(
            "a full backup has taken over",
            () -> new Archive(folder).spans().getFirst().isContinued());
        Thread.sleep(1500);
        assertThat(new Archive(folder).spans()).as("one is enough").hasSize(2);
      } finally {
        follower.destroyForcibly().waitFor();
      }
    }
    try (var lab = OperatedLab.ofNodes(work.resolve("new"), 0)) {
      lab.closeForRestore();
      lab.ok("restore --key", dir.resolve("deployment/authority/backup.key"), folder);
      assertThat(imsisWithDebts(lab)).containsAll(owed);
    }
  }

  private static List<String> imsisWithDebts(OperatedLab lab) throws Exception {
    try (AdminClient api = lab.api()) {
      return api.list(null, 1000).subscribers().stream()
          .filter(one -> one.state().mme() != null && !one.state().noticesOwed().isEmpty())
          .map(SubscriberView::imsi)
          .toList();
    }
  }
}
