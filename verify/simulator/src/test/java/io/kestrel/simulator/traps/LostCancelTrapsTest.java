package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A phone that returns to its MME should be served at once. The same stories in {@link
 * CancelTrapsTest} guard everything but that.
 */
class LostCancelTrapsTest {
  private static final String BUG = "A cancel that may be on its way blocks its MME for 12 s";

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the return].*but was: REFUSED")
  void anMmeThatReturnsPastAStalledSocketIsServed() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.stallTo(s.first, A);
      s.succeed(s.second.register(ALICE, B));
      if (s.world.chance(0.5)) {
        s.awaitCancel(s.first);
      } else {
        s.runUpTo(300);
      }
      assertThat(s.await(s.first.register(ALICE, C)).outcome())
          .as("the return")
          .isEqualTo(Outcome.SUCCESS);
    });
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the return].*but was: REFUSED")
  void anMmeThatReturnsPastADeadAgentIsAnsweredInTime() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.agent(A).losePower();
      s.succeed(s.second.register(ALICE, B));
      s.runUpTo(1000);
      assertThat(s.await(s.first.register(ALICE, C)).outcome())
          .as("the return")
          .isEqualTo(Outcome.SUCCESS);
    });
  }
}
