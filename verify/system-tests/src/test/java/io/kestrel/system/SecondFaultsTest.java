package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ClusterStatus;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two sites go on without the third, with the subscribers that they had. */
class SecondFaultsTest {
  private static final int SUBSCRIBERS = 20;
  private static final String BARRED = "001010000000019";

  @TempDir Path work;

  @Test
  void twoTrustedSitesReturnFromAPowerCut() throws Exception {
    Path dir = work.resolve("lab");
    OperatedLab.layOut(dir, "--trust-disks --subscribers " + SUBSCRIBERS).found();
    try (var lab = OperatedLab.ofNodes(dir, SUBSCRIBERS)) {
      lab.ok("subscriber set " + BARRED + " --barred true");
      for (String step : new String[] {"reboot a", "reboot b", "reboot c", "start a", "start b"}) {
        lab.ok("lab " + step);
      }
      assertServesWhole(lab);
      lab.ok("lab start c");
      try (AdminClient api = lab.api()) {
        awaitServing(api, 2);
      }
      assertThat(lab.ok("audit")).contains(" 0 differ");
      assertThat(lab.run("status").output()).doesNotContain("CHANGES_LOST");
    }
  }

  /** The manual's procedure for two sites that are lost for good. */
  @Test
  void theLastSiteFoundsASecondOnAnEmptyMachine() throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), SUBSCRIBERS)) {
      lab.ok("subscriber set " + BARRED + " --barred true");
      lab.ok("subscriber show " + BARRED);
      for (String step : new String[] {"reboot c", "wipe b", "reboot b"}) {
        lab.ok("lab " + step);
      }
      assertThat(lab.run("subscriber set 001010000000001 --barred true").exitCode()).isOne();
      lab.ok("lab start b");
      OperatedLab.await(
          "the waiver is taken",
          () -> lab.run("site waive c --confirm c --accept-loss").exitCode() == 0);
      assertServesWhole(lab);
    }
  }

  private static void assertServesWhole(OperatedLab lab) throws Exception {
    try (AdminClient api = lab.api()) {
      awaitServing(api, 0);
      awaitServing(api, 1);
      assertThat(api.get(BARRED).barred()).isTrue();
      assertThat(api.status().sites().get(1).subscribers()).isEqualTo(SUBSCRIBERS);
    }
    lab.ok("subscriber set " + BARRED + " --barred false");
  }

  private static void awaitServing(AdminClient api, int site) throws Exception {
    OperatedLab.await(
        "the site serves",
        () -> api.status().sites().get(site).state() == ClusterStatus.State.SERVING);
  }
}
