package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.SickSiteTest.IMPATIENT;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Counter;
import io.kestrel.simulator.cluster.NodeHost;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is still known of a disk that was lost. */
class EmptyDiskTest {
  private static final Counter BEING_FILLED = new Counter("replicas_being_filled", 1);

  @Test
  void itIsNotFilledFromAHostThatWasReplaced() {
    emptyBesideAReplacedHost(1, _ -> {}, _ -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsANewMachineWhoseSiblingHasSeenTheSuccessor(boolean oldHostReboots) {
    emptyBesideAReplacedHost(
        2, oldHostReboots ? NodeHost::losePower : _ -> {}, NodeHost::losePower);
  }

  /** A sibling that has restarted knows only the old host, and is no better than none. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void norIsOneAtASiteThatRemembersNothing(int nodesPerSite) {
    tell(
        nodesPerSite,
        IMPATIENT,
        s -> {
          s.cluster.nodes(C).forEach(NodeHost::kill);
          s.run(4500);
          NodeHost old = s.node(A);
          old.kill();
          NodeHost successor = replace(s, old);
          s.succeed(s.first.register(ALICE, B));
          successor.kill();
          s.cluster.nodes(B).forEach(NodeHost::losePower);
          old.start();
          s.cluster.nodes(B).stream().filter(n -> !n.equals(s.node(B))).forEach(NodeHost::start);
          s.run(1000);
          s.wipe(B);
          s.run(4000);
          assertThat(s.replica(B).appliedIndex()).isZero();
          assertThat(s.cluster.awaitsItsLostDisk(B)).isTrue();
          old.kill();
          s.node(B).kill();
          successor.start();
          s.node(B).start();
          s.run(2000);
          long epoch = s.replica(A).epoch();
          s.waiveAnyLostDisk(B);
          s.assertRegisteredAt(s.first);
          assertThat(s.replica(A).epoch()).as("a waiver's jump").isGreaterThan(epoch + 1024);
        });
  }

  @Test
  void aNewMachineNeedsNoOperatorIfASiblingRemembersItsPredecessor() {
    tell(
        2,
        IMPATIENT,
        s -> {
          s.cluster.nodes(C).forEach(NodeHost::kill);
          s.run(4500);
          s.node(B).losePower();
          s.wipe(B);
          s.run(4000);
          s.succeed(s.first.register(ALICE, B));
        });
  }

  @Test
  void itDoesIfThatSiblingWasCutOffWhileAHostWasReplaced() {
    Story.tellOnce(
        2,
        IMPATIENT,
        s -> {
          s.cluster.nodes(C).forEach(NodeHost::kill);
          s.run(4500);
          NodeHost old = s.node(A);
          s.cutOff(LostNodeTest.sibling(s, B));
          old.kill();
          s.run(2000);
          NodeHost successor = replace(s, old);
          s.succeed(s.first.register(ALICE, B));
          s.run(60_000);
          successor.kill();
          s.node(B).losePower();
          s.network.rejoin();
          old.start();
          s.wipe(B);
          s.run(4000);
          assertThat(s.cluster.awaitsItsLostDisk(B)).isTrue();
          old.kill();
          s.node(B).kill();
          successor.start();
          s.waiveLostDisksOnAlarm(B);
          s.assertRegisteredAt(s.first);
        });
  }

  private static void emptyBesideAReplacedHost(
      int nodesPerSite, Consumer<NodeHost> toTheReplaced, Consumer<NodeHost> toTheEmptied) {
    tell(
        nodesPerSite,
        IMPATIENT,
        s -> {
          s.cluster.nodes(C).forEach(NodeHost::kill);
          s.run(4500);
          NodeHost old = s.node(A);
          old.kill();
          toTheReplaced.accept(old);
          NodeHost successor = replace(s, old);
          s.succeed(s.first.register(ALICE, B));
          successor.kill();
          toTheEmptied.accept(s.node(B));
          s.wipe(B);
          old.start();
          s.run(4000);
          assertThat(s.replica(B).appliedIndex()).isZero();
          old.kill();
          s.assertRegisteredAt(s.first);
        });
  }

  private static NodeHost replace(Story s, NodeHost old) {
    NodeHost successor = s.cluster.replace(old);
    successor.start();
    s.run(2000);
    s.waiveAnyLostDisk(A);
    s.run(2000);
    return successor;
  }

  /** The witness is gone, and so is b's memory. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImageThatIsBootedShowsAsLostAndAPlainRebootDoesNot(boolean image) {
    tell(s -> {
      var old = s.node(A).copyDisks();
      s.succeed(s.first.register(ALICE, A));
      s.run(1000);
      s.succeed(s.first.register(ALICE, B));
      s.run(100);
      s.node(B).losePower();
      s.succeed(s.second.register(ALICE, A));
      s.node(C).kill();
      s.node(A).losePower();
      s.restore(A, image ? old : s.node(A).copyDisks());
      s.node(B).start();
      s.run(1500);
      assertThat(s.node(A).status().getFirst().counters().contains(BEING_FILLED)).isEqualTo(image);
      assertThat(s.node(B).status().getFirst().counters()).doesNotContain(BEING_FILLED);
      s.assertRegisteredAt(s.second);
    });
  }

  @Test
  void itShowsUntilItIsFilledThoughItHasEntriesAndReboots() {
    tell(s -> {
      s.wipe(B);
      s.world.runUntil(
          () -> s.cluster.replica(B, 0).filter(r -> r.appliedIndex() > 0).isPresent(), 5 * SECOND);
      s.network.isolate(B);
      s.run(100);
      s.reboot(B);
      s.run(500);
      assertThat(s.node(B).status().getFirst().counters()).contains(BEING_FILLED);
      s.heal();
      s.network.isolate(B);
      s.reboot(B);
      s.run(500);
      assertThat(s.node(B).status().getFirst().counters()).doesNotContain(BEING_FILLED);
    });
  }
}
