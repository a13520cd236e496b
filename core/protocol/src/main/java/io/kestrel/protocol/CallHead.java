package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * What comes before the request in a call.
 *
 * <pre>
 * tag | id 8 | arrivedNanos 8 | request
 * </pre>
 */
public final class CallHead {
  public static final int TAG = 2;

  public long id;
  public long arrivedNanos;

  public static Encoder put(Encoder out, long id, long arrivedNanos) {
    return out.putByte(TAG).putLong(id).putLong(arrivedNanos);
  }

  public CallHead read(Decoder in) {
    id = in.getLong();
    arrivedNanos = in.getLong();
    return this;
  }
}
