package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.LittleEndian;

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
    int at = out.claim(17);
    byte[] bytes = out.array();
    bytes[at] = TAG;
    LittleEndian.putLong(bytes, at + 1, id);
    LittleEndian.putLong(bytes, at + 9, arrivedNanos);
    return out;
  }

  public CallHead read(Decoder in) {
    id = in.getLong();
    arrivedNanos = in.getLong();
    return this;
  }
}
