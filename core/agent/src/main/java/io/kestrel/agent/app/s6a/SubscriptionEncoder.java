package io.kestrel.agent.app.s6a;

import io.kestrel.agent.messages.ApnEncoder;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.codec.Decoder;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.MissingFeatures;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.RegisteredReply;
import io.kestrel.protocol.Subscription;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Writes Subscription-Data (TS 29.272 7.3.2). A shared profile's AVPs are encoded once. */
final class SubscriptionEncoder {
  private static final int MAX_PROFILES = 1 << 15;

  private static final int ALL_PACKET_SERVICES = 1;
  private static final int PACKET_AND_CIRCUIT = 0;
  private static final int PACKET_ONLY = 2;
  private static final int ALL_APNS_INCLUDED = 0;

  /** The bits of Access-Restriction-Data that belong to a feature. */
  private static final int NR_NOT_ALLOWED = 1 << 8;

  private static final int UNLICENSED_NOT_ALLOWED = 1 << 9;

  /** The features that change a profile's AVPs. They are the lowest bits, and so make an index. */
  private static final int SECONDARY_RATS =
      MissingFeatures.NR_AS_SECONDARY_RAT | MissingFeatures.UNLICENSED_AS_SECONDARY_RAT;

  private static final byte[] RECEIVING =
      new MessageWriter().putOctets(Avp.TS_CODE, new byte[] {0x21}).toBytes();
  private static final byte[] RECEIVING_AND_SENDING =
      new MessageWriter().putEncoded(RECEIVING).putOctets(Avp.TS_CODE, new byte[] {0x22}).toBytes();

  // A whole Subscription-Data also depends on these. With the secondary RATs, they make an index.
  private static final int BARRED = SECONDARY_RATS + 1;
  private static final int SMS = 2 * BARRED;
  private static final int RECEIVES_ONLY = 2 * SMS;

  /** The least number that takes two words, and the place of its AVP in a Subscription-Data. */
  private static final long LONG_NUMBER = Digits.pack("000000000");

  private static final int NUMBER_AT = 28;

  /** {@code wholes} are for subscribers who have nothing of their own but a long number. */
  private record Encoded(
      byte[] profile, int barring, boolean hasPriority, byte[][] variants, byte[][] wholes) {
    boolean isOf(byte[] bytes, int start, int length) {
      return Arrays.equals(bytes, start, start + length, profile, 0, profile.length);
    }
  }

  /** By the checksum of the profile. */
  private final Int2ObjectHashMap<Encoded> profiles = new Int2ObjectHashMap<>();

  private final CRC32C checksum = new CRC32C();
  private @Nullable Encoded last;

  /** The teleservices for texts, as far as an MME that misses these features has them. */
  static byte[] smsCodes(int missingFeatures) {
    return (missingFeatures & MissingFeatures.SM_MO_PP) != 0 ? RECEIVING : RECEIVING_AND_SENDING;
  }

  void put(MessageWriter out, Subscription subscription) {
    begin(out, subscription, known(subscription)).endGroup();
  }

  /** The same for one that lies in the decoder's bytes. */
  void put(MessageWriter out, RegisteredReply told, Decoder in) {
    if (told.msisdn < LONG_NUMBER || !told.staticAddresses.isEmpty() || !told.gateways.isEmpty()) {
      put(out, told.toSubscription(in));
      return;
    }
    byte[][] wholes = known(in.array(), told.profileStart, told.profileBytes).wholes;
    int kind =
        told.missingFeatures & SECONDARY_RATS
            | (told.barred ? BARRED : 0)
            | (told.registeredForSms ? SMS : 0)
            | ((told.missingFeatures & MissingFeatures.SM_MO_PP) != 0 ? RECEIVES_ONLY : 0);
    if (wholes[kind] == null) {
      var first = new MessageWriter(Application.S6A);
      put(first, told.toSubscription(in));
      wholes[kind] = first.toBytes();
    }
    int start = out.length();
    DigitAvps.replaceTbcd(out.putEncoded(wholes[kind]).array(), start + NUMBER_AT, told.msisdn);
  }

  /** For an IDR, which must also lift a priority, since no DSR can. */
  void putChanged(MessageWriter out, Subscription subscription) {
    Encoded known = known(subscription);
    begin(out, subscription, known);
    if (!known.hasPriority) {
      out.putInt32(Avp.MPS_PRIORITY, 0);
    }
    out.endGroup();
  }

