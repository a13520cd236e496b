package io.kestrel.agent.messages;

import io.kestrel.codec.Decoder;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscription;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Writes Subscription-Data (TS 29.272 7.3.2). A shared profile's AVPs are encoded once. */
public final class SubscriptionEncoder {
  private static final int MAX_PROFILES = 1024;
  private static final long MAX_UNSIGNED32 = 0xffffffffL;
  private static final int ALL_PACKET_SERVICES = 1;
  private static final int PACKET_AND_CIRCUIT = 0;
  private static final int PACKET_ONLY = 2;
  private static final int ALL_APNS_INCLUDED = 0;

  /** The teleservices of receiving and of sending a text. */
  static final byte[] SMS_CODES =
      new MessageWriter()
          .putOctets(Avp.TS_CODE, new byte[] {0x21})
          .putOctets(Avp.TS_CODE, new byte[] {0x22})
          .toBytes();

  private final Map<ByteBuffer, byte[]> profiles = new HashMap<>();

  void put(MessageWriter out, Subscription subscription) {
    out.beginGroup(Avp.SUBSCRIPTION_DATA)
        .putInt32(Avp.SUBSCRIBER_STATUS, subscription.barred() ? 1 : 0);
    if (subscription.msisdn() != Digits.NONE) {
      out.putTbcd(Avp.MSISDN, Digits.unpack(subscription.msisdn()));
    }
    if (subscription.barred()) {
      out.putInt32(Avp.OPERATOR_DETERMINED_BARRING, ALL_PACKET_SERVICES);
    }
    if (subscription.registeredForSms()) {
      out.putOctets(Avp.TELESERVICE_LIST, SMS_CODES);
    }
    if (subscription.staticAddresses().isEmpty()) {
      if (profiles.size() > MAX_PROFILES) {
        profiles.clear();
      }
      out.putEncoded(
          profiles.computeIfAbsent(
              ByteBuffer.wrap(subscription.profile()),
              _ -> encode(subscription.profile(), List.of())));
    } else {
      out.putEncoded(encode(subscription.profile(), subscription.staticAddresses()));
    }
    out.endGroup();
  }

  private static byte[] encode(byte[] encodedProfile, List<StaticAddress> addresses) {
    Profile profile = Profile.decode(new Decoder(encodedProfile));
    // The restrictions go out even when there are none, so that an IDR lifts earlier ones.
    MessageWriter out =
        new MessageWriter()
            .putInt32(Avp.NETWORK_ACCESS_MODE, profile.sms() ? PACKET_AND_CIRCUIT : PACKET_ONLY)
            .putInt32(Avp.ACCESS_RESTRICTION_DATA, profile.accessRestrictions());
    putAmbr(out, profile.uplinkBitsPerSecond(), profile.downlinkBitsPerSecond());
    if (!profile.apns().isEmpty()) {
      out.beginGroup(Avp.APN_CONFIGURATION_PROFILE)
          .putInt32(Avp.CONTEXT_IDENTIFIER, profile.apns().getFirst().contextId())
          .putInt32(Avp.ALL_APN_CONFIGURATIONS_INCLUDED_INDICATOR, ALL_APNS_INCLUDED);
      profile.apns().forEach(apn -> putApn(out, apn, addresses));
      out.endGroup();
    }
    if (profile.periodicUpdateSeconds() > 0) {
      out.putInt32(Avp.SUBSCRIBED_PERIODIC_RAU_TAU_TIMER, profile.periodicUpdateSeconds());
    }
    return out.toBytes();
  }

  private static void putApn(MessageWriter out, Apn apn, List<StaticAddress> addresses) {
    out.beginGroup(Avp.APN_CONFIGURATION).putInt32(Avp.CONTEXT_IDENTIFIER, apn.contextId());
    for (StaticAddress fixed : addresses) {
      // The APN's type may have changed since the address was given.
      if (fixed.apn().equalsIgnoreCase(apn.name()) && apn.carries(fixed)) {
        out.putAddress(
            Avp.SERVED_PARTY_IP_ADDRESS, InetAddress.ofLiteral(fixed.address()).getAddress());
      }
    }
    // For both kinds of pre-emption, 0 means enabled.
    out.putInt32(Avp.PDN_TYPE, apn.pdnType())
        .putText(Avp.SERVICE_SELECTION, apn.name())
        .beginGroup(Avp.EPS_SUBSCRIBED_QOS_PROFILE)
        .putInt32(Avp.QOS_CLASS_IDENTIFIER, apn.qci())
        .beginGroup(Avp.ALLOCATION_RETENTION_PRIORITY)
        .putInt32(Avp.PRIORITY_LEVEL, apn.priorityLevel())
        .putInt32(Avp.PRE_EMPTION_CAPABILITY, apn.mayPreempt() ? 0 : 1)
        .putInt32(Avp.PRE_EMPTION_VULNERABILITY, apn.preemptable() ? 0 : 1)
        .endGroup()
        .endGroup();
    putAmbr(out, apn.uplinkBitsPerSecond(), apn.downlinkBitsPerSecond());
    out.endGroup();
  }

  /** TS 29.272 7.3.41: a rate beyond 32 bits fills its AVP, and is repeated in kbit/s. */
  private static void putAmbr(MessageWriter out, long uplink, long downlink) {
    out.beginGroup(Avp.AMBR)
        .putInt32(Avp.MAX_REQUESTED_BANDWIDTH_UL, saturated(uplink))
        .putInt32(Avp.MAX_REQUESTED_BANDWIDTH_DL, saturated(downlink));
    if (uplink > MAX_UNSIGNED32) {
      out.putInt32(Avp.EXTENDED_MAX_REQUESTED_BW_UL, saturated(uplink / 1000));
    }
    if (downlink > MAX_UNSIGNED32) {
      out.putInt32(Avp.EXTENDED_MAX_REQUESTED_BW_DL, saturated(downlink / 1000));
    }
    out.endGroup();
  }

  private static int saturated(long value) {
    return (int) Math.min(value, MAX_UNSIGNED32);
  }
}
