package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.aka.Sqn;
import io.kestrel.node.Tuning;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.Disk;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Reboots inside a site that is alone. The checker sees any SQN that repeats. */
class SealTrapsTest {
  private static final Tuning SMALL =
      new Tuning(32, 16, 16_384, 4096, 1 << 20, 1 << 20, 3 * SECOND, 60 * SECOND);

  @Test
  void aNodeOfALoneSiteRebootsAgainAndAgain() {
    tellAlone(s -> {
      long seq = s.seqFrom(A);
      for (int reboots = 0; reboots < 4; reboots++) {
        s.reboot(A);
        s.run(3500);
        long next = s.seqFrom(A);
        assertThat(next).isGreaterThan(seq);
        seq = next;
      }
      s.assertFails(s.first.register(ALICE, A));
      s.heal();
      assertThat(s.seqFrom(A)).isGreaterThan(seq);
    });
  }

  @Test
  void anOriginalThatReturnsKeepsOffTheHalfThatItsCopyUsed() {
    tellAlone(s -> {
      int half = indFrom(s) / 5;
      NodeHost original = s.node(A);
      s.run(100);
      original.kill();
      runCopyOf(s, original);
      holder(s).restart();
      for (int restarts = 0; restarts < 3; restarts++) {
        original.restart();
        s.run(3500);
        assertThat(indFrom(s) / 5).isEqualTo(half);
      }
      original.kill();
    });
  }

  @Test
  void anOriginalThatReturnsDoesNotSealTheHalfThatItsCopyUsed() {
    tellAlone(SealTrapsTest::assertNoSealAfterACopyHasRun);
  }

  @Test
  void norDoesAnOriginalThatASealHadOpened() {
    tellAlone(s -> {
      s.reboot(A);
      s.run(3500);
      assertNoSealAfterACopyHasRun(s);
    });
  }

  @Test
  void aSealThatLeftWithItsHolderBarsItsHalf() {
    tellAlone(s -> {
      int half = indFrom(s) / 5;
      NodeHost gone = holder(s);
      gone.losePower();
      s.cluster.remove(gone);
      s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
      s.run(200);
      s.restart(A);
      assertThat(indFrom(s) / 5).isEqualTo(half);
    });
  }

  @Test
  void aLostSealBarsItsHalfUntilTheLogHasPassedTheCeiling() {
    tellAlone(s -> {
      long ceiling = s.replica(A).ceiling();
      holder(s).losePower();
      holder(s).start();
      s.run(3500);
      int half = indFrom(s) / 5;
      assertThat(s.cluster.total("seals_left_total")).isEqualTo(1);
      s.heal();
      s.run(500);
      assertThat(s.replica(A).epoch()).isEqualTo(ceiling + 1);
      s.restart(A);
      s.heal();
      assertThat(indFrom(s) / 5).isNotEqualTo(half);
      isolate(s);
      s.reboot(A);
      s.run(3500);
      s.seqFrom(A);
    });
  }

  @Test
  void aRebootChangesTheHalfOnce() {
    tellAlone(s -> {
      int before = indFrom(s) / 5;
      s.reboot(A);
      s.run(3500);
      int after = indFrom(s) / 5;
      assertThat(after).isNotEqualTo(before);
      s.heal();
      s.run(500);
      assertThat(indFrom(s) / 5).isEqualTo(after);
    });
  }

  @Test
  void aDiskFromBeforeTheSplitNeverAnswers() {
    tell(
        2,
        Tuning.DEFAULT,
        s -> {
          List<Disk.Copy> old = s.node(A).copyDisks();
          isolate(s);
          assertSilentWith(s, old);
        });
  }

  @Test
  void aDiskFromAnEarlierSplitNeverAnswers() {
    tellAlone(s -> {
      List<Disk.Copy> old = s.node(A).copyDisks();
      s.heal();
      s.succeed(s.operator.delete(ALICE, B));
      s.network.isolate(A);
      s.runUpTo(1500);
      assertSilentWith(s, old);
    });
  }

  @Test
  void aDiskThatLacksAFlushOfThisSplitNeverAnswers() {
    tellAlone(s -> {
      List<Disk.Copy> old = s.node(A).copyDisks();
      s.succeed(s.second.fetch(ALICE, A, 1));
      s.run(200);
      assertSilentWith(s, old);
    });
  }

  @Test
  void nothingIsAppliedUntilTheHolderHasGivenTheSealBack() {
    tellAlone(s -> {
      long applied = s.replica(A).appliedIndex();
      holder(s).pause();
      s.network.heal();
      s.run(3000);
      s.succeed(s.first.register(ALICE, A));
      assertThat(indFrom(s) / 10).as("the site that issues").isNotEqualTo(A);
      assertThat(s.replica(A).appliedIndex()).isEqualTo(applied);
      assertThat(s.cluster.total("seal_awaits_node")).isEqualTo(holder(s).id());
    });
  }

  @Test
  void aHolderThatIsTakenOutOfTheClusterIsNotWaitedFor() {
    tellAlone(s -> {
      NodeHost gone = holder(s);
      gone.losePower();
      s.cluster.remove(gone);
      s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
      s.heal();
      s.seqFrom(A);
    });
  }

