package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * The fields of an {@link Answer.Claim}.
 *
 * <pre>
 * tag | imsi 8 | version 4
 * </pre>
 */
public final class ClaimReply {
  public static final int TAG = 7;

  public long imsi;
  public int version;

  public static void put(Encoder out, long imsi, int version) {
    out.putByte(TAG).putLong(imsi).putInt(version);
  }

  public ClaimReply read(Decoder in) {
    imsi = in.getLong();
    version = in.getInt();
    return this;
  }

  public Answer.Claim toAnswer() {
    return new Answer.Claim(imsi, version);
  }
}
