package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.simulator.traffic.Reply;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two ULRs of one phone wait together while TCP mends a loss. */
class StalledUlrsTest {
  @Test
  @ExpectedToFail(
      value = "A ULR that is half a second old yields even to an older one",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the later ULR].*but was: (IN_DOUBT|REFUSED)")
  void theLaterOneIsServed() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, C));
      s.runUpTo(40);
      s.stall(s.node(B), s.node(A));
      s.second.register(ALICE, B);
      s.run(80);
      Reply later = s.first.register(ALICE, B);
      s.run(470);
      s.heal();
      assertThat(s.await(later).outcome()).as("the later ULR").isEqualTo(Outcome.SUCCESS);
    });
  }
}
