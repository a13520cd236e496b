package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.simulator.traffic.Reply;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A site that was alone has its links back. */
class ReturningSiteTest {
  @Test
  void itServesAnSrrAtOnce() {
    queryAfter(0);
  }

  @Test
  void itServesAnSrrWithinASecond() {
    queryAfter(900);
  }

  @Test
  void whileItIsAloneOnlyAnSrrWaitsForItsRefusal() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.network.isolate(C);
      s.run(3000);
      Reply srr = s.query(C);
      Reply ulr = s.first.register(ALICE, C);
      s.run(20);
      assertThat(ulr.outcome()).as("the ULR").isEqualTo(Outcome.REFUSED);
      s.run(410);
      assertThat(srr.outcome()).as("the SRR").isEqualTo(Outcome.REFUSED);
    });
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/returning-site-refuses-for-a-moment.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the new SIM's vectors]")
  void itAuthenticatesANewSimAtOnce() {
    fetchForANewSimAfter(0);
  }

  @Test
  void itAuthenticatesANewSimWithinASecond() {
    fetchForANewSimAfter(900);
  }

  private static void fetchForANewSimAfter(int millis) {
    tell(s -> {
      s.run(1000);
      s.network.isolate(C);
      s.run(3000);
      Card card = new Card(s, 1).put(0);
      s.network.heal();
      s.run(millis);
      assertThat(card.fetch(C, 1)).as("the new SIM's vectors").isNotEmpty();
      card.delete();
    });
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
