package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.ReplicaStatus;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes whose links are up, and whose replicas take no part. */
class SickSiteTest {

  static final Tuning IMPATIENT = Tuning.DEFAULT.suspendingAfter(3000 * MS);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteThatCannotWriteIsSuspendedAndHoldsUpNoReboot(boolean hung) {
    tell(
        1,
        IMPATIENT,
        s -> {
          s.node(C).setFull(!hung);
          s.node(C).setSlow(hung ? 12_000 * MS : 0);
          s.succeed(s.first.register(ALICE, A));
          s.run(5000);
          s.reboot(A);
          s.run(2500);
          s.succeed(s.second.register(ALICE, B));
          s.node(C).setFull(false);
          s.node(C).setSlow(0);
          s.run(20_000); // The flush that hangs must end first.
          assertThat(s.replica(B).suspendedSites()).isZero();
        });
  }

  @Test
  void soIsOneWhoseDiskHangsAsItSavesAState() {
    Tuning keepsLittle =
        new Tuning(
            IMPATIENT.windowSeqs(),
            IMPATIENT.ceilingEpochs(),
            1,
            IMPATIENT.windowEntries(),
            IMPATIENT.minLogBytes(),
            IMPATIENT.maxLogBytes(),
            IMPATIENT.settleNanos(),
            IMPATIENT.suspendNanos());
    tell(
        1,
        keepsLittle,
        s -> {
          s.node(C).kill();
          for (int round = 0; round < 10; round++) {
            s.succeed(s.first.register(ALICE, A));
          }
          s.wipe(C);
          Disk disk = s.node(C).disks().getFirst();
          BooleanSupplier saving =
              () -> disk.list().stream().anyMatch(n -> n.startsWith("snap") && n.endsWith(".tmp"));
          s.world.runUntil(saving, 2000 * MS);
          assertThat(saving.getAsBoolean()).isTrue();
          s.node(C).setSlow(22_000 * MS);
          s.run(10_000);
          assertThat(s.replica(B).suspendedSites()).as("suspended").isEqualTo(1 << C);
          s.node(C).setSlow(0);
          s.run(13_000);
        });
  }

