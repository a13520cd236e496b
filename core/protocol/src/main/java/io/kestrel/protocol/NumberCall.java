package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * The fields of a {@link Request.FindNumber}.
 *
 * <pre>
 * tag | msisdn 8 | fresh 1
 * </pre>
 */
public final class NumberCall {
  public static final int TAG = 7;

  public long msisdn;
  public boolean fresh;

  public static void put(Encoder out, long msisdn, boolean fresh) {
    out.putByte(TAG).putLong(msisdn).putBoolean(fresh);
  }

  public NumberCall read(Decoder in) {
    msisdn = in.getLong();
    fresh = in.getBoolean();
    return this;
  }

  public Request.FindNumber toRequest() {
    return new Request.FindNumber(msisdn, fresh);
  }
}
