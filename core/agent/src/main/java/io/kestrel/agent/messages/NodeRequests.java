package io.kestrel.agent.messages;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;

/** Turns the fields of a Diameter request into what a node is asked. */
public final class NodeRequests {
  private static final byte[] NO_RESYNCHRONISATION = {};
  private static final int ULR_OVER_S6A = 1 << 1;
  private static final int ULR_SMS_ONLY = 1 << 7;
  private static final int SMS_REQUIRED = 0;
  private static final int SMS_NO_PREFERENCE = 2;
  private static final int EMERGENCY = 1;
  private static final int NOR_READY_FOR_SM_AT_SGSN = 1 << 2;
  private static final int NOR_READY_FOR_SM = 1 << 6;
  private static final int NOR_REMOVE_SMS_REGISTRATION = 1 << 9;
  private static final int MEMORY_AVAILABLE = 1;
  private static final int SRR_PRIORITY = 1 << 1;
  private static final int SRR_SINGLE_ATTEMPT = 1 << 2;
  private static final int RDR_SINGLE_ATTEMPT = 1;

  /** What each request needs beyond the common AVPs: TS 29.272 7.2 and TS 29.338 5.3.2. */
  private static final Map<Command, List<Avp>> REQUIRED =
      new EnumMap<>(
          Map.of(
              Command.AUTHENTICATION_INFORMATION, List.of(Avp.USER_NAME, Avp.VISITED_PLMN_ID),
              Command.UPDATE_LOCATION,
                  List.of(Avp.USER_NAME, Avp.RAT_TYPE, Avp.ULR_FLAGS, Avp.VISITED_PLMN_ID),
              Command.PURGE_UE, List.of(Avp.USER_NAME),
              Command.NOTIFY, List.of(Avp.USER_NAME),
              Command.SEND_ROUTING_INFO_FOR_SM, List.of(),
              Command.REPORT_SM_DELIVERY_STATUS,
                  List.of(
                      Avp.USER_IDENTIFIER,
                      Avp.SC_ADDRESS,
                      Avp.SM_DELIVERY_OUTCOME,
                      Avp.MME_SM_DELIVERY_OUTCOME)));

  private NodeRequests() {}

  /** Checks that a request is one that an HSS serves, and has what its grammar demands. */
  public static void validate(Command command, RequestFields fields) {
    List<Avp> required = REQUIRED.get(command);
    if (required == null) {
      throw new DiameterException(Result.COMMAND_UNSUPPORTED);
    }
    fields.requireValid();
    fields.require(Avp.SESSION_ID);
    fields.require(Avp.AUTH_SESSION_STATE);
    for (int i = 0; i < required.size(); i++) {
      fields.require(required.get(i));
    }
    if (fields.subscriber() == Digits.NONE) {
      throw DiameterException.missing(Avp.MSISDN);
    }
    // TS 29.272 7.3.7: it is an SGSN's, whatever its radio, and must not displace the MME.
    if (command == Command.UPDATE_LOCATION && (fields.flags & ULR_OVER_S6A) == 0) {
      throw new DiameterException(Result.UNABLE_TO_COMPLY);
    }
  }

  public static Request authenticate(RequestFields fields, long hostKey) {
    return new Request.Authenticate(
        fields.imsi(),
        hostKey,
        fields.visitedPlmn,
        fields.eutranVectors(),
        fields.utranVectors,
        fields.has(Avp.RE_SYNCHRONIZATION_INFO) ? fields.resynchronisation : NO_RESYNCHRONISATION);
  }

  public static Request updateLocation(
      RequestFields fields,
      Host mme,
      long requestKey,
      long connection,
      boolean retransmitted,
      List<String> homePlmns) {
    boolean offered = fields.has(Avp.MME_NUMBER_FOR_MT_SMS);
    boolean wanted = wantsSms(fields);
    boolean roaming = !Plmn.isHome(fields.visitedPlmn, fields.imsi(), homePlmns);
    return new Request.UpdateLocation(
        fields.imsi(),
        mme.asMme(wanted && offered ? fields.smsNumber : Digits.NONE),
        requestKey,
        connection,
        retransmitted,
        restrictionsOf(fields.ratType),
        (roaming ? Request.UpdateLocation.ROAMING : 0)
            | (fields.features.enforcesBars() ? 0 : Request.UpdateLocation.IGNORES_BARS)
            | (wanted && !offered ? Request.UpdateLocation.KEEPS_SMS : 0)
            | Request.UpdateLocation.missing(fields.features.missing()));
  }

  /** A combined node's purge of its SGSN side alone is sent as from nobody, and changes nothing. */
  public static Request purge(RequestFields fields, long hostKey) {
    boolean sgsnOnly = (fields.flags & 3) == 2;
    return new PeerReport.Purge(fields.imsi(), sgsnOnly ? Hashes.hostKey("") : hostKey);
  }

  public static Request notification(RequestFields fields, long hostKey) {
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
        gateway ? fields.contextId : 0);
  }

  /** A repeated "ready for SM" can at worst alert an SMS centre once more. */
  public static Request retransmitted(Request request) {
    return switch (request) {
      case PeerReport.Purge purge -> new Request.Retransmitted(purge);
      case PeerReport.Notify notify when notify.removeSmsRegistration() ->
          new Request.Retransmitted(notify);
      case PeerReport.ReportDelivery report -> new Request.Retransmitted(report);
      default -> request;
    };
  }

  /** An SRR, for whichever IMSI turns out to have the number. */
  public static LongFunction<Request> routeSms(RequestFields fields, Host centre) {
    boolean waits =
        fields.has(Avp.SC_ADDRESS)
            && (fields.flags & SRR_SINGLE_ATTEMPT) == 0
            && !fields.has(Avp.SM_DELIVERY_NOT_INTENDED);
    List<ServiceCentre> waiting =
        waits ? List.of(centre.asCentre(fields.centreAddress)) : List.of();
    long msisdn = fields.msisdn();
    boolean priority = (fields.flags & SRR_PRIORITY) != 0;
    return imsi -> new Request.RouteSms(imsi, msisdn, waiting, priority);
  }

  /** An RDR, for whichever IMSI turns out to have the number. */
  public static LongFunction<Request> reportDelivery(RequestFields fields, Host host) {
    ServiceCentre centre = new ServiceCentre(host, fields.centreAddress);
    long msisdn = fields.msisdn();
    PeerReport.DeliveryCause cause = fields.deliveryCause;
    boolean singleAttempt = (fields.flags & RDR_SINGLE_ATTEMPT) != 0;
    int absence = fields.absence;
    return imsi ->
        new PeerReport.ReportDelivery(imsi, msisdn, centre, cause, singleAttempt, absence);
  }

  /**
   * TS 23.272 C.8.1, for a subscription with SMS, whose Network-Access-Mode is never packet only.
   * Without an SMS-Register-Request, the number alone asks (TS 29.272 5.2.1.1.3).
   */
  private static boolean wantsSms(RequestFields fields) {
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
