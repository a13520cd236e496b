package io.kestrel.agent.app.swx;

import io.kestrel.agent.messages.ApnEncoder;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.codec.Decoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.SubscriptionId;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Subscription;
import java.util.List;

/** Writes an AAA server's profile of a subscriber (TS 29.273 8.2.3.1). */
final class Non3gppUserData {
  /** The value of both permissions. A subscriber without them gets no profile. */
  private static final int ALLOWED = 0;

  private Non3gppUserData() {}

  static void put(MessageWriter out, Subscription subscription) {
    Profile profile = Profile.decode(new Decoder(subscription.profile()));
    List<Apn> apns = profile.apns().stream().filter(apn -> !apn.isNonIp()).toList();
    out.beginGroup(Avp.NON_3GPP_USER_DATA);
    if (subscription.msisdn() != Digits.NONE) {
      out.beginGroup(Avp.SUBSCRIPTION_ID).putInt32(Avp.SUBSCRIPTION_ID_TYPE, SubscriptionId.E164);
      DigitAvps.putText(out, Avp.SUBSCRIPTION_ID_DATA, subscription.msisdn()).endGroup();
    }
    out.putInt32(Avp.NON_3GPP_IP_ACCESS, ALLOWED).putInt32(Avp.NON_3GPP_IP_ACCESS_APN, ALLOWED);
    ApnEncoder.putAmbr(out, profile.uplinkBitsPerSecond(), profile.downlinkBitsPerSecond(), false);
    profile
        .attributes()
        .only(
            Attribute.CHARGING_CHARACTERISTICS,
            Attribute.APN_OI_REPLACEMENT,
            Attribute.MPS_PRIORITY)
        .putAvps(out);
    out.putInt32(Avp.CONTEXT_IDENTIFIER, apns.getFirst().contextId());
    apns.forEach(apn -> ApnEncoder.putApn(out, apn, profile, subscription, false));
    ApnEncoder.putEmergencyInfo(out, subscription);
    out.endGroup();
  }
}
