package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.protocol.Readiness;
import io.kestrel.simulator.cluster.Host;
import io.kestrel.simulator.cluster.NodeHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site that fails while site C moves its replica from one node to another. */
class MoveTrapsTest {

  private static final int SUBSCRIBERS = 60;

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void theOtherTwoSitesGoOnAndFinishAMoveThatHasArrived(int lost) {
    tell(s -> {
      beginMove(s);
      awaitArrival(s);
      s.runUpTo(100);
      s.cluster.hosts(lost).forEach(Host::pause);
      s.run(2500);
      s.succeed(s.first.register(ALICE, C));
      assertThat(s.cluster.hasRecovered(C)).isTrue();
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void theOtherTwoSitesGoOnAtAnyMomentOfAMove(int lost) {
    tell(s -> {
      beginMove(s);
      s.runUpTo(600);
      s.cluster.hosts(lost).forEach(Host::pause);
      s.run(2500);
      s.succeed(s.first.register(ALICE, A + B - lost));
    });
  }

  /** The owner's report to the new replica names entries that it will never send. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOtherTwoSitesGoOnWhenABusyOwnerFailsAfterItsReport(boolean onlyItsDisk) {
    tell(
        1,
        Tuning.DEFAULT,
        SUBSCRIBERS,
        s -> {
          beginMove(s);
          awaitArrival(s);
          s.node(A).setSlow(40 * MS);
          for (int subscriber = ALICE + 1; s.replica(C).term() == 0; subscriber++) {
            s.first.register(subscriber, A);
            s.run(10);
          }
          s.node(A).setSlow(8000 * MS);
          if (!onlyItsDisk) {
            s.cluster.hosts(A).forEach(Host::pause);
          }
          s.run(4000);
          s.succeed(s.first.register(ALICE, B));
        });
  }

  /** The simulation's checker fails the story if an acknowledged registration is missing. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsAcknowledgedAroundTheArrivalOutlivesTheOwnersDisk(boolean oldNodeRestarts) {
    tell(
        1,
        Tuning.DEFAULT,
        SUBSCRIBERS,
        s -> {
          NodeHost old = s.node(C);
          beginMove(s);
          awaitArrival(s);
          s.cluster.hosts(B).forEach(Host::kill);
          if (oldNodeRestarts) {
            old.restart();
          }
          for (int subscriber = ALICE; subscriber < SUBSCRIBERS; subscriber++) {
            s.first.register(subscriber, A);
            s.run(4);
          }
          s.wipe(A);
          s.heal();
          for (int subscriber = ALICE; subscriber < SUBSCRIBERS; subscriber++) {
            s.succeed(s.clients.centre().query(subscriber, B));
          }
        });
  }

  @Test
  void aMoveEndsThoughItsOldNodeRebootsBeforeTheEnd() {
    tell(s -> {
      NodeHost old = s.node(C);
      beginMove(s);
      for (int millis = 0; !isLeaving(old); millis++) {
        assertThat(millis).as("the wait for the move").isLessThan(10_000);
        s.run(1);
      }
      s.runUpTo(150);
      old.losePower();
      old.start();
      s.run(5000);
      assertThat(s.cluster.hasRecovered(C)).isTrue();
    });
  }

  private static boolean isLeaving(NodeHost node) {
    return node.status().getFirst().replicas().getFirst().readiness() == Readiness.GONE;
  }

  private static void beginMove(Story s) {
    NodeHost leaving = s.node(C);
    NodeHost added = s.cluster.addNode(C);
    s.cluster.markLeaving(leaving);
    s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
    added.start();
  }

  private static void awaitArrival(Story s) {
    for (int millis = 0; s.cluster.replica(C, 0).isEmpty(); millis++) {
      assertThat(millis).as("the wait for the replica").isLessThan(10_000);
      s.run(1);
    }
  }
}
