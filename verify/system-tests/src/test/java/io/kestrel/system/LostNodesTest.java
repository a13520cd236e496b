package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ClusterStatus;
import io.kestrel.lab.Lab;
import io.kestrel.lab.LabFolder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
  void anOperatorSuspendsOnlyASilentSiteBesideTwoThatServe() throws Exception {
    try (var lab = OperatedLab.ofNodes(work.resolve("lab"), 20)) {
      assertThat(lab.run("site suspend c").output()).contains("still answers");
      lab.ok("lab kill c");
      assertThat(lab.run("site suspend c").output()).contains("suspended in 8 partitions");
      lab.ok("lab kill b");
      assertThat(lab.run("site suspend b").output()).contains("both other sites must serve");
      assertThat(lab.dir.resolve("data/a-node1/audit.log")).content().contains("/sites/c/suspend");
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
  void besideASuspendedSiteANodeIsDrainedAndThenLostAndRebuilt() throws Exception {
    Path dir = work.resolve("lab");
    Lab laidOut = OperatedLab.layOut(dir, "--nodes-per-site 2 --no-standbys");
    LabFolder folder = laidOut.folder();
    for (Path file : List.of(folder.clusterFile(), dir.resolve(HOST + "cluster.yaml"))) {
      Files.writeString(
          file, Files.readString(file).replaceAll("AfterSeconds: \\d+", "AfterSeconds: 8"));
    }
    laidOut.found();
    try (var lab = OperatedLab.ofTwoNodesASite(dir, 0);
        AdminClient api = lab.api()) {
      lab.ok("lab kill c");
      awaitAlarm(api, "its replicas of 8 partitions are suspended");
      lab.ok("node drain a-node2");
      assertThat(lab.run("node drain a-node1").output()).contains("none could take over");
      assertThat(lab.run("node drain a-node3").output()).contains("no such node");
      lab.ok("node undrain a-node2");
      awaitNoStandIn(api);

      // This change is stored in every partition, so it needs an owner for each.
      lab.ok("site drain c");
      lab.ok("lab wipe a-node2");
      awaitAlarm(api, "4 partitions of nodes [a-node2] take no changes");
      awaitAlarm(api, "nodes [a-node1] keep partitions for another node");
      awaitServing(api, 0);
      awaitServing(api, 1);
      lab.ok("site undrain c");

      lab.ok("lab start a-node2");
      awaitNoStandIn(api);
      assertThat(api.status().sites().getFirst().shards()).allMatch(shard -> shard.replicas() == 4);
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

  private static void awaitNoStandIn(AdminClient api) throws Exception {
    OperatedLab.await(
        "the partitions are home",
        () ->
            api.status().alarms().stream().noneMatch(alarm -> alarm.name().equals("STANDING_IN")));
    awaitServing(api, 0);
  }

  private static void awaitAlarm(AdminClient api, String detail) throws Exception {
    OperatedLab.await(
        "an alarm says that " + detail,
        () -> api.status().alarms().stream().anyMatch(alarm -> alarm.detail().startsWith(detail)));
  }

  private static void awaitServing(AdminClient api, int site) throws Exception {
    OperatedLab.await(
        "the site serves",
        () -> api.status().sites().get(site).state() == ClusterStatus.State.SERVING);
  }
}
