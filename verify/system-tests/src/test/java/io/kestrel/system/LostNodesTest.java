package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ClusterStatus;
import io.kestrel.lab.LabFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that lose their disk, their host or their first process. */
class LostNodesTest {
  private static final String HOST = "deployment/hosts/127.0.0.1/";

  @TempDir Path work;

  /** A reboot may have been from an old image, so it is treated like an empty disk. */
  @ParameterizedTest
  @ValueSource(strings = {"wipe", "reboot"})
  void aWaiverIsRefusedUntilTheLossIsAccepted(String harm) throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20)) {
      lab.ok("lab kill c");
      lab.ok("lab " + harm + " b");
      lab.ok("lab start b");
      try (AdminClient api = lab.api()) {
        awaitAlarm(api, "8 partitions wait for c-node1");
        Run refused = lab.run("site waive c --confirm c");
        assertThat(refused.exitCode()).isOne();
        assertThat(refused.output()).contains("nothing was waived", "may lose acknowledged");
        lab.ok("site waive c --confirm c --accept-loss");
        awaitServing(api, 1);

        lab.ok("lab wipe b");
        lab.ok("lab reboot b");
        lab.ok("lab start b");
        awaitAlarm(api, "8 partitions have lost their disk");
        lab.ok("site waive b --confirm b --accept-loss");
        awaitServing(api, 1);
      }
    }
  }

  @Test
  void aReplacedHostStopsAndItsSuccessorServes() throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20)) {
      Path cluster = lab.dir.resolve(HOST + "cluster.yaml");
      Files.writeString(
          cluster, Files.readString(cluster).replaceFirst("replacements: 0", "replacements: 1"));
      Path log = lab.dir.resolve("logs/a-node1.log");
      OperatedLab.await(
          "the old host stops", () -> Files.readString(log).contains("Stopping for good"));
      lab.ok("lab wipe a");
      lab.ok("lab start a");
      try (AdminClient api = lab.api()) {
        awaitServing(api, 0);
      }
    }
  }

  @Test
  void aFounderThatRestartsBeforeTheOthersRunStillFounds() throws Exception {
    LabFolder folder = OperatedLab.layOut(work.resolve("lab")).folder();
    folder.prepare();
    Path dir = folder.root();
    Process first = Run.started("node --create --config", dir.resolve(HOST + "a-node1.yaml"));
    try (var log = first.inputReader(UTF_8)) {
      assertThat(log.lines().anyMatch(line -> line.contains("read 0 partitions"))).isTrue();
    } finally {
      first.destroyForcibly().waitFor();
    }
    try (var lab = OperatedLab.ofNodes(dir, 0)) {
      Path order = lab.dir.resolve("data/a-node1/founding");
      OperatedLab.await("the order has lapsed", () -> Files.notExists(order));
    }
  }

  private static void awaitAlarm(AdminClient api, String detail) throws Exception {
    OperatedLab.await(
        "the recovery is blocked",
        () -> api.status().alarms().stream().anyMatch(alarm -> alarm.detail().startsWith(detail)));
  }

  private static void awaitServing(AdminClient api, int site) throws Exception {
    OperatedLab.await(
        "the site serves",
        () -> api.status().sites().get(site).state() == ClusterStatus.State.SERVING);
  }
}
