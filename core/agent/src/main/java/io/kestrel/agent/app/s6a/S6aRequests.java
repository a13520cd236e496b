package io.kestrel.agent.app.s6a;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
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

  private static final int EMERGENCY = 1;
  private static final int NOR_READY_FOR_SM_AT_SGSN = 1 << 2;
  private static final int NOR_READY_FOR_SM = 1 << 6;
  private static final int NOR_REMOVE_SMS_REGISTRATION = 1 << 9;
  private static final int MEMORY_AVAILABLE = 1;

  private S6aRequests() {}

  static Request authenticate(S6aFields fields, long hostKey) {
    return new Request.Authenticate(
        fields.imsi(),
        hostKey,
        fields.visitedPlmn,
        fields.eutranVectors(),
        fields.utranVectors,
        fields.has(Avp.RE_SYNCHRONIZATION_INFO) ? fields.resynchronisation : NO_RESYNCHRONISATION);
  }

  static Request updateLocation(S6aFields fields, Handler.Caller caller, AgentSettings settings) {
    long connection = caller.mmeConnection();
    boolean offered = fields.has(Avp.MME_NUMBER_FOR_MT_SMS);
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
                tariffs && roaming
                    ? (int) Math.max(NO_PARTNER, Plmn.digits(fields.visitedPlmn))
                    : ServingNode.NO_PLMN),
        caller.requestKey(),
        connection,
        caller.isRetransmitted(),
        restrictionsOf(fields.ratType),
        (roaming ? Request.UpdateLocation.ROAMING : 0)
            | (fields.features.enforcesBars() ? 0 : Request.UpdateLocation.IGNORES_BARS)
            | (wanted && !offered ? Request.UpdateLocation.KEEPS_SMS : 0)
            | (noAttach ? Request.UpdateLocation.NO_ATTACH : 0)
            | Request.UpdateLocation.missing(fields.features.missing()),
        fields.device,
        Visit.of(caller.wallMillis(), Plmn.digits(fields.visitedPlmn), fields.ratType));
  }

  /** A combined node's purge of its SGSN side alone is sent as from nobody, and changes nothing. */
  static Request purge(S6aFields fields, long hostKey) {
    boolean sgsnOnly = (fields.flags & 3) == 2;
    return new PeerReport.Purge(fields.imsi(), sgsnOnly ? Hashes.hostKey("") : hostKey);
  }

  static Request notification(S6aFields fields, long hostKey) {
    // TS 29.272 5.2.5.1.3: the Alert-Reason is enough, unless it is from a node's SGSN side.
    boolean ready =
        (fields.flags & NOR_READY_FOR_SM) != 0
            || (fields.has(Avp.ALERT_REASON) && (fields.flags & NOR_READY_FOR_SM_AT_SGSN) == 0);
    boolean gateway =
        fields.has(Avp.MIP6_AGENT_INFO) && (fields.emergencyServices & EMERGENCY) == 0;
    return new PeerReport.Notify(
        fields.imsi(),
        hostKey,
        ready,
        ready && fields.has(Avp.ALERT_REASON) && fields.alertReason == MEMORY_AVAILABLE,
        (fields.flags & NOR_REMOVE_SMS_REGISTRATION) != 0,
        gateway ? fields.apn : "",
        gateway ? fields.contextId : 0,
        fields.has(Avp.MAXIMUM_UE_AVAILABILITY_TIME)
            ? fields.availableUntil
            : Notice.Alert.NO_TIME);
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

  /** The bits of Access-Restriction-Data (TS 29.272 7.3.31) that bar a RAT-Type. */
  private static int restrictionsOf(int ratType) {
    return switch (ratType) {
      case 1000 -> 1; // UTRAN
      case 1001 -> 1 << 1; // GERAN
      case 1002 -> 1 << 2; // GAN
      case 1003 -> 1 << 3; // I-HSPA
      case 1004 -> 1 << 4 | 1 << 12; // wideband E-UTRAN
      case 1005 -> 1 << 6; // NB-IoT
      case 1007 -> 1 << 4 | 1 << 11; // LTE-M
      // The same three by satellite: in low, medium, geostationary or another orbit.
      case 1011, 1012, 1013, 1014 -> 1 << (13 + ratType - 1011);
      case 1021, 1022, 1023, 1024 -> 1 << (17 + ratType - 1021);
      case 1031, 1032, 1033, 1034 -> 1 << (21 + ratType - 1031);
      default -> 0;
    };
  }
}
