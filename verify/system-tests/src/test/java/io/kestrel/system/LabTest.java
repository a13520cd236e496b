package io.kestrel.system;

import static io.kestrel.system.Run.hss;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.kestrel.api.AdminClient;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.config.Member;
import io.kestrel.config.setup.Deployment;
import io.kestrel.lab.Lab;
import io.kestrel.lab.Manifest;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, sockets and disks. The tests share one lab, and each leaves it serving. */
@Timeout(value = 4, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LabTest {
  private static final String IMSI = "001019999999999";
  private static final String MSISDN = "4915100000001";

  @TempDir static Path dir;

  @BeforeAll
  static void up() throws Exception {
    succeed("lab up --subscribers 5000 --shards 1 --partitions 8");
  }

  @AfterAll
  static void destroy() throws Exception {
    Path memory = Files.readSymbolicLink(dir.resolve("run"));
    new Lab(dir).destroy();
    assertThat(memory).doesNotExist();
    assertThat(dir).isEmptyDirectory();
  }

  @Test
  void aChangeMadeInASplitOutlivesAWipeAndARestartOfEverything() throws Exception {
    succeed("lab split a b,c");
    assertThat(succeed("lab status")).containsPattern("a-b +cut").containsPattern("b-c +up");
    try (AdminClient b = admin(1)) {
      b.put(IMSI, SubscriberWrite.of(IMSI, MSISDN, "11".repeat(16), "22".repeat(16), "8000", 0));
    }
    succeed("lab wipe b-node1");
    assertThat(dir.resolve("data/b-node1")).isEmptyDirectory();
    succeed("lab down");
    assertThat(succeed("lab status")).doesNotContain("running");
    succeed("lab up");
    for (int site = 0; site < 3; site++) {
      try (AdminClient admin = admin(site)) {
        assertThat(admin.get(IMSI).msisdn()).isEqualTo(MSISDN);
      }
    }
  }

  @Test
  void anOldMasterKeyCanGoOnceTheStatusSaysSo() throws Exception {
    var deployment = new Deployment(dir.resolve("deployment"));
    String before = awaitOneMasterKey("");
    // This node misses the reload, and has to notice the new key when it starts.
    succeed("lab kill c-node1");
    deployment.addMasterKey();
    assertThat(hss("status --dir", dir).output()).contains("so keep");
    succeed("lab start c-node1");
    awaitOneMasterKey(before);

    succeed("lab down");
    for (Member member : deployment.cluster().members()) {
      Path file = deployment.processFile(member);
      Files.writeString(file, Files.readString(file).replaceAll(" *- master-1-.*\n", ""));
      assertThat(file).content().doesNotContain("master-1");
    }
    succeed("lab up");
    assertThat(succeed("audit")).contains(" 0 differ");
  }

  private static String awaitOneMasterKey(String other) throws Exception {
    var line = new AtomicReference<String>("");
    OperatedLab.await(
        "every file has the same new master key",
        () -> {
          line.set(
              hss("status --dir", dir)
                  .output()
                  .lines()
                  .filter(each -> each.startsWith("Master key"))
                  .findFirst()
                  .orElse(""));
          return line.get().endsWith("no file needs an older one") && !line.get().equals(other);
        });
    return line.get();
  }

  @Test
  void aSiteGrowsAndShrinks() throws Exception {
    succeed("lab grow c");
    String added = manifest().processes().getLast().name();
    assertThat(new Lab(dir).status().orElseThrow().sites().get(2).shards())
        .hasSizeGreaterThan(1)
        .allMatch(shard -> shard.replicas() > 0);
    assertThat(succeed("lab shrink c")).isEqualTo("removed " + added);
    assertThat(manifest().processes()).noneMatch(process -> process.name().equals(added));
  }

  private static String succeed(String words) throws Exception {
    Run run = hss(words, "--dir", dir);
    assertThat(run.exitCode()).as("hss %s printed:%n%s", words, run.output()).isZero();
    return run.output();
  }

  private static Manifest manifest() throws Exception {
    return new ObjectMapper().readValue(dir.resolve("lab.json").toFile(), Manifest.class);
  }

  private static AdminClient admin(int site) throws Exception {
    return new AdminClient(
        URI.create(manifest().sites().get(site).admin()), manifest().adminToken());
  }
}
