package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.imsi;
import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Result;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Maintenance;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Agents hold back the withdrawals and bars of a range that is routed away. */
class HeldNoticesTest {
  private static final int ROUTED = 40;

  @Test
  @ExpectedToFail(
      value = "journal/bug-held-notices-delay-a-repeat.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[still served].*")
  void theyDoNotDelayTheRepeatOfAnother() {
    tell(
        1,
        Tuning.DEFAULT,
        ROUTED + 1,
        s -> {
          IntStream.rangeClosed(0, ROUTED).forEach(phone -> s.succeed(s.first.register(phone, A)));
          IntStream.of(A, B, C).forEach(site -> s.agent(site).routeAway(imsi(0), imsi(ROUTED - 1)));
          s.run(100);
          IntStream.range(0, ROUTED).forEach(phone -> cancel(s, phone));
          Unchecked.refuseFirst(s.first, 1, Result.TOO_BUSY);
          cancel(s, ROUTED);
          s.run(4000);
          assertThat(s.first.belief(ROUTED).serves()).as("still served").isFalse();
        });
  }

  private static void cancel(Story s, int phone) {
    s.succeed(s.operator.call(A, new Maintenance.Cancel(packedImsi(phone))));
  }
}
