package io.kestrel.state.serving;

import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Slices;
import io.kestrel.protocol.Subscription;
import java.util.List;

/**
 * What an AMF is told. A notice brings it only am-data, and SMFs and SMSFs get none. So what picks
 * or admits a session, or a text, changes only with a new registration.
 */
final class AmfKnowledge {
  private AmfKnowledge() {}

  /** {@code abroad} goes by the present list of home networks, and not by the registration. */
  static Knowledge.Digest of(Subscription told, Profile profile, int abroad) {
    List<String> bars = profile.attributes().list(Attribute.BARRING);
    Encoder vital =
        new Encoder()
            .putInt(abroad)
            .putBoolean(profile.sms())
            .putBoolean(bars.contains("outgoing"));
    vital.putAll(told.staticAddresses(), vital::put).putAll(Slices.of(profile), vital::putString);
    for (Apn apn : profile.apns()) { // The first is the default.
      vital
          .putString(apn.name())
          .putAll(Slices.of(profile, apn), vital::putString)
          .putBoolean(
              apn.attributes().has(Attribute.LOCAL_BREAKOUT)
                  && !bars.contains("roamer-visited-apns"))
          .putBoolean(apn.attributes().has(Attribute.INTERWORKING));
    }
    return Knowledge.Digest.of(
        Hashes.of(vital.toBytes()), out -> out.putLong(told.msisdn()).putBytes(told.profile()));
  }

  /** The fingerprint of level 9. */
  static long earlier(Subscription told, Profile profile) {
    long sessions = Hashes.mix(2L * told.staticAddresses().hashCode() + (profile.sms() ? 1 : 0));
    for (Apn apn : profile.apns()) {
      sessions += Hashes.mix(31L * apn.name().hashCode() + Slices.of(profile, apn).hashCode());
    }
    long all = Hashes.mix(Hashes.of(told.profile()) + Hashes.mix(told.msisdn()) + sessions);
    return (sessions & Knowledge.HIGH_BITS) | (all & ~Knowledge.HIGH_BITS);
  }
}
