package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/** A request about the nodes that serve a subscriber. It needs level 9. */
public sealed interface ServingRequest extends Request.Keyed {
  /**
   * RIR. Answered with {@link ServingAnswer.Located}. The MSISDN is checked as in {@link
   * Request.RouteSms}.
   */
  record Locate(long imsi, long msisdn) implements ServingRequest {
    @Override
    public long key() {
      return imsi;
    }

    @Override
    public Operation operation() {
      return Operation.RIR;
    }

    static Locate decode(Decoder in) {
      return new Locate(in.getLong(), in.getLong());
    }

    @Override
    public void encode(Encoder out) {
      operation().begin(out).putLong(imsi).putLong(msisdn);
    }
  }
}
