package io.kestrel.agent.messages;

import io.kestrel.agent.messages.Names.Name;
import io.kestrel.aka.Vector;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The AVPs of the request in hand, read in one pass. Each connection reuses one of these, so the
 * names that a peer repeats are decoded once.
 */
public final class RequestFields {
  private static final int ULR_OVER_S6A = 1 << 1;
  private static final int MAX_MARKING_HOSTS = 4096;
  private static final int LOWEST_PRIORITY = 15;
  private static final int MAX_APN_BYTES = 100; // TS 23.003 9.1

  private final EnumSet<Avp> seen = EnumSet.noneOf(Avp.class);
  private final EnumSet<Avp> faulty = EnumSet.noneOf(Avp.class);
  private final Names names = new Names();
  private Name originHost = Names.NONE;
  private Name originRealm = Names.NONE;
  private Name destinationRealm = Names.NONE;
  private Name destinationHost = Names.NONE;
  private final List<String> routeRecords = new ArrayList<>();
  private @Nullable DiameterException fault;

  /** The hosts that have sent a ULR with the Initial-Attach flag. Some MMEs never set it. */
  private final Set<String> markingAttaches = new HashSet<>();

  private long imsi;
  private long msisdn;
  private int priority;
  private int eutranVectors;

  final Features features = new Features();

  // Each of these is meaningful only if its AVP was seen.
  int flags;
  int visitedPlmn;
  int ratType;
  int utranVectors;
  byte[] resynchronisation = new byte[0];
  long smsNumber;
  int smsRegisterRequest;
  int alertReason;
  String apn = "";
  int contextId;
  int emergencyServices;
  int absence;
  long centreAddress;
  int deliveryNotIntended;
  PeerReport.DeliveryCause deliveryCause = PeerReport.DeliveryCause.ABSENT;

  /**
   * Reads a request. A fault in a single AVP is held back for {@link #requireValid}, since a
   * request that is only relayed is not ours to judge.
   */
  public void read(Message request, Envelope envelope) {
    seen.clear();
    faulty.clear();
    routeRecords.clear();
    fault = null;
    imsi = Digits.NONE;
    msisdn = Digits.NONE;
    features.clear();
    flags = 0;
    apn = "";
    contextId = 0;
    emergencyServices = 0;
    eutranVectors = 0;
    utranVectors = 0;
    for (AvpReader avps = request.avps(); avps.next(); ) {
      try {
        readAvp(avps, envelope);
      } catch (DiameterException found) {
        fault = fault == null ? found : fault;
        faulty.add(avps.avp());
      }
    }
    if (originHost.text.isEmpty()
        || originRealm.text.isEmpty()
        || destinationRealm.text.isEmpty()) {
      requireValid();
    }
    require(Avp.ORIGIN_HOST);
    require(Avp.ORIGIN_REALM);
    require(Avp.DESTINATION_REALM);
  }

  /** Throws the first fault that was found. */
  public void requireValid() {
    if (fault != null) {
      throw fault;
    }
  }

  /** The same, but only if one of these AVPs is at fault. */
  public void requireSound(Avp... avps) {
    for (Avp avp : avps) {
      if (faulty.contains(avp)) {
        requireValid();
      }
    }
  }

  public boolean has(Avp avp) {
    return seen.contains(avp);
  }

  public String originHost() {
    return originHost.text;
  }

  public String originRealm() {
    return originRealm.text;
  }

  public String destinationRealm() {
    return destinationRealm.text;
  }

  /** Empty if there is none. */
  public String destinationHost() {
    return has(Avp.DESTINATION_HOST) ? destinationHost.text : "";
  }

  public List<String> routeRecords() {
    return routeRecords;
  }

  public long imsi() {
    return imsi;
  }

  public long msisdn() {
    return msisdn;
  }

  /** The IMSI, or else the MSISDN. */
  public long subscriber() {
    return imsi == Digits.NONE ? msisdn : imsi;
  }

