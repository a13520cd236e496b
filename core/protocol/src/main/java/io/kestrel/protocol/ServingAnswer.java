package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** The answers that came with {@link ServingRequest}. */
public sealed interface ServingAnswer extends Answer.OfNodes {
  /** An MME that has purged the phone counts as none. */
  record Located(long imsi, long msisdn, @Nullable Host mme) implements ServingAnswer {
    static final int TAG = 230;

    static Located decode(Decoder in) {
      return new Located(in.getLong(), in.getLong(), in.getBoolean() ? Host.decode(in) : null);
    }

    @Override
    public void encode(Encoder out) {
      out.putByte(TAG).putLong(imsi).putLong(msisdn).putOptional(mme);
    }
  }
}