  @Test
  void aDiskIsSuspendedThoughAFlushEndsNowAndThen() {
    tell(
        1,
        IMPATIENT,
        s -> {
          s.node(C).setSlow(3200 * MS);
          for (int round = 0; round < 10; round++) {
            s.succeed(s.first.register(ALICE, A));
            s.run(500);
          }
          assertThat(s.replica(B).suspendedSites()).isEqualTo(1 << C);
          s.node(C).setSlow(0);
          s.run(4000);
          assertThat(s.replica(B).suspendedSites()).isZero();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAddedNodeTakesOverFromOneThatCannotWrite(boolean hung) {
    tell(
        1,
        IMPATIENT,
        s -> {
          NodeHost sick = s.node(C);
          sick.setFull(!hung);
          sick.setSlow(hung ? 12_000 * MS : 0);
          s.succeed(s.first.register(ALICE, A));
          s.run(500);
          NodeHost added = s.cluster.addNode(C);
          s.cluster.markLeaving(sick);
          s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
          added.start();
          s.run(6000);
          assertThat(s.cluster.replica(C, 0).map(ReplicaStatus::readiness))
              .contains(Readiness.SERVING);
          assertThat(sick.status().getFirst().replicas()).isEmpty();
          sick.setFull(false);
        });
  }

  @Test
  void aFullDiskThatHasRebootedKeepsNoLinkToWhatItGivesAway() {
    tell(
        1,
        IMPATIENT,
        s -> {
          NodeHost full = s.node(C);
          full.setFull(true);
          s.run(4000);
          s.reboot(C);
          s.run(500);
          Disk disk = full.disks().getFirst();
          Set<String> before = disk.copy().files().keySet();
          NodeHost added = s.cluster.addNode(C);
          s.cluster.markLeaving(full);
          s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
          added.start();
          BooleanSupplier setAside =
              () ->
                  disk.list().stream().anyMatch(n -> n.startsWith("aside-") && !before.contains(n));
          s.world.runUntil(setAside, 4000 * MS);
          assertThat(setAside.getAsBoolean()).isFalse();
          assertThat(full.status().getFirst().replicas()).isEmpty();
          full.setFull(false);
        });
  }

  @Test
  void norWhatItsStartSetAsideOnceTheOtherSitesDoWithoutIt() {
    tell(
        1,
        IMPATIENT,
        s -> {
          restartFullOnAnOldDisk(s);
          s.run(1500);
          assertThat(hasAside(s.node(C))).as("before it is suspended").isTrue();
          s.run(4000);
          assertThat(hasAside(s.node(C))).isFalse();
          s.node(C).setFull(false);
        });
  }

  @Test
  void aFullNodeThatWasWaivedKeepsAllItsFiles() {
    tell(
        1,
        IMPATIENT,
        s -> {
          NodeHost waived = s.node(C);
          var old = waived.copyDisks();
          s.succeed(s.first.register(ALICE, C));
          s.run(500);
          waived.kill();
          s.reboot(A);
          s.run(1500);
          s.operator.waive(B, C, _ -> true);
          s.run(6000);
          assertThat(s.replica(A).suspendedSites()).isEqualTo(1 << C);
          waived.expectWaiver();
          waived.setFull(true);
          s.restore(C, old);
          s.run(3000);
          assertThat(hasAside(waived)).isTrue();
          NodeHost added = s.cluster.addNode(C);
          s.cluster.markLeaving(waived);
          s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
          added.start();
          s.run(4000);
          assertThat(hasAside(waived)).as("beside its successor").isTrue();
          assertThat(waived.hasStoppedAsWaived()).isTrue();
          waived.setFull(false);
          waived.wipe();
        });
  }

  @Test
  void anEmptyDiskIsRebuiltBesideADeadNodeOnceItsSiteIsSuspended() {
    tell(
        2,
        IMPATIENT,
        s -> {
          siblingAt(s, C).kill();
          s.wipe(C);
          s.run(2000);
          assertThat(s.cluster.replica(C, 0)).isEmpty();
          s.run(4000);
          assertThat(s.cluster.hasRecovered(C)).isTrue();
        });
  }

  @Test
  void anOldDiskBesideADeadNodeKeepsItsReplicaAndRecovers() {
    tell(
        2,
        IMPATIENT,
        s -> {
          var old = s.node(C).copyDisks();
          s.reboot(C);
          s.heal();
          siblingAt(s, C).kill();
          s.restore(C, old);
          s.run(7000);
          assertThat(s.cluster.total("replicas_dropped_total")).isZero();
          assertThat(s.cluster.hasRecovered(C)).isTrue();
        });
  }

  @Test
  void aNodeThatWasDownWhileAnotherWasAddedGivesWay() {
    returnAfterGrowth(true, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWithTheOldClusterFile(boolean rebooted) {
    returnAfterGrowth(false, rebooted);
  }

  @Test
  void andSoItDoesIfNoRunningProcessHasSeenTheAddedNode() {
    tell(
        1,
        IMPATIENT,
        s -> {
          NodeHost old = s.node(C);
          old.kill();
          s.run(4000);
          NodeHost added = s.cluster.addNode(C);
          s.cluster.markLeaving(old);
          s.cluster.hosts().stream()
              .filter(host -> !host.equals(old))
              .forEach(host -> host.reconfigure(s.cluster.topology()));
          added.start();
          s.run(2000);
          added.kill();
          s.restart(A);
          s.restart(B);
          old.start();
          s.run(1500);
          assertThat(old.status().getFirst().replicas()).isEmpty();
          added.start();
          s.run(5000);
          assertThat(added.status().getFirst().counters())
              .as("the successor was never fenced")
              .contains(new Counter("replicas_dropped_total", 0));
          old.reconfigure(s.cluster.topology());
        });
  }

  @Test
  void anOldFileElsewhereThatNamesARemovedNodeHoldsUpNoRebuild() {
    tell(
        2,
        Tuning.DEFAULT,
        s -> {
          NodeHost removed = s.node(C);
          NodeHost outdated = siblingAt(s, B);
          s.cluster.markLeaving(removed);
          Runnable publish =
              () ->
                  s.cluster.hosts().stream()
                      .filter(host -> !host.equals(outdated))
                      .forEach(host -> host.reconfigure(s.cluster.topology()));
          publish.run();
          s.run(3000);
          s.cluster.remove(removed);
          removed.kill();
          publish.run();
          s.wipe(C);
          s.run(3000);
          assertThat(s.cluster.hasRecovered(C)).isTrue();
          outdated.reconfigure(s.cluster.topology());
        });
  }

  private static void returnAfterGrowth(boolean withNewFile, boolean rebooted) {
    tell(
        1,
        IMPATIENT,
        s -> {
          NodeHost old = s.node(C);
          old.kill();
          if (rebooted) {
            old.losePower();
          }
          s.run(4000);
          NodeHost added = s.cluster.addNode(C);
          s.cluster.markLeaving(old);
          s.cluster.hosts().stream()
              .filter(host -> withNewFile || !host.equals(old))
              .forEach(host -> host.reconfigure(s.cluster.topology()));
          added.start();
          s.run(2000);
          old.start();
          s.run(2000);
          assertThat(old.isUp()).isTrue();
          added.kill(); // A short absence gives the place to nobody.
          old.restart();
          s.run(1500);
          added.start();
          s.run(5000);
          assertThat(old.isUp()).isTrue();
          assertThat(s.replica(C).readiness()).isEqualTo(Readiness.SERVING);
          assertThat(added.status().getFirst().counters())
              .as("the successor was never fenced")
              .contains(new Counter("replicas_dropped_total", 0));
          old.reconfigure(s.cluster.topology());
        });
  }

  private static void restartFullOnAnOldDisk(Story s) {
    var old = s.node(C).copyDisks();
    s.succeed(s.first.register(ALICE, C));
    s.node(C).setFull(true);
    s.restore(C, old);
  }

  private static boolean hasAside(NodeHost node) {
    return node.disks().getFirst().list().stream().anyMatch(name -> name.startsWith("aside-"));
  }

  private static NodeHost siblingAt(Story s, int site) {
    return s.cluster.nodes(site).stream()
        .filter(node -> !node.equals(s.node(site)))
        .findFirst()
        .orElseThrow();
  }
}
