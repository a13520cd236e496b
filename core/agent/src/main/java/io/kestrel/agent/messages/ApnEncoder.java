package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.StaticAddress;
import java.net.InetAddress;
import java.util.List;

/** Writes the parts of a subscription that S6a and SWx share (TS 29.272 7.3.35 and 7.3.41). */
public final class ApnEncoder {
  private static final long MAX_UNSIGNED32 = 0xffffffffL;

  /** The grammar demands one even of a non-IP APN (7.3.204). */
  private static final int IGNORED_PDN_TYPE = 0;

  private ApnEncoder() {}

  public static void putApn(MessageWriter out, Apn apn, List<StaticAddress> addresses, boolean nr) {
    out.beginGroup(Avp.APN_CONFIGURATION).putInt32(Avp.CONTEXT_IDENTIFIER, apn.contextId());
    for (StaticAddress fixed : addresses) {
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
    out.endGroup();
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
