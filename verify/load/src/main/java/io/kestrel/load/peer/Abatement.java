package io.kestrel.load.peer;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.util.random.RandomGenerator;

/** An MME's side of DOIC, with the loss algorithm (RFC 7683 6.3). */
final class Abatement {
  private long sequence;
  private int percent;
  private long untilNanos;

  static void offer(MessageWriter out) {
    out.beginGroup(Avp.OC_SUPPORTED_FEATURES).endGroup();
  }

  void read(Message answer, long nowNanos) {
    AvpReader avps = answer.avps();
    if (avps.find(Avp.OC_OLR)) {
      long number = avps.group().require(Avp.OC_SEQUENCE_NUMBER).int64();
      if (number > sequence) {
        sequence = number;
        percent = avps.group().require(Avp.OC_REDUCTION_PERCENTAGE).int32();
        untilNanos =
            nowNanos + 1_000_000_000L * avps.group().require(Avp.OC_VALIDITY_DURATION).int32();
      }
    }
  }

  boolean withholds(RandomGenerator random, long nowNanos) {
    return percent > 0 && nowNanos - untilNanos < 0 && random.nextInt(100) < percent;
  }
}
