package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.sibling;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Release;
import io.kestrel.protocol.Answer;
import io.kestrel.simulator.cluster.Host;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A lone site may have several copies of a partition. A backup must read the latest. */
class LastCopyTest {
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aRebootedStandInsIsReadAndNotThatOfTheNodeWhichItReplaced(
      boolean finalized, boolean bothReboot) {
    Story.tellAt(
        finalized ? Release.CURRENT : Story.AT_LEVEL_7,
        2,
        QUICK,
        s -> {
          if (bothReboot) {
            s.node(A).losePower();
          } else {
            s.node(A).kill();
          }
          s.run(11_000);
          Card card = new Card(s, 1).put(0);
          s.run(1000);
          s.network.isolate(A);
          sibling(s, A).losePower();
          sibling(s, A).start();
          s.runUpTo(1000);
          s.node(A).start();
          assertIsRead(s, card);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inTheMiddleOfAMoveOneCopyIsRead(boolean reboots) {
    Story.tell(
        2,
        QUICK,
        s -> {
          Card card = cutOffInAMove(s);
          if (reboots) {
            s.run(500);
            s.cluster.nodes(A).forEach(Host::losePower);
            s.cluster.nodes(A).forEach(Host::start);
          }
          assertIsRead(s, card);
        });
  }

  private static Card cutOffInAMove(Story s) {
    Card card = new Card(s, 1).put(0);
    s.cluster.markLeaving(s.node(A));
    s.copyFileOut();
    s.world.poll(() -> s.cluster.total("replicas_dropped_total") > 0, 15 * SECOND);
    assertThat(s.cluster.total("replicas_dropped_total")).isPositive();
    s.network.isolate(A);
    return card;
  }

  private static void assertIsRead(Story s, Card card) {
    s.run(4000);
    assertThat(card.readLocally()).isInstanceOf(Answer.Found.class);
    s.agent(A).restart();
    s.run(1000);
    assertThat(card.readLocally()).as("by a new agent").isInstanceOf(Answer.Found.class);
    card.delete();
  }
}
