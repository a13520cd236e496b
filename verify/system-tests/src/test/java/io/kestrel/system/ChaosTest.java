package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.Lab;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The other labs start quickly. These have the collector and the warm-up that users get. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChaosTest {
  @TempDir Path dir;

  @AfterEach
  void destroy() throws Exception {
    new Lab(dir).destroy();
  }

  @ParameterizedTest
  @ValueSource(strings = {"--agents-per-site 0", "--agent-threads 1"})
  void aShortChaosCampaignKeepsEveryPromise(String agents) throws Exception {
    succeed("lab up --subscribers 5000 --shards 1 --partitions 8 " + agents);
    assertThat(succeed("lab chaos --seed 1 --duration 20s --mmes 30 --threads 1 --sweep 500"))
        .containsPattern("kept +no SQN is issued twice")
        .containsPattern("kept +a query returns the last acknowledged MME")
        .endsWith("verdict: passed");
  }

  private String succeed(String words) throws Exception {
    Run run = Run.hssWith(Map.of("HSS_JAVA_OPTS", ""), words, "--dir", dir);
    assertThat(run.exitCode()).as("hss %s printed:%n%s", words, run.output()).isZero();
    return run.output();
  }
}
