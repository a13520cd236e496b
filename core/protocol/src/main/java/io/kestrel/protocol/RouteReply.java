package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;

/**
 * The fields of an {@link Answer.SmsRoute}.
 *
 * <pre>
 * tag | imsi 8 | mme | mwdStatus 1 | + msisdn | + absence | + mpsPriority
 * </pre>
 */
public final class RouteReply {
  public static final int TAG = 5;

  private static final int MSISDN = 1;
  private static final int ABSENCE = 2;
  private static final int MPS_PRIORITY = 3;

  public long imsi;
  public long msisdn;

  /** Nearly always an object that was there before. */
  public ServingNode mme = ServingNode.NOBODY;

  public int absence;
  public int mwdStatus;
  public int mpsPriority;

  public static void put(
      Encoder out,
      long imsi,
      long msisdn,
      ServingNode mme,
      int absence,
      int mwdStatus,
      int mpsPriority) {
    mme.encode(out.putByte(TAG).putLong(imsi));
    out.putByte(mwdStatus)
        .putAdded(MSISDN, msisdn, Digits.NONE)
        .putAdded(ABSENCE, absence, Absence.UNEXPLAINED)
        .putAdded(MPS_PRIORITY, mpsPriority, 0);
  }

  public RouteReply read(Decoder in) {
    imsi = in.getLong();
    mme = ServingNode.decode(in);
    mwdStatus = in.getByte();
    msisdn = in.getAdded(MSISDN, Digits.NONE);
    absence = (int) in.getAdded(ABSENCE, Absence.UNEXPLAINED);
    mpsPriority = (int) in.getAdded(MPS_PRIORITY, 0);
    return this;
  }

  public Answer.SmsRoute toAnswer() {
    return new Answer.SmsRoute(imsi, msisdn, mme, absence, mwdStatus, mpsPriority);
  }
}
