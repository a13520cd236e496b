package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.config.Member;
import io.kestrel.config.setup.ClusterEditor;
import io.kestrel.config.setup.Deployment;
import io.kestrel.lab.LabShape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nodes that founded a cluster, and have run ever since, get its first file back. */
class OutdatedClusterFileTest {
  @Test
  void noPartitionIsFoundedAgain(@TempDir Path work) throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 16);
        AdminClient api = lab.api()) {
      var deployment = new Deployment(lab.dir.resolve("deployment"));
      Member founder = deployment.cluster().members().getFirst();
      Path file = deployment.hostFolder(founder).resolve("cluster.yaml");
      Path outdated = Files.copy(file, work.resolve("outdated.yaml"));
      for (String site : deployment.cluster().siteNames()) {
        lab.ok("lab grow", site);
      }
      deployment.cluster().siteNames().forEach(site -> lab.ok("lab kill", site + "-node2"));

      Path grown = Files.copy(file, work.resolve("grown.yaml"));

      replace(file, outdated);
      awaitLogs(lab, "not marked as leaving");
      var editor = new ClusterEditor(grown);
      for (String site : deployment.cluster().siteNames()) {
        editor.markLeaving(editor.node(site + "-node2"));
      }
      replace(file, grown);
      awaitLogs(lab, "not marked as leaving.*no partition waits");
      replace(file, outdated);
      OperatedLab.await("the file is in force", () -> api.status().processes().size() == 3);

      Set<Integer> statuses = new HashSet<>();
      Instant end = Instant.now().plusSeconds(8);
      for (int i = 0; (statuses.size() < 2 && i < 16) || Instant.now().isBefore(end); i++) {
        statuses.add(statusOf(api, "00101%010d".formatted(i % 16)));
      }
      assertThat(statuses).contains(503).doesNotContain(404);
    }
  }

  @Test
  void aNodeThatStartsWithAFileThatLacksItsSiblingWaitsForThat(@TempDir Path work)
      throws Exception {
    try (var lab = OperatedLab.ofTwoNodesASite(work.resolve("lab"), 1)) {
      var deployment = new Deployment(lab.dir.resolve("deployment"));
      Member first = deployment.cluster().members().getFirst();
      lab.ok("lab kill a-node1");
      var editor = new ClusterEditor(deployment.hostFolder(first).resolve("cluster.yaml"));
      editor.remove(editor.node("a-node2"));
      lab.ok("lab start a-node1");

      awaitLog(lab, "a", "lacks nodes \\[2]");
    }
  }

  private static void replace(Path file, Path by) throws IOException {
    Files.move(Files.copy(by, by.resolveSibling("draft")), file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static void awaitLogs(OperatedLab lab, String regex) throws Exception {
    for (String site : LabShape.SITES) {
      awaitLog(lab, site, regex);
    }
  }

  private static void awaitLog(OperatedLab lab, String site, String regex) throws Exception {
    Pattern pattern = Pattern.compile(regex, Pattern.DOTALL);
    Path log = lab.dir.resolve("logs/" + site + "-node1.log");
    OperatedLab.await(log + " has " + regex, () -> pattern.matcher(Files.readString(log)).find());
  }

  private static int statusOf(AdminClient api, String imsi) {
    try {
      api.get(imsi);
      return 200;
    } catch (ApiException e) {
      return e.status();
    }
  }
}
