package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * What surrounds the answer in a reply.
 *
 * <pre>
 * tag | id 8 | answer | + successor
 * </pre>
 */
public final class ReplyHead {
  public static final int TAG = 3;

  /** The answer has the lower fields. */
  private static final int SUCCESSOR = 200;

  private ReplyHead() {}

  public static Encoder put(Encoder out, long id) {
    return out.putByte(TAG).putLong(id);
  }

  public static long readId(Decoder in) {
    return in.getLong();
  }

  /** Follows the answer. */
  public static void putSuccessor(Encoder out, long imsi) {
    out.putAdded(SUCCESSOR, imsi, Digits.NONE);
  }

  /** Call it once the answer has been read. */
  public static long readSuccessor(Decoder in) {
    return in.getAdded(SUCCESSOR, Digits.NONE);
  }
}
