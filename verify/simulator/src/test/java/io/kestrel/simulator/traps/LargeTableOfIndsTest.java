package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.LostNodeTest.QUICK;
import static io.kestrel.simulator.traps.LostNodeTest.standIn;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.lane.Lane;
import io.kestrel.node.lane.OfferedTable;
import io.kestrel.simulator.cluster.NodeHost;
import io.kestrel.simulator.world.SimSpill;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A node that returns gives its successor a table of INDs that is far larger than a ring. Whatever
 * overflows that ring costs system calls, for which the successor's thread stands still.
 */
class LargeTableOfIndsTest {
  /** Their pieces take longer than the node's probation, so its move back must wait for them. */
  private static final int ROWS = 2_200_000;

  private static final int ROWS_A_STEP = 4000;
  private static final long MAX_STEP_BYTES = 256 << 10;
  private static final int RECORD_BYTES = 16;
  private static final long MME = 77;

  @Test
  void aStandInThatServesTakesItInSmallSteps() {
    Story.tellOnce(
        2,
        QUICK,
        s -> {
          fillAndKill(s);
          s.run(11_000);
          NodeHost standIn = standIn(s, A);
          s.node(A).start();
          assertItTakesAllInSmallSteps(s, standIn);
        });
  }

  @Test
  void soDoesOneThatIsStillRecovering() {
    Story.tellOnce(
        2,
        QUICK,
        s -> {
          NodeHost home = s.node(A);
          NodeHost standIn = LostNodeTest.sibling(s, A);
          fillAndKill(s);
          s.world.poll(() -> s.cluster.total("replicas_rebuilt_total") > 0, 11 * SECOND);
          s.run(200);
          standIn.setSlow(300 * MS);
          home.start();
          s.run(1000);
          assertThat(standIn.laneOf(0).isNew()).isTrue();
          standIn.setSlow(0);
          assertItTakesAllInSmallSteps(s, standIn);
        });
  }

  /** It writes 3.5 or 28 MB a second. The copy's usual pace is 21, and the link takes 100. */
  @ParameterizedTest
  @ValueSource(ints = {750, 6000})
  void aLargeReplicaMovesWhileItKeepsWriting(int rowsATick) {
    Story.tellOnce(
        2,
        QUICK,
        s -> {
          NodeHost old = s.node(A);
          Lane lane = old.laneOf(0);
          fill(s, lane);
          s.cluster.markLeaving(old);
          s.copyFileOut();
          for (int tick = 0; tick < 1000 && lane.isOpen(); tick++) {
            for (int row = 0; row < rowsATick; row++) {
              lane.storeSlot(row, MME + tick % 2, () -> {});
            }
            s.run(10);
          }
          s.run(100);
          assertThat(s.cluster.total("replicas_handed_over_total")).as("moves").isOne();
        });
  }

  /** The simulator fails any turn that touches the whole table. */
  @Test
  void aRetireeReturnsInSteps() {
    Story.tellOnce(
        2,
        QUICK,
        s -> {
          fillAndKill(s);
          s.run(11_000);
          s.seqFrom(A);
          NodeHost standIn = standIn(s, A);
          standIn.kill();
          s.node(A).start();
          s.world.poll(() -> s.cluster.total("replicas_retired") > 0, 5 * SECOND);
          standIn.wipe();
          standIn.start();
          s.heal();
          assertThat(s.cluster.total("retirees_returned_total")).isOne();
          assertThat(rowsOf(s.node(A).laneOf(0))).isGreaterThanOrEqualTo(ROWS);
        });
  }

  private static void fillAndKill(Story s) {
    fill(s, s.node(A).laneOf(0));
    s.node(A).kill();
  }

  private static void fill(Story s, Lane lane) {
    for (int row = 0; row < ROWS; row++) {
      lane.storeSlot(row, MME, () -> {});
      if (row % ROWS_A_STEP == 0) {
        s.run(10);
      }
    }
    s.run(1000);
  }

  private static void assertItTakesAllInSmallSteps(Story s, NodeHost standIn) {
    Lane lane = standIn.laneOf(0);
    for (int tick = 0; tick < 1000; tick++) {
      long before = lane.bytes();
      s.run(10);
      assertThat(lane.bytes() - before).as("one tick's rows").isLessThan(MAX_STEP_BYTES);
      assertThat(standIn.spills()).as("the overflow").allMatch(SimSpill::isEmpty);
    }
    s.heal();
    assertThat(rowsOf(s.node(A).laneOf(0)))
        .as("the rows that came home")
        .isGreaterThanOrEqualTo(ROWS);
  }

  private static int rowsOf(Lane lane) {
    try (OfferedTable table = lane.table()) {
      return IntStream.range(0, table.pieces()).map(i -> table.piece(i).length).sum()
          / RECORD_BYTES;
    }
  }
}
