package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.LittleEndian;
import org.jspecify.annotations.Nullable;

/**
 * What comes before the notice in a {@link ToAgent.Deliver}. {@link Notice.Cancel#of} makes no
 * object, and neither does reading a cancel.
 *
 * <pre>
 * tag | partition 2 | copyId 8 | connection 8 | deadlineNanos 8 | imsi 8 | 1, no host or one | notice
 * </pre>
 */
public final class DeliverHead {
  public static final int TAG = 4;

  public int partition;
  public long copyId;
  public long connection;
  public long deadlineNanos;
  public long imsi;
  public @Nullable Host behindRelay;

  public static Encoder put(
      Encoder out,
      int partition,
      long copyId,
      long connection,
      long deadlineNanos,
      long imsi,
      @Nullable Host behindRelay) {
    int at = out.putByte(TAG).putShort(partition).claim(4 * Long.BYTES);
    byte[] bytes = out.array();
    LittleEndian.putLong(bytes, at, copyId);
    LittleEndian.putLong(bytes, at + Long.BYTES, connection);
    LittleEndian.putLong(bytes, at + 2 * Long.BYTES, deadlineNanos);
    LittleEndian.putLong(bytes, at + 3 * Long.BYTES, imsi);
    return out.putOptional(behindRelay);
  }

  public DeliverHead read(Decoder in) {
    partition = in.getShort();
    copyId = in.getLong();
    connection = in.getLong();
    deadlineNanos = in.getLong();
    imsi = in.getLong();
    behindRelay = in.getBoolean() ? Host.decode(in) : null;
    return this;
  }

  public ToAgent.Deliver toMessage(Notice notice) {
    return new ToAgent.Deliver(
        partition, copyId, connection, deadlineNanos, imsi, behindRelay, notice);
  }
}
