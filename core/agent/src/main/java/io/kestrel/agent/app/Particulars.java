package io.kestrel.agent.app;

import io.kestrel.codec.LittleEndian;

/**
 * What one request adds to its {@link Form}. Each thread reuses one of these, and a request under
 * way keeps its own as bytes.
 *
 * <pre>
 *  0  imsi
 *  8  msisdn
 * 16  requestKey
 * 24  device
 * 32  visit
 * 40  vectors | flags
 * </pre>
 */
public final class Particulars {
  public static final int BYTES = 44;

  private static final int NO_ATTACH = 1 << 8;
  private static final int STORES = 1 << 9;

  public long imsi;
  public long msisdn;

  /** An AIR's count of vectors for E-UTRAN. */
  public int vectors;

  // A ULR's, as Request.UpdateLocation has them.
  public long requestKey;
  public long device;
  public long visit;
  public boolean noAttach;

  /** Whether an SRR has found the phone absent, and is now to store its centre. */
  public boolean stores;

  public void save(byte[] bytes, int at) {
    LittleEndian.putLong(bytes, at, imsi);
    LittleEndian.putLong(bytes, at + 8, msisdn);
    LittleEndian.putLong(bytes, at + 16, requestKey);
    LittleEndian.putLong(bytes, at + 24, device);
    LittleEndian.putLong(bytes, at + 32, visit);
    LittleEndian.putInt(
        bytes, at + 40, vectors | (noAttach ? NO_ATTACH : 0) | (stores ? STORES : 0));
  }

  public void load(byte[] bytes, int at) {
    imsi = LittleEndian.getLong(bytes, at);
    msisdn = LittleEndian.getLong(bytes, at + 8);
    requestKey = LittleEndian.getLong(bytes, at + 16);
    device = LittleEndian.getLong(bytes, at + 24);
    visit = LittleEndian.getLong(bytes, at + 32);
    int flags = LittleEndian.getInt(bytes, at + 40);
    vectors = flags & 0xff;
    noAttach = (flags & NO_ATTACH) != 0;
    stores = (flags & STORES) != 0;
  }
}
