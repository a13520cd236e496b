package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.config.Member;
import io.kestrel.config.setup.Deployment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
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

      Files.move(outdated, file, StandardCopyOption.ATOMIC_MOVE);
      OperatedLab.await("the file is in force", () -> api.status().processes().size() == 3);

      Set<Integer> statuses = new HashSet<>();
      Instant end = Instant.now().plusSeconds(8);
      for (int i = 0; (statuses.size() < 2 && i < 16) || Instant.now().isBefore(end); i++) {
        statuses.add(statusOf(api, "00101%010d".formatted(i % 16)));
      }
      assertThat(statuses).contains(503).doesNotContain(404);
    }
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
