package io.kestrel.diameter;

import io.kestrel.codec.BigEndian;
import org.jspecify.annotations.Nullable;

/** Reads the Subscription-Id of credit control (RFC 8506 8.46), which we only relay. */
public final class SubscriptionId {
  public static final int E164 = 0;
  public static final int IMSI = 1;
  public static final int SIP_URI = 2;

  private static final int CODE = Avp.SUBSCRIPTION_ID.code;
  private static final int DATA = Avp.SUBSCRIPTION_ID_DATA.code;
  private static final int TYPE = Avp.SUBSCRIPTION_ID_TYPE.code;

  private SubscriptionId() {}

  /** The Subscription-Id-Data, if the reader stands at a Subscription-Id of this type. */
  public static @Nullable AvpReader data(AvpReader avps, int type) {
    AvpReader stated = is(avps, CODE) ? member(avps, TYPE) : null;
    return stated != null && stated.int32() == type ? member(avps, DATA) : null;
  }

  private static @Nullable AvpReader member(AvpReader group, int code) {
    for (AvpReader members = group.group(); members.next(); ) {
      if (is(members, code)) {
        return members;
      }
    }
    return null;
  }

  private static boolean is(AvpReader avps, int code) {
    return BigEndian.getInt(avps.array(), avps.offset()) == code
        && (avps.array()[avps.offset() + 4] & Avp.VENDOR_FLAG) == 0;
  }
}
