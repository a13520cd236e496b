package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * The fields of a {@link ToNode.Delivered}.
 *
 * <pre>
 * tag | partition 2 | copyId 8 | outcome 1
 * </pre>
 */
public final class DeliveredReport {
  public static final int TAG = 5;

  private static final CopyOutcome[] OUTCOMES = CopyOutcome.values();

  public int partition;
  public long copyId;
  public CopyOutcome outcome = CopyOutcome.UNWRITTEN;

  public static void put(Encoder out, int partition, long copyId, CopyOutcome outcome) {
    out.putByte(TAG).putShort(partition).putLong(copyId).putEnum(outcome);
  }

  public DeliveredReport read(Decoder in) {
    partition = in.getShort();
    copyId = in.getLong();
    outcome = in.getEnum(OUTCOMES);
    return this;
  }

  public ToNode.Delivered toMessage() {
    return new ToNode.Delivered(partition, copyId, outcome);
  }
}
