package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cancel that may be on its way blocks a return to its MME for 12 s (docs/development/limits.md).
 */
class LostCancelTrapsTest {
  @Test
  void aReturnPastAStalledSocketIsRefusedWithNoEffect() {
    List<Outcome> outcomes = new ArrayList<>();
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.stallTo(s.first, A);
      s.succeed(s.second.register(ALICE, B));
      if (s.world.chance(0.5)) {
        s.awaitCancel(s.first);
      } else {
        s.runUpTo(300);
      }
      outcomes.add(s.await(s.first.register(ALICE, C)).outcome());
      s.assertServedOnlyBy(outcomes.getLast() == Outcome.SUCCESS ? s.first : s.second);
    });
    // In some tellings the cancel takes another socket.
    assertThat(outcomes).containsOnly(Outcome.REFUSED, Outcome.SUCCESS);
  }

  @Test
  void soIsOnePastADeadAgent() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.agent(A).losePower();
      s.succeed(s.second.register(ALICE, B));
      s.runUpTo(1000);
      assertThat(s.await(s.first.register(ALICE, C)).outcome())
          .as("the return")
          .isEqualTo(Outcome.REFUSED);
      s.assertServedOnlyBy(s.second);
    });
  }

  /** A phone tries again 10 s after its refusal (TS 24.301 5.5.1.2.6, T3411). */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 500, 1500, 2500, 5000, 10_000})
  void aPhoneThatIsRefusedSoIsServedAtItsNextTry(int millisBeforeTheReturn) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.agent(A).losePower();
      s.succeed(s.second.register(ALICE, B));
      s.run(millisBeforeTheReturn);
      if (!s.await(s.first.register(ALICE, C)).succeeded()) {
        s.run(10_000);
        assertThat(s.await(s.first.register(ALICE, C)).outcome())
            .as("the next try")
            .isEqualTo(Outcome.SUCCESS);
      }
    });
  }
}
