package io.kestrel.agent.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

/** Two agents of one name report to a host, which keeps the highest number (RFC 7683 5.2.1.3). */
class OverloadReportTest {
  private static final long MS = 1_000_000;

  private final OverloadReport swamped = new OverloadReport(0);
  private final OverloadReport other = new OverloadReport(100 * MS);
  private long millis = 100;
  private long heldSequence;
  private int heldPercent;

  @Test
  void anAgentThatRecoversDoesNotEndAnothersReport() {
    run(2000, false, false);
    assertThat(run(6000, false, true).getMin()).isGreaterThanOrEqualTo(85);
  }

  @Test
  void theReportEndsWhenTheLastAgentHasRecovered() {
    run(2000, false, true);
    assertThat(heldPercent).isEqualTo(95);
    run(3000, true, true);
    assertThat(heldPercent).isZero();
  }

  /** Returns the reductions that the host applied, one for each answer. */
  private IntSummaryStatistics run(int forMillis, boolean swampedAdmits, boolean otherAdmits) {
    var applied = new IntSummaryStatistics();
    for (long end = millis + forMillis; millis < end; millis++) {
      applied.accept(ask(swamped, swampedAdmits));
      applied.accept(ask(other, otherAdmits));
    }
    return applied;
  }

  private int ask(OverloadReport agent, boolean admitted) {
    agent.count(admitted, millis * MS, () -> millis);
    MessageWriter out = new MessageWriter().beginRequest(Command.NOTIFY, 0, 0);
    agent.put(out, true, millis * MS);
    AvpReader avps = new Message().wrap(out.end().toBytes(), 0).avps();
    if (avps.find(Avp.OC_OLR)) {
      long sequence = avps.group().require(Avp.OC_SEQUENCE_NUMBER).int64();
      if (sequence > heldSequence) {
        heldSequence = sequence;
        heldPercent = avps.group().require(Avp.OC_REDUCTION_PERCENTAGE).int32();
      }
    }
    return heldPercent;
  }
}
