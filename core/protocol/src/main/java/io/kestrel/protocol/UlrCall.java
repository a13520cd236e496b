package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.LittleEndian;

/**
 * The fields of a {@link Request.UpdateLocation}.
 *
 * <pre>
 * tag | imsi 8 | mme | requestKey 8 | connection 8 | retransmitted 1 | ratRestriction 4 | flags 2
 *     | + device | + visit
 * </pre>
 */
public final class UlrCall {
  public static final int TAG = 2;

  private static final int DEVICE = 1;
  private static final int VISIT = 2;

  public long imsi;

  /** Nearly always an object that was there before. */
  public ServingNode mme = ServingNode.NOBODY;

  public long requestKey;
  public long connection;
  public boolean retransmitted;
  public int ratRestriction;
  public int flags;
  public long device;
  public long visit;

  public static void put(
      Encoder out,
      long imsi,
      ServingNode mme,
      long requestKey,
      long connection,
      boolean retransmitted,
      int ratRestriction,
      int flags,
      long device,
      long visit) {
    mme.encode(out.putByte(TAG).putLong(imsi));
    int at = out.claim(21);
    byte[] bytes = out.array();
    LittleEndian.putLong(bytes, at, requestKey);
    LittleEndian.putLong(bytes, at + 8, connection);
    bytes[at + 16] = (byte) (retransmitted ? 1 : 0);
    LittleEndian.putInt(bytes, at + 17, ratRestriction);
    out.putShort(flags).putAdded(DEVICE, device, Digits.NONE).putAdded(VISIT, visit, Visit.NONE);
  }

  public UlrCall read(Decoder in) {
    imsi = in.getLong();
    mme = ServingNode.decode(in);
    requestKey = in.getLong();
    connection = in.getLong();
    retransmitted = in.getBoolean();
    ratRestriction = in.getInt();
    flags = in.getShort();
    device = in.getAdded(DEVICE, Digits.NONE);
    visit = in.getAdded(VISIT, Visit.NONE);
    return this;
  }

  public Request.UpdateLocation toRequest() {
    return new Request.UpdateLocation(
        imsi, mme, requestKey, connection, retransmitted, ratRestriction, flags, device, visit);
  }
}
