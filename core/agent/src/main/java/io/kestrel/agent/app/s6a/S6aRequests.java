package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Radios;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Srvcc;
import io.kestrel.protocol.TariffFeatures;
import io.kestrel.protocol.Visit;

/** Turns the fields of an MME's request into what a node is asked. */
final class S6aRequests {
  private static final byte[] NO_RESYNCHRONISATION = {};

  private static final int ULR_INITIAL_ATTACH = 1 << 5;
  private static final int ULR_SMS_ONLY = 1 << 7;
  private static final int SMS_REQUIRED = 0;
  private static final int SMS_NO_PREFERENCE = 2;

  /** For a Visited-PLMN-Id that is not decimal. It packs no digits. */
  private static final int NO_PARTNER = 1;

  private static final int NOR_READY_FOR_SM_AT_SGSN = 1 << 2;
  private static final int NOR_REACHABLE = 1 << 3;
  private static final int NOR_READY_FOR_SM = 1 << 6;
  private static final int NOR_REMOVE_SMS_REGISTRATION = 1 << 9;
  private static final int MEMORY_AVAILABLE = 1;

  private S6aRequests() {}

  static Request authenticate(S6aFields fields, long hostKey, AgentSettings settings) {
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

  private static int partnerOf(S6aFields fields) {
    return (int) Math.max(NO_PARTNER, Plmn.digits(fields.visitedPlmn));
  }

  static Request updateLocation(S6aFields fields, Handler.Caller caller, AgentSettings settings) {
    long connection = caller.mmeConnection();
    boolean offered = fields.has(Avp.MME_NUMBER_FOR_MT_SMS) && fields.smsNumber != Digits.NONE;
    boolean wanted = wantsSms(fields);
    boolean roaming = ServingNetworks.isRoaming(fields, settings);
    boolean noAttach = fields.rulesOutAttach((fields.flags & ULR_INITIAL_ATTACH) != 0, connection);
    boolean tariffs = caller.level().atLeast(Level.V7);
    return new Request.UpdateLocation(
        fields.imsi(),
        caller
            .host()
            .asMme(
                wanted && offered ? fields.smsNumber : Digits.NONE,
                tariffs ? fields.features.ofTariffs() : TariffFeatures.NONE,
                tariffs && roaming ? partnerOf(fields) : ServingNode.NO_PLMN),
        caller.requestKey(),
        connection,
        caller.isRetransmitted(),
        Radios.restrictionsOf(fields.ratType),
        (roaming ? Request.UpdateLocation.ROAMING : 0)
            | (fields.features.enforcesBars() ? 0 : Request.UpdateLocation.IGNORES_BARS)
            | (wanted && !offered ? Request.UpdateLocation.KEEPS_SMS : 0)
            | (noAttach ? Request.UpdateLocation.NO_ATTACH : 0)
            | Request.UpdateLocation.missing(fields.features.missing()),
        caller.level().atLeast(Level.V9) ? fields.srvcc.withDevice(fields.device) : fields.device,
        Visit.of(caller.wallMillis(), Plmn.digits(fields.visitedPlmn), fields.ratType));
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
    boolean gateway = fields.has(Avp.MIP6_AGENT_INFO) && !fields.gateway.isForEmergency();
    PdnGateway chosen = fields.gateway.gateway();
    boolean stores = caller.level().atLeast(Level.V9);
    // Only a move to Wi-Fi needs it, so no other network pays for its memory.
    boolean keeps =
        gateway
            && stores
            && fields.gateway.namesApn()
            && !chosen.isEmpty()
            && settings.admitsAny(Role.AAA_SERVER);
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
        stores ? fields.srvcc : Srvcc.UNKNOWN);
  }

  /**
   * TS 23.272 C.8.1, for a subscription with SMS, whose Network-Access-Mode is never packet only.
   * Without an SMS-Register-Request, the number alone asks (TS 29.272 5.2.1.1.3).
   */
  private static boolean wantsSms(S6aFields fields) {
    int wish = fields.has(Avp.SMS_REGISTER_REQUEST) ? fields.smsRegisterRequest : SMS_REQUIRED;
    return fields.features.mayTakeTexts()
        && (wish == SMS_REQUIRED
            || (wish == SMS_NO_PREFERENCE && (fields.flags & ULR_SMS_ONLY) != 0));
  }
}
