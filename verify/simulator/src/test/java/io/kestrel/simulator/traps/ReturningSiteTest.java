package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A site that was alone has its links back. */
class ReturningSiteTest {
  @Test
  @ExpectedToFail(
      value = "It refuses until it has heard the others",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the SRR].*but was: REFUSED")
  void itServesAnSrrAtOnce() {
    queryAfter(0);
  }

  @Test
  void itServesAnSrrWithinASecond() {
    queryAfter(900);
  }

  private static void queryAfter(int millis) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.network.isolate(C);
      s.run(3000);
      s.network.heal();
      s.run(millis);
      assertThat(s.await(s.query(C)).outcome()).as("the SRR").isEqualTo(Outcome.SUCCESS);
    });
  }
}
