package io.kestrel.state.tariff;

import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.TariffFeatures;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A resolved {@link io.kestrel.protocol.Plan}, with the bytes that go to an agent.
 *
 * @param features the {@link TariffFeatures} that an MME needs for all of it
 * @param hasApns like the next two, it is the profile's, which a ULR thus need not fetch
 * @param sms the profile's, which each SRR needs
 * @param mpsPriority likewise
 * @param smsGateway likewise; a SIM without service has none
 */
public record Tariff(
    Profile profile,
    byte[] encoded,
    int hash,
    int features,
    Item.@Nullable Ref agreement,
    boolean hasApns,
    int accessRestrictions,
    boolean roaming,
    boolean sms,
    int mpsPriority,
    @Nullable NodeRegistration smsGateway) {
  static Tariff of(Profile profile) {
    Attributes attributes = profile.attributes();
    int features =
        barringFeatures(attributes)
            | (profile.apns().stream().anyMatch(Apn::isNonIp) ? TariffFeatures.NON_IP_APNS : 0);
    for (Attribute each : attributes.values().keySet()) {
      features |= each.feature();
    }
    byte[] encoded = Encoder.bytesOf(profile);
    return new Tariff(
        profile,
        encoded,
        Arrays.hashCode(encoded),
        features,
        attributes.has(Attribute.ROAMING) ? Item.Kind.AGREEMENT.named(profile.roamingRule()) : null,
        !profile.apns().isEmpty(),
        profile.accessRestrictions(),
        profile.roaming(),
        profile.sms(),
        attributes.bits(Attribute.MPS_PRIORITY),
        profile.apns().isEmpty() ? null : profile.smsGateway());
  }

  static int barringFeatures(Attributes attributes) {
    return attributes.bits(Attribute.BARRING) >> 1;
  }
}