  /** For a ULR: whether it came over S6a, and not from an SGSN (TS 29.272 7.3.7). */
  public boolean isUlrOfMme() {
    return (flags & ULR_OVER_S6A) != 0;
  }

  /** The DRMP (RFC 7944), or the default. */
  public int priorityOr(int defaultPriority) {
    return has(Avp.DRMP) && priority >= 0 && priority <= LOWEST_PRIORITY
        ? priority
        : defaultPriority;
  }

  /** An AIR with neither request group gets one, and so may one whose group we cannot read. */
  int eutranVectors() {
    return eutranVectors + utranVectors == 0
            || faulty.contains(Avp.REQUESTED_EUTRAN_AUTHENTICATION_INFO)
        ? 1
        : eutranVectors;
  }

  /** The {@linkplain Plmn#networkIn network} that the Origin-Host names. */
  int hostNetwork() {
    return originHost.network;
  }

  /** Notes a ULR's flag, and returns whether its absence shows that the ULR is for no attach. */
  boolean rulesOutAttach(boolean initialAttach) {
    if (initialAttach && markingAttaches.size() < MAX_MARKING_HOSTS) {
      markingAttaches.add(originHost.text);
    }
    return !initialAttach && markingAttaches.contains(originHost.text);
  }

  int realmNetwork() {
    return originRealm.network;
  }

  /** Checks the AVPs that every request about a subscriber needs, and those given. */
  void requireForSubscriber(Avp[] required) {
    requireValid();
    require(Avp.SESSION_ID);
    require(Avp.AUTH_SESSION_STATE);
    for (Avp avp : required) {
      require(avp);
    }
    if (subscriber() == Digits.NONE) {
      throw DiameterException.missing(Avp.MSISDN);
    }
  }

  public void require(Avp avp) {
    if (!has(avp)) {
      throw DiameterException.missing(avp);
    }
  }

  private void readAvp(AvpReader avps, Envelope envelope) {
    switch (avps.avp()) {
      case SESSION_ID -> envelope.keep(once(avps));
      case PROXY_INFO -> envelope.keep(avps);
      case AUTH_SESSION_STATE -> once(avps).requireLength(4);
      case ORIGIN_HOST -> originHost = name(once(avps), originHost);
      case ORIGIN_REALM -> originRealm = name(once(avps), originRealm);
      case DESTINATION_REALM -> destinationRealm = name(once(avps), destinationRealm);
      case DESTINATION_HOST -> destinationHost = name(once(avps), destinationHost);
      case ROUTE_RECORD -> routeRecords.add(names.read(avps, originHost).text);
      case USER_NAME -> readImsi(once(avps));
      case MSISDN -> msisdn = DigitAvps.tbcd(once(avps));
      case USER_IDENTIFIER -> readUserIdentifier(once(avps).group());
      case DRMP -> priority = once(avps).int32();
      case SUPPORTED_FEATURES -> {
        seen.add(avps.avp());
        features.read(avps);
      }
      case OC_SUPPORTED_FEATURES -> {
        seen.add(avps.avp());
        envelope.keep(avps);
      }
      case ULR_FLAGS, PUR_FLAGS, NOR_FLAGS, SRR_FLAGS, RDR_FLAGS -> flags = once(avps).int32();
      case VISITED_PLMN_ID -> visitedPlmn = once(avps).int24();
      case RAT_TYPE -> ratType = once(avps).int32();
      case REQUESTED_EUTRAN_AUTHENTICATION_INFO ->
          eutranVectors = readVectorRequest(once(avps).group());
      case REQUESTED_UTRAN_GERAN_AUTHENTICATION_INFO ->
          utranVectors = readVectorRequest(once(avps).group());
      case MME_NUMBER_FOR_MT_SMS -> smsNumber = DigitAvps.tbcd(once(avps));
      case SMS_REGISTER_REQUEST -> smsRegisterRequest = once(avps).int32();
      case ALERT_REASON -> alertReason = once(avps).int32();
      case MIP6_AGENT_INFO -> seen.add(avps.avp());
      case SERVICE_SELECTION -> apn = apnName(once(avps));
      case CONTEXT_IDENTIFIER -> contextId = avps.int32();
      case EMERGENCY_SERVICES -> emergencyServices = once(avps).int32();
      case SC_ADDRESS -> centreAddress = DigitAvps.tbcd(once(avps));
      case SM_DELIVERY_NOT_INTENDED -> deliveryNotIntended = once(avps).int32();
      case SM_DELIVERY_OUTCOME -> readOutcome(once(avps).group());
      default -> avps.ignore();
    }
  }

