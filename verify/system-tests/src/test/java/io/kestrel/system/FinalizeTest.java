package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ClusterStatus;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 4, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FinalizeTest {
  private static final String NEW_FEATURE = "/v1/cancels?prefix=00101";
  private static final String NEW_TOKEN = "token create noc --role monitor --expires 1h";

  @Test
  void aSiteThatIsDownMustBeNamedAndTakesTheLevelWhenItReturns(@TempDir Path work)
      throws Exception {
    Path files = Path.of("src/test/fixtures/0.7.0");
    Path dir = EarlierReleaseTest.layOutWithData(work.resolve("lab"), files).root();
    try (var lab = OperatedLab.ofNodes(dir, 0);
        AdminClient api = lab.api()) {
      lab.ok("lab kill c");
      OperatedLab.await("the others have taken over", () -> ownWithoutSiteC(api.status()));
      for (String options : new String[] {"", " --without b"}) {
        Run refused = lab.run("cluster finalize" + options);
        assertThat(refused.exitCode()).isOne();
        assertThat(refused.output()).contains("nothing was finalized", "hears c-node1");
      }
      assertThatThrownBy(() -> api.call("GET", NEW_FEATURE, null, JsonNode.class))
          .hasMessageContaining("hss cluster finalize");
      assertThat(lab.run(NEW_TOKEN).output()).contains("hss cluster finalize");

      assertThat(lab.ok("cluster finalize --without c")).contains("level 10", "Not heard: c-node1");
      assertThat(api.call("GET", NEW_FEATURE, null, JsonNode.class).has("owed")).isTrue();
      String token = lab.ok(NEW_TOKEN);

      lab.ok("lab start c");
      OperatedLab.await(
          "site c serves",
          () -> api.status().sites().getLast().state() == ClusterStatus.State.SERVING);
      assertThat(lab.ok("cluster finalize")).isEqualTo("The cluster is at level 10.");
      try (var atC = new AdminClient(lab.admin(2), token)) {
        assertThat(atC.status().sites()).hasSize(3);
      }
      assertThat(lab.ok("audit")).contains(" 0 differ");
    }
  }

  private static boolean ownWithoutSiteC(ClusterStatus status) {
    return status.processes().getLast().version() == null
        && status.owners().stream().allMatch(site -> site == 0 || site == 1);
  }
}
