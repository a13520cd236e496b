package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.simulator.traffic.Reply;
import org.junit.jupiter.api.Test;

/** A node that is short of processors takes turns of over 0.2 s. */
class StarvedNodeTest {
  @Test
  void aShortTurnCostsNoWrite() {
    deleteBesideATurnOf(100);
  }

  @Test
  void norDoesALongOne() {
    deleteBesideATurnOf(330);
  }

  private static void deleteBesideATurnOf(int millis) {
    tell(s -> {
      Reply write = s.operator.delete(ALICE, B);
      s.run(80); // It has read the version, and sent the deletion.
      s.node(B).pause();
      s.run(millis);
      s.heal();
      assertThat(s.await(write).outcome()).as("the write").isEqualTo(Outcome.SUCCESS);
      s.succeed(s.operator.create(ALICE, B));
    });
  }
}
