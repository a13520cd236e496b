package io.kestrel.config.setup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.config.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which clusters have standbys. */
class NewClusterTest {
  private static final String NODE = "      - {id: 1, host: 192.0.2.21}\n";

  @TempDir Path dir;

  @Test
  void oneWithASiteOfTwoNodesGetsThemAndKeepsThem() throws Exception {
    assertThat(init(grown()).standbys()).isTrue();
    String edited = Files.readString(dir.resolve("cluster.yaml"));
    assertThat(edited).contains("# The longest between two sites.");
    assertThat(init(edited).standbys()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"standbys: false\n", "rebuildAfterSeconds: 0\n"})
  void unlessItsFileSaysOtherwise(String setting) throws Exception {
    assertThat(init(setting + grown()).standbys()).isFalse();
  }

  @Test
  void anExistingOneKeepsItsSetting() throws Exception {
    assertThat(init(example()).standbys()).isFalse();
    assertThat(init(grown()).standbys()).isFalse();
    assertThat(dir.resolve("cluster.yaml")).hasContent(grown());
  }

  private static String example() throws Exception {
    return Files.readString(Path.of("../../packaging/cluster.yaml"));
  }

  private static String grown() throws Exception {
    assertThat(example()).contains(NODE);
    return example().replace(NODE, NODE + "      - {id: 2, host: 192.0.2.22}\n");
  }

  /** Returns the file that a host gets. */
  private ClusterConfig init(String text) throws Exception {
    new Deployment(dir.resolve("out"))
        .update(
            Files.writeString(dir.resolve("cluster.yaml"), text),
            new Deployment.Layout(dir.resolve("data"), dir.resolve("run"), _ -> Map.of()));
    return ClusterConfig.read(dir.resolve("out/hosts/192.0.2.21/cluster.yaml"));
  }
}
