package io.kestrel.load.procedure;

import io.kestrel.check.Digits;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import org.jspecify.annotations.Nullable;

/** Writes the AVPs in which requests differ, from prepared bytes. */
final class Bodies {
  private static final int RAT_EUTRAN = 1004;
  private static final int S6A_INDICATOR = 1 << 1;
  private static final int INITIAL_ATTACH = 1 << 5;
  private static final int DUAL_REGISTRATION = 1 << 8;
  private static final int SMS_REGISTRATION_REQUIRED = 0;

  /** User-Name comes first, and ends in the subscriber's digits and a byte of padding. */
  private static final byte[] USER_NAME =
      new MessageWriter().putText(Avp.USER_NAME, TestSubscribers.imsi(0)).toBytes();

  private static final int DIGITS_AT = USER_NAME.length - 1 - Digits.COUNT;

  private static final byte[] ULR = ulr(0);
  private static final byte[] DUAL_ULR = ulr(DUAL_REGISTRATION);

  private static final byte[][] AIR_BY_COUNT = new byte[Pool.MOST_VECTORS + 1][];

  static {
    for (int count = 1; count <= Pool.MOST_VECTORS; count++) {
      AIR_BY_COUNT[count] = air(count, null);
    }
  }

  private Bodies() {}

  static void putUserName(MessageWriter out, int subscriber) {
    put(out, USER_NAME, subscriber);
  }

  static void putAir(
      MessageWriter out, int subscriber, int plmn, int count, byte @Nullable [] resync) {
    put(out, resync == null ? AIR_BY_COUNT[count] : air(count, resync), subscriber);
    out.putInt24(Avp.VISITED_PLMN_ID, plmn);
  }

  /** For an initial attach that also registers for SMS. */
  static void putUlr(MessageWriter out, int subscriber, int plmn, int mme, boolean dual) {
    put(out, dual ? DUAL_ULR : ULR, subscriber);
    out.putInt24(Avp.VISITED_PLMN_ID, plmn)
        .putInt32(Avp.SMS_REGISTER_REQUEST, SMS_REGISTRATION_REQUIRED);
    Identities.putNumber(out, Avp.MME_NUMBER_FOR_MT_SMS, Identities.numberOfMme(mme));
  }

  private static void put(MessageWriter out, byte[] body, int subscriber) {
    int at = out.length() + DIGITS_AT;
    Digits.put(out.putEncoded(body).array(), at, subscriber);
  }

  private static byte[] ulr(int moreFlags) {
    return s6a()
        .beginGroup(Avp.TERMINAL_INFORMATION)
        .putText(Avp.IMEI, "00100000000001")
        .putText(Avp.SOFTWARE_VERSION, "01")
        .endGroup()
        .putInt32(Avp.RAT_TYPE, RAT_EUTRAN)
        .putInt32(Avp.ULR_FLAGS, S6A_INDICATOR | INITIAL_ATTACH | moreFlags)
        .toBytes();
  }

  private static byte[] air(int count, byte @Nullable [] resynchronisation) {
    MessageWriter out =
        s6a()
            .beginGroup(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO)
            .putInt32(Avp.NUMBER_OF_REQUESTED_VECTORS, count);
    if (resynchronisation != null) {
      out.putOctets(Avp.RE_SYNCHRONIZATION_INFO, resynchronisation);
    }
    return out.endGroup().toBytes();
  }

  private static MessageWriter s6a() {
    return new MessageWriter(Application.S6A).putEncoded(USER_NAME);
  }
}
