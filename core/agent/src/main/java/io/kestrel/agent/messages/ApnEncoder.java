package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscription;
import java.net.InetAddress;

/** Writes the parts of a subscription that S6a and SWx share (TS 29.272 7.3.35 and 7.3.41). */
public final class ApnEncoder {
  private static final long MAX_UNSIGNED32 = 0xffffffffL;

  /** The grammar demands one even of a non-IP APN (7.3.204). */
  private static final int IGNORED_PDN_TYPE = 0;

  private static final int DYNAMIC_ALLOCATION = 1;

  private ApnEncoder() {}

  public static void putApn(
      MessageWriter out, Apn apn, Profile profile, Subscription subscription, boolean nr) {
    out.beginGroup(Avp.APN_CONFIGURATION).putInt32(Avp.CONTEXT_IDENTIFIER, apn.contextId());
    for (StaticAddress fixed : subscription.staticAddresses()) {
      // The APN's type may have changed since the address was given.
      if (fixed.apn().equalsIgnoreCase(apn.name()) && apn.carries(fixed)) {
        out.putAddress(
            Avp.SERVED_PARTY_IP_ADDRESS, InetAddress.ofLiteral(fixed.address()).getAddress());
      }
    }
    // For both kinds of pre-emption, 0 means enabled.
    out.putInt32(Avp.PDN_TYPE, apn.isNonIp() ? IGNORED_PDN_TYPE : apn.pdnType())
        .putText(Avp.SERVICE_SELECTION, apn.name())
        .beginGroup(Avp.EPS_SUBSCRIBED_QOS_PROFILE)
        .putInt32(Avp.QOS_CLASS_IDENTIFIER, apn.qci())
        .beginGroup(Avp.ALLOCATION_RETENTION_PRIORITY)
        .putInt32(Avp.PRIORITY_LEVEL, apn.priorityLevel())
        .putInt32(Avp.PRE_EMPTION_CAPABILITY, apn.mayPreempt() ? 0 : 1)
        .putInt32(Avp.PRE_EMPTION_VULNERABILITY, apn.preemptable() ? 0 : 1)
        .endGroup()
        .endGroup();
    putAmbr(out, apn.uplinkBitsPerSecond(), apn.downlinkBitsPerSecond(), nr);
    if (apn.isNonIp()) {
      out.putInt32(Avp.NON_IP_PDN_TYPE_INDICATOR, 1);
    }
    apn.attributes().putAvps(out);
    // The operator may have given the APN a gateway since.
    if (!apn.attributes().has(Attribute.GATEWAY)) {
      subscription.gateways().forEach(gateway -> putIfOf(out, apn, profile, gateway));
    }
    out.endGroup();
  }

  /** TS 29.272 7.3.210. */
  public static void putEmergencyInfo(MessageWriter out, Subscription subscription) {
    for (PdnGateway gateway : subscription.gateways()) {
      if (gateway.isForEmergency()) {
        putAgentInfo(out.beginGroup(Avp.EMERGENCY_INFO), gateway).endGroup();
      }
    }
  }

  /** The wildcard has the gateways of the APNs that the profile does not name (7.3.82). */
  private static void putIfOf(MessageWriter out, Apn apn, Profile profile, PdnGateway gateway) {
    if (apn.name().equalsIgnoreCase(gateway.apn())) {
      putGateway(out, gateway).putInt32(Avp.PDN_GW_ALLOCATION_TYPE, DYNAMIC_ALLOCATION);
    } else if (apn.name().equals(Apn.WILDCARD)
        && !gateway.isForEmergency()
        && profile.apns().stream().noneMatch(each -> each.name().equalsIgnoreCase(gateway.apn()))) {
      out.beginGroup(Avp.SPECIFIC_APN_INFO).putText(Avp.SERVICE_SELECTION, gateway.apn());
      putGateway(out, gateway).endGroup();
    }
  }

  private static MessageWriter putGateway(MessageWriter out, PdnGateway gateway) {
    putAgentInfo(out, gateway);
    return gateway.network().isEmpty()
        ? out
        : out.putText(Avp.VISITED_NETWORK_IDENTIFIER, gateway.network());
  }

  private static MessageWriter putAgentInfo(MessageWriter out, PdnGateway gateway) {
    out.beginGroup(Avp.MIP6_AGENT_INFO);
    for (String address : gateway.addresses()) {
      out.putAddress(Avp.MIP_HOME_AGENT_ADDRESS, InetAddress.ofLiteral(address).getAddress());
    }
    Host host = gateway.host();
    if (host != null) {
      out.beginGroup(Avp.MIP_HOME_AGENT_HOST)
          .putText(Avp.DESTINATION_REALM, host.realm())
          .putText(Avp.DESTINATION_HOST, host.name())
          .endGroup();
    }
    return out.endGroup();
  }

  /**
   * TS 29.272 7.3.41: a rate beyond 32 bits fills its AVP, and is repeated in kbit/s for an MME
   * with NR.
   */
  public static void putAmbr(MessageWriter out, long uplink, long downlink, boolean nr) {
    out.beginGroup(Avp.AMBR)
        .putInt32(Avp.MAX_REQUESTED_BANDWIDTH_UL, saturated(uplink))
        .putInt32(Avp.MAX_REQUESTED_BANDWIDTH_DL, saturated(downlink));
    if (nr && uplink / 1000 > MAX_UNSIGNED32 / 1000) {
      out.putInt32(Avp.EXTENDED_MAX_REQUESTED_BW_UL, saturated(uplink / 1000));
    }
    if (nr && downlink / 1000 > MAX_UNSIGNED32 / 1000) {
      out.putInt32(Avp.EXTENDED_MAX_REQUESTED_BW_DL, saturated(downlink / 1000));
    }
    out.endGroup();
  }

  private static int saturated(long value) {
    return (int) Math.min(value, MAX_UNSIGNED32);
  }
}
