package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Srvcc;

/** Turns the fields of an MME's request into what a node is asked. */
final class S6aRequests {
  private static final byte[] NO_RESYNCHRONISATION = {};

  /** For a Visited-PLMN-Id that is not decimal. It packs no digits. */
  private static final int NO_PARTNER = 1;

  private static final int NOR_READY_FOR_SM_AT_SGSN = 1 << 2;
  private static final int NOR_REACHABLE = 1 << 3;
  private static final int NOR_READY_FOR_SM = 1 << 6;
  private static final int NOR_REMOVE_SMS_REGISTRATION = 1 << 9;
  private static final int MEMORY_AVAILABLE = 1;

  private S6aRequests() {}

  static Request.Authenticate authenticate(S6aFields fields, long hostKey, AgentSettings settings) {
    int stated =
        ServingNetworks.isRoaming(fields, settings) ? partnerOf(fields) : ServingNode.NO_PLMN;
    int named = ServingNetworks.otherNetworkOfSender(fields, settings);
    return new Request.Authenticate(
        fields.imsi(),
        hostKey,
        fields.visitedPlmn,
        fields.eutranVectors(),
        fields.utranVectors,
        fields.has(Avp.RE_SYNCHRONIZATION_INFO) ? fields.resynchronisation : NO_RESYNCHRONISATION,
        stated == ServingNode.NO_PLMN ? named : stated,
        named == ServingNode.NO_PLMN ? stated : named);
  }

  static int partnerOf(S6aFields fields) {
    return (int) Math.max(NO_PARTNER, Plmn.digits(fields.visitedPlmn));
  }

  /** A combined node's purge of its SGSN side alone is sent as from nobody, and changes nothing. */
  static Request purge(S6aFields fields, long hostKey) {
    boolean sgsnOnly = (fields.flags & 3) == 2;
    return new PeerReport.Purge(fields.imsi(), sgsnOnly ? Hashes.hostKey("") : hostKey);
  }

  static Request notification(S6aFields fields, Handler.Caller caller, AgentSettings settings) {
    // TS 29.272 5.2.5.1.3: the Alert-Reason is enough, unless it is from a node's SGSN side.
    boolean ready =
        (fields.flags & (NOR_READY_FOR_SM | NOR_REACHABLE)) != 0
            || (fields.has(Avp.ALERT_REASON) && (fields.flags & NOR_READY_FOR_SM_AT_SGSN) == 0);
    boolean gateway = fields.has(Avp.MIP6_AGENT_INFO);
    PdnGateway chosen = fields.gateway.gateway();
    boolean stores = caller.level().atLeast(Level.V9);
    boolean keeps = gateway && fields.gateway.canBeStoredAt(caller.level()) && !chosen.isEmpty();
    return new PeerReport.Notify(
        fields.imsi(),
        caller.host().key(),
        ready,
        ready && fields.has(Avp.ALERT_REASON) && fields.alertReason == MEMORY_AVAILABLE,
        (fields.flags & NOR_REMOVE_SMS_REGISTRATION) != 0,
        gateway ? chosen.apn() : "",
        gateway ? chosen.contextId() : 0,
        fields.has(Avp.MAXIMUM_UE_AVAILABILITY_TIME) ? fields.availableUntil : Notice.Alert.NO_TIME,
        keeps ? chosen : null,
        stores ? fields.srvcc : Srvcc.UNKNOWN,
        !keeps || settings.admitsAny(Role.AAA_SERVER));
  }
}
