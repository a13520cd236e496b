package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the monitoring shows during the manual's procedure "Take a site out". */
class SiteTakenOutTest {
  private static final String TAKEN_OUT = "hss_site_taken_out{site_name=\"c\"} ";
  private static final String UNREACHABLE = "hss_alarms{alarm=\"SITE_UNREACHABLE\"} ";

  @Test
  void aDrainedSiteIsStoppedWithNoCriticalAlarmUntilASecondOneDies(@TempDir Path work)
      throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20);
        AdminClient api = lab.api()) {
      lab.ok("token create billing --role provisioning --expires 10d --out", work.resolve("token"));
      lab.ok("site drain c");
      assertThat(metrics(api)).contains(TAKEN_OUT + 0);

      lab.ok("lab kill c");
      lab.ok("site suspend c");
      assertThat(metrics(api)).contains(TAKEN_OUT + 1, UNREACHABLE + 0, "\nhss_tokens_expiring 1");
      assertThat(lab.run("status").output())
          .contains("ALARM SITE_DRAINED at c", "ALARM SUSPENDED at c")
          .doesNotContain("SITE_UNREACHABLE");

      lab.ok("lab kill b");
      OperatedLab.await("both silent sites page", () -> metrics(api).contains(UNREACHABLE + 2));
      assertThat(metrics(api)).contains(TAKEN_OUT + 0);
    }
  }

  private static String metrics(AdminClient api) throws IOException {
    try (var page = api.download("GET", "/metrics", null)) {
      return new String(page.readAllBytes(), UTF_8);
    }
  }
}
