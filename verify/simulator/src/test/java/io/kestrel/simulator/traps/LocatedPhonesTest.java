package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Digits;
import io.kestrel.simulator.model.Line;
import io.kestrel.simulator.model.Step;
import io.kestrel.simulator.model.Visit;
import io.kestrel.simulator.traffic.Customers;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fault that can lose no change leaves every phone located, so a bar need not detach it. */
class LocatedPhonesTest {
  private static final int CUSTOMER = Customers.ALL.getFirst();

  @Test
  void aPhoneGetsTextsAfterOneLostDiskAndABarThatIsLifted() {
    tell(s -> {
      Customers customers = s.openCustomers();
      s.succeed(customers.send(CUSTOMER, new Step.Register(1, Visit.USUAL), List.of(A), SECOND));
      s.wipe(B);
      s.heal();
      for (Step step :
          List.of(bar(true), bar(false), new Step.Query(Digits.NONE, Step.NO_CENTRE, false))) {
        s.succeed(customers.send(CUSTOMER, step, List.of(A), SECOND));
      }
    });
  }

  private static Step bar(boolean barred) {
    return new Step.Put(
        new Line(TestSubscribers.packedMsisdn(CUSTOMER), "gold", barred, List.of()));
  }
}
