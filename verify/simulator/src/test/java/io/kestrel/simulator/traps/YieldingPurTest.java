package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With no fault, a PUR should be served whatever else is under way for its subscriber. */
class YieldingPurTest {
  private static final String BUG = "a PUR yields: journal/bug-pur-yields-with-no-fault.md";
  private static final String BUSY = "the PUR's result.*but was: .3004";

  @Test
  void aPurBesideAnAirIsServed() {
    purgeBeside(s -> s.first.fetch(ALICE, A, 1));
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  @FailsOnlyWith(BUSY)
  void aPurBesideANorIsServed() {
    purgeBeside(s -> s.first.notifyReadyForSm(ALICE, A, false));
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  @FailsOnlyWith(BUSY)
  void aPurBesideADeliveredTextIsServed() {
    purgeBeside(s ->
        Unchecked.send(
            s.clients.centre().port(),
            A,
            Unchecked.rdr(s.clients.centre(), ALICE, DeliveryCause.DELIVERED)));
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  @FailsOnlyWith(BUSY)
  void aPurBesideAUlrIsServed() {
    purgeBeside(s -> s.first.register(ALICE, A));
  }

  private static void purgeBeside(Function<Story, Reply> other) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.run(3000);
      Reply purge = Unchecked.send(s.first.port(), C, Unchecked.pur(s.first, ALICE));
      s.run(3);
      s.succeed(other.apply(s));
      assertThat(Unchecked.summary(s.await(purge))).as("the PUR's result").isEqualTo("2001");
      // The checker has not followed the PUR.
      s.succeed(s.first.register(ALICE, A));
    });
  }
}