  private static MessageWriter begin(MessageWriter out, Subscription told, Encoded known) {
    return beginOwn(
            out,
            known,
            told.msisdn(),
            told.barred(),
            told.registeredForSms(),
            told.missingFeatures())
        .putEncoded(told.sharesApns() ? shared(told, known) : encode(told));
  }

  /** Writes the AVPs that are the subscriber's own. */
  private static MessageWriter beginOwn(
      MessageWriter out,
      Encoded known,
      long msisdn,
      boolean barred,
      boolean sms,
      int missingFeatures) {
    int barring = known.barring | (barred ? ALL_PACKET_SERVICES : 0);
    out.beginGroup(Avp.SUBSCRIPTION_DATA).putInt32(Avp.SUBSCRIBER_STATUS, barring != 0 ? 1 : 0);
    if (msisdn != Digits.NONE) {
      DigitAvps.putTbcd(out, Avp.MSISDN, msisdn);
    }
    if (barring != 0) {
      out.putInt32(Avp.OPERATOR_DETERMINED_BARRING, barring);
    }
    return sms ? out.putOctets(Avp.TELESERVICE_LIST, smsCodes(missingFeatures)) : out;
  }

  private Encoded known(Subscription subscription) {
    return known(subscription.profile(), 0, subscription.profile().length);
  }

  private Encoded known(byte[] bytes, int start, int length) {
    if (last == null || !last.isOf(bytes, start, length)) {
      last = find(bytes, start, length);
    }
    return last;
  }

  private Encoded find(byte[] bytes, int start, int length) {
    if (profiles.size() > MAX_PROFILES) {
      profiles.clear();
    }
    checksum.reset();
    checksum.update(bytes, start, length);
    int hash = (int) checksum.getValue();
    Encoded known = profiles.get(hash);
    if (known == null || !known.isOf(bytes, start, length)) {
      byte[] profile = Arrays.copyOfRange(bytes, start, start + length);
      Attributes attributes = Profile.decode(new Decoder(profile)).attributes();
      known =
          new Encoded(
              profile,
              attributes.bits(Attribute.BARRING),
              attributes.has(Attribute.MPS_PRIORITY),
              new byte[SECONDARY_RATS + 1][],
              new byte[2 * RECEIVES_ONLY][]);
      profiles.put(hash, known);
    }
    return known;
  }

  private static byte[] shared(Subscription subscription, Encoded known) {
    byte[][] variants = known.variants;
    int variant = subscription.missingFeatures() & SECONDARY_RATS;
    if (variants[variant] == null) {
      variants[variant] = encode(subscription);
    }
    return variants[variant];
  }

  private static byte[] encode(Subscription subscription) {
    Profile profile = Profile.decode(new Decoder(subscription.profile()));
    boolean nr = !subscription.misses(MissingFeatures.NR_AS_SECONDARY_RAT);
    int unknownRestrictions =
        (nr ? 0 : NR_NOT_ALLOWED)
            | (subscription.misses(MissingFeatures.UNLICENSED_AS_SECONDARY_RAT)
                ? UNLICENSED_NOT_ALLOWED
                : 0);
    // The restrictions go out even when there are none, so that an IDR lifts earlier ones.
    MessageWriter out =
        new MessageWriter()
            .putInt32(Avp.NETWORK_ACCESS_MODE, profile.sms() ? PACKET_AND_CIRCUIT : PACKET_ONLY)
            .putInt32(
                Avp.ACCESS_RESTRICTION_DATA, profile.accessRestrictions() & ~unknownRestrictions);
    ApnEncoder.putAmbr(out, profile.uplinkBitsPerSecond(), profile.downlinkBitsPerSecond(), nr);
    if (!profile.apns().isEmpty()) {
      out.beginGroup(Avp.APN_CONFIGURATION_PROFILE)
          .putInt32(Avp.CONTEXT_IDENTIFIER, profile.apns().getFirst().contextId())
          .putInt32(Avp.ALL_APN_CONFIGURATIONS_INCLUDED_INDICATOR, ALL_APNS_INCLUDED);
      profile.apns().forEach(apn -> ApnEncoder.putApn(out, apn, profile, subscription, nr));
      out.endGroup();
    }
    if (profile.periodicUpdateSeconds() > 0) {
      out.putInt32(Avp.SUBSCRIBED_PERIODIC_RAU_TAU_TIMER, profile.periodicUpdateSeconds());
    }
    profile.attributes().putAvps(out);
    ApnEncoder.putEmergencyInfo(out, subscription);
    return out.toBytes();
  }
}