  /** Fewer vectors than were asked for are allowed (TS 29.272 5.2.3.1.3). */
  private int readVectorRequest(AvpReader members) {
    long count = 1;
    while (members.next()) {
      switch (members.avp()) {
        case NUMBER_OF_REQUESTED_VECTORS -> count = Integer.toUnsignedLong(members.int32());
        case RE_SYNCHRONIZATION_INFO -> {
          if (!seen.add(Avp.RE_SYNCHRONIZATION_INFO)) {
            throw new DiameterException(Result.UNABLE_TO_COMPLY);
          }
          if (members.dataLength() != Vector.RESYNCHRONISATION_BYTES) {
            throw members.failure(Result.INVALID_AVP_VALUE);
          }
          resynchronisation = members.octets();
        }
        default -> members.ignore();
      }
    }
    return Math.clamp(count, 1, Request.Authenticate.MAX_VECTORS);
  }

  /** With two IMSIs, we might check one while the next hop acts on the other. */
  private void readImsi(AvpReader userName) {
    long named = DigitAvps.text(userName);
    if (imsi != Digits.NONE && imsi != named) {
      throw userName.failure(Result.INVALID_AVP_VALUE);
    }
    imsi = named;
  }

  private void readUserIdentifier(AvpReader members) {
    while (members.next()) {
      switch (members.avp()) {
        case USER_NAME -> readImsi(members);
        case MSISDN -> msisdn = DigitAvps.tbcd(members);
        default -> members.ignore();
      }
    }
  }

  /** The MME stands in the MSC's place (TS 23.272 annex C), so either outcome is about it. */
  private void readOutcome(AvpReader nodes) {
    while (nodes.next()) {
      if (nodes.avp() == Avp.MME_SM_DELIVERY_OUTCOME
          || nodes.avp() == Avp.MSC_SM_DELIVERY_OUTCOME) {
        AvpReader cause = nodes.group().require(Avp.SM_DELIVERY_CAUSE);
        PeerReport.DeliveryCause[] causes = PeerReport.DeliveryCause.values();
        if (cause.int32() < 0 || cause.int32() >= causes.length) {
          throw cause.failure(Result.INVALID_AVP_VALUE);
        }
        deliveryCause = causes[cause.int32()];
        AvpReader reason = nodes.group();
        absence =
            reason.find(Avp.ABSENT_USER_DIAGNOSTIC_SM)
                ? (int) Math.min(Integer.toUnsignedLong(reason.int32()), Absence.UNEXPLAINED)
                : Absence.UNEXPLAINED;
        seen.add(Avp.MME_SM_DELIVERY_OUTCOME);
      } else {
        nodes.ignore();
      }
    }
  }

  private AvpReader once(AvpReader avps) {
    if (!seen.add(avps.avp())) {
      throw avps.failure(Result.AVP_OCCURS_TOO_MANY_TIMES);
    }
    return avps;
  }

  private static String apnName(AvpReader avps) {
    if (avps.dataLength() > MAX_APN_BYTES) {
      throw avps.failure(Result.INVALID_AVP_VALUE);
    }
    return avps.text();
  }

  private Name name(AvpReader avps, Name last) {
    try {
      return names.read(avps, last);
    } catch (DiameterException invalid) {
      fault = fault == null ? invalid : fault;
      return Names.NONE;
    }
  }
}