  @Test
  void aLaneKeepsItsHalfWhileItsHolderIsSilent() {
    tellAlone(s -> {
      int half = indFrom(s) / 5;
      s.run(100);
      s.node(A).kill();
      List<Disk.Copy> old = s.node(A).copyDisks();
      holder(s).pause();
      s.node(A).start();
      s.run(1200);
      assertThat(indFrom(s) / 5).isEqualTo(half);
      s.node(A).losePower();
      holder(s).resume();
      s.restore(A, old);
      s.run(3500);
      assertThat(indFrom(s) / 5).isNotEqualTo(half);
    });
  }

  @Test
  void aLaneChangesItsHalfOnceItHasTheSealBack() {
    tellAlone(s -> {
      int half = indFrom(s) / 5;
      s.node(A).kill();
      List<Disk.Copy> old = s.node(A).copyDisks();
      s.restart(A);
      assertThat(indFrom(s) / 5).isNotEqualTo(half);
      assertSilentWith(s, old);
    });
  }

  @Test
  void aPutThatArrivesLateRevivesNoSeal() {
    tell(
        2,
        Tuning.DEFAULT,
        s -> {
          s.seqFrom(A);
          s.run(1000);
          s.network.isolate(A);
          s.run(550);
          s.stall(s.node(A), holder(s));
          assertThat(s.cluster.total("seals_left_total")).isZero();
          s.run(200);
          assertThat(s.cluster.total("seals_left_total")).isEqualTo(1);
          List<Disk.Copy> old = s.node(A).copyDisks();
          s.restart(A);
          s.run(3500);
          s.seqFrom(A);
          s.network.sockets().forEach(socket -> socket.setStalled(false));
          s.run(50);
          assertSilentWith(s, old);
        });
  }

  @Test
  void aLaneThatASealOpenedTakesNoFurtherEpoch() {
    tell(
        2,
        SMALL,
        s -> {
          isolate(s);
          s.reboot(A);
          s.run(3500);
          long seq = s.seqFrom(A);
          for (int vectors = 1; vectors + 5 <= SMALL.windowSeqs(); vectors += 5) {
            assertThat(Sqn.seq(s.succeed(s.first.fetch(ALICE, A, 5)).value()))
                .isEqualTo(seq + vectors);
            s.run(60);
          }
          s.assertFails(s.first.fetch(ALICE, A, 5));
        });
  }

  @Test
  void eachSealOpensOneLane() {
    tellAlone(s -> {
      s.node(A).losePower();
      List<Disk.Copy> old = s.node(A).copyDisks();
      s.node(A).start();
      s.run(3500);
      s.seqFrom(A);
      assertSilentWith(s, old);
    });
  }

  @Test
  void aLaneThatASealOpenedClosesBeforeItCatchesUp() {
    tellAlone(s -> {
      s.reboot(A);
      s.run(3500);
      s.seqFrom(A);
      s.run(100);
      List<Disk.Copy> old = s.node(A).copyDisks();
      s.succeed(s.first.register(ALICE, B));
      s.heal();
      s.seqFrom(A);
      s.network.isolate(A);
      assertSilentWith(s, old);
    });
  }

  @Test
  void aPowerCutInMidFlushLeavesAnIntactDiskUsable() {
    tellAlone(s -> {
      s.node(A).setSlow(30 * MS);
      for (int turn = s.world.between(2, 9); turn > 0; turn--) {
        s.succeed((turn % 2 == 0 ? s.first : s.second).fetch(ALICE, A, 1));
        s.runUpTo(60);
      }
      s.reboot(A);
      s.run(3500);
      s.seqFrom(A);
    });
  }

  @Test
  void aRebootAtASiteOfOneMachineWaitsForTheHeal() {
    tell(s -> {
      isolate(s);
      assertSilentWith(s, s.node(A).copyDisks());
    });
  }

  private static void tellAlone(Consumer<Story> plot) {
    tell(
        2,
        Tuning.DEFAULT,
        s -> {
          isolate(s);
          plot.accept(s);
        });
  }

  private static void isolate(Story s) {
    s.seqFrom(A);
    s.network.isolate(A);
    s.run(1500);
  }

  private static void assertSilentWith(Story s, List<Disk.Copy> disks) {
    s.node(A).losePower();
    s.restore(A, disks);
    s.run(3500);
    s.assertFails(s.first.fetch(ALICE, A, 1));
  }

  /** A spare machine opens by the seal on a copy of the disks, issues a vector, and is lost. */
  private static void runCopyOf(Story s, NodeHost original) {
    List<Disk.Copy> copies = original.copyDisks();
    NodeHost spare = s.cluster.replace(original);
    s.restore(A, copies);
    s.run(3500);
    s.seqFrom(A);
    spare.kill();
  }

  private static void assertNoSealAfterACopyHasRun(Story s) {
    NodeHost original = s.node(A);
    s.run(100);
    original.pause();
    runCopyOf(s, original);
    holder(s).restart();
    original.reclaimAddress();
    original.resume();
    s.run(3500);
    original.losePower();
    original.start();
    s.run(3500);
    s.assertFails(s.first.fetch(ALICE, A, 1));
    original.kill();
  }

  private static int indFrom(Story s) {
    return Sqn.ind(s.succeed(s.first.fetch(ALICE, A, 1)).value());
  }

  private static NodeHost holder(Story s) {
    return s.cluster.nodes(A).stream()
        .filter(node -> !node.equals(s.node(A)))
        .findFirst()
        .orElseThrow();
  }
}
