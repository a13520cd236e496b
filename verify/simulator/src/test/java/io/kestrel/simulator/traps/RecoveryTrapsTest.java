package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Release;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.traffic.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that have forgotten something. */
class RecoveryTrapsTest {
  @Test
  void anOldDiskAndALaggingSiteDoNotElectEachOther() {
    tell(s -> {
      s.network.isolate(B);
      var old = s.node(A).copyDisks();
      s.succeed(s.first.register(ALICE, A));
      s.network.isolate(C);
      s.restore(A, old);
      s.network.heal(A, B);
      s.run(3000);
      s.assertFails(s.query(A));
      s.assertFails(s.query(B));
      s.assertRegisteredAt(s.first);
    });
  }

  /** An agent sends such a call only before it has heard of the replica's state. */
  @Test
  void anEmptyReplicaCallsNoNumberUnknown() {
    tell(s -> {
      s.network.isolate(A);
      s.wipe(A);
      s.run(1000);
      var find = new Request.FindNumber(TestSubscribers.packedMsisdn(ALICE), false);
      Endpoint shard = s.cluster.topology().placement(A).getFirst();
      List<Answer> answers = new ArrayList<>();
      s.agent(A).administer((client, done) -> client.callShard(shard, find, done), answers::add);
      s.run(2000);
      assertThat(answers).singleElement().isInstanceOf(Answer.Refused.class);
    });
  }

  @Test
  void anEntryOutlivesTheWipeOfItsAcknowledgerAndTheDeathOfTheOwner() {
    tell(s -> {
      s.network.isolate(C);
      s.succeed(s.first.register(ALICE, B));
      s.wipe(B);
      s.network.heal();
      s.runUpTo(800);
      s.node(A).kill();
      s.run(2000);
      Reply found = s.await(s.query(C));
      assertThat(!found.succeeded() || found.value() == s.first.number()).isTrue();
      s.assertRegisteredAt(s.first);
    });
  }

  @Test
  void threeSitesComeBackFromAPowerLossWithLogsOfThreeLengths() {
    tell(s -> {
      s.network.isolate(C);
      s.succeed(s.first.register(ALICE, A));
      s.network.isolate(B);
      s.second.register(ALICE - 1, A);
      s.run(20);
      assertThat(s.replica(C).appliedIndex()).isLessThan(s.replica(B).appliedIndex());
      s.cluster.hosts().forEach(Host::losePower);
      s.assertRegisteredAt(s.first);
    });
  }

  @Test
  void repeatedPowerLossesDropNoReplicaWhileItsSitesOtherNodeIsDown() {
    tell(
        2,
        Tuning.DEFAULT,
        s -> {
          s.succeed(s.first.register(ALICE, A));
          s.cluster.nodes().forEach(Host::losePower);
          for (int i = 0; i < 40; i++) {
            s.reboot(s.world.between(A, C));
            s.runUpTo(400);
          }
          assertThat(s.cluster.tally().counts()).containsEntry("replicas_dropped_total", 0L);
          s.assertRegisteredAt(s.first);
        });
  }

  @Test
  void aCrashLateInARecoveryDoesNotBringAForgottenEpochBack() {
    tell(s -> {
      s.network.isolate(B);
      var old = s.node(B).copyDisks();
      s.restart(B);
      long forgotten = s.seqFrom(B);
      s.restore(B, old);
      s.network.heal();
      s.runUpTo(900);
      s.node(B).restart();
      s.heal();
      assertThat(s.seqFrom(B)).isGreaterThan(forgotten);
    });
  }

  @Test
  void aWitnessThatStartedAgainDoesNotVouchForALongerOldDisk() {
    tell(s -> {
      for (int i = 0; i < 40; i++) {
        s.succeed(s.first.register(ALICE, A));
      }
      var old = s.node(B).copyDisks();
      s.node(B).losePower();
      s.wipe(B);
      s.heal();
      s.seqFrom(B);
      s.network.isolate(B);
      s.restore(B, old);
      s.run(1000);
      s.assertFails(s.first.fetch(ALICE, B, 1));
    });
  }

  @Test
  void aReplacedProcessThatReturnsIsFencedAndStops() {
    tell(s -> {
      NodeHost old = s.node(A);
      old.kill();
      NodeHost fresh = s.cluster.replace(old);
      s.heal();
      s.succeed(s.first.register(ALICE, A));
      old.start();
      s.await(s.second.register(ALICE - 1, A));
      s.run(3000);
      assertThat(old.isUp()).isFalse();
      fresh.restart(); // The old process had taken its address.
      s.assertRegisteredAt(s.first);
    });
  }

  @Test
  void aTornWriteDoesNotStopAPartitionWhoseThirdSiteIsDead() {
    tell(s -> {
      s.cluster.hosts(C).forEach(Host::kill);
      s.node(A).setSlow(40 * MS);
      s.first.register(ALICE, A);
      s.run(10);
      s.node(A).setSlow(0);
      s.restart(A);
      s.run(2000);
      s.succeed(s.second.register(ALICE, A));
    });
  }

  /** From level 8 on, two reboots at once also take a step that would hide a lower one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveriesAtOnceEachGoAboveTheOthersCeiling(boolean finalized) {
    Story.tellAt(
        finalized ? Release.CURRENT : Story.AT_LEVEL_7,
        1,
        Tuning.DEFAULT,
        s -> {
          long headroom = Tuning.DEFAULT.ceilingEpochs();
          long ceiling = s.replica(C).ceiling();
          s.reboot(A);
          s.runUpTo(30);
          s.reboot(B);
          s.heal();
          // Whichever recovered last has applied both commands.
          long epoch = Math.max(s.replica(A).epoch(), s.replica(B).epoch());
          assertThat(epoch).isGreaterThan(ceiling + 1 + headroom);
          long before = s.seqFrom(B);
          s.wipe(B);
          s.heal();
          assertThat(s.seqFrom(B)).isGreaterThan(before);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 1500})
  void twoCopiesThatBothBelongElsewhereSettleWhichRecovers(int millis) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      NodeHost old = s.node(C);
      moveToNewNode(s, C);
      while (s.cluster.replica(C, 0).isEmpty()) {
        s.run(1);
      }
      old.losePower();
      s.runUpTo(millis);
      s.cluster.nodes().forEach(NodeHost::losePower);
      moveToNewNode(s, C);
      for (int reboots = s.world.between(0, 2); reboots > 0; reboots--) {
        old.start();
        s.run(1000);
        old.losePower();
      }
      s.assertRegisteredAt(s.first);
    });
  }

  private static void moveToNewNode(Story s, int site) {
    NodeHost leaving = s.node(site);
    NodeHost added = s.cluster.addNode(site);
    s.cluster.markLeaving(leaving);
    s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
    added.start();
  }
}
