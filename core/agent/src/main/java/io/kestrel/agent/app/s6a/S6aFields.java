package io.kestrel.agent.app.s6a;

import io.kestrel.agent.border.VisitedNetwork;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.GatewayFields;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.aka.Vector;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Srvcc;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The S6a AVPs of the request in hand. */
final class S6aFields {
  private static final int ULR_OVER_S6A = 1 << 1;
  private static final int MAX_MARKING_HOSTS = 1 << 16;

  final RequestFields common;
  final Features features = new Features();
  final GatewayFields gateway = new GatewayFields();

  /**
   * Each host and connection that has had a ULR with the Initial-Attach flag. Some never set it.
   */
  private final LongHashSet markingAttaches = new LongHashSet();

  /** How often that has been emptied. */
  int forgotten;

  /** Nearly every request names the same. */
  private @Nullable VisitedNetwork visited;

  private int eutranVectors;

  // Each of these is meaningful only if its AVP was seen.
  int flags;
  int visitedPlmn;
  int ratType;
  long device;
  int utranVectors;
  byte[] resynchronisation = new byte[0];
  long smsNumber;
  int smsRegisterRequest;
  int alertReason;
  int availableUntil;
  Srvcc srvcc = Srvcc.UNKNOWN;

  S6aFields(RequestFields common) {
    this.common = common;
  }

  void clear() {
    features.clear();
    flags = 0;
    device = Digits.NONE;
    gateway.clear();
    srvcc = Srvcc.UNKNOWN;
    eutranVectors = 0;
    utranVectors = 0;
  }

  void read(AvpReader avps) {
    switch (avps.avp()) {
      case SUPPORTED_FEATURES -> {
        common.note(avps.avp());
        features.read(avps);
      }
      case ULR_FLAGS, PUR_FLAGS, NOR_FLAGS -> flags = common.once(avps).int32();
      case VISITED_PLMN_ID -> visitedPlmn = common.once(avps).int24();
      case TERMINAL_INFORMATION -> device = Terminal.device(avps);
      case RAT_TYPE -> ratType = common.once(avps).int32();
      case REQUESTED_EUTRAN_AUTHENTICATION_INFO ->
          eutranVectors = readVectorRequest(common.once(avps).group());
      case REQUESTED_UTRAN_GERAN_AUTHENTICATION_INFO ->
          utranVectors = readVectorRequest(common.once(avps).group());
      case MME_NUMBER_FOR_MT_SMS -> smsNumber = DigitAvps.numberOrNone(common.once(avps));
      case SMS_REGISTER_REQUEST -> smsRegisterRequest = common.once(avps).int32();
      case MAXIMUM_UE_AVAILABILITY_TIME -> availableUntil = common.once(avps).int32();
      case ALERT_REASON -> alertReason = common.once(avps).int32();
      case MIP6_AGENT_INFO -> gateway.readAgentInfo(common.once(avps));
      case VISITED_NETWORK_IDENTIFIER -> gateway.readNetwork(avps);
      case UE_SRVCC_CAPABILITY -> srvcc = srvccOf(avps);
      case SERVICE_SELECTION -> gateway.readApn(common.once(avps));
      case CONTEXT_IDENTIFIER -> gateway.contextId = avps.int32();
      case EMERGENCY_SERVICES -> gateway.readEmergencyServices(common.once(avps));
      default -> avps.ignore();
    }
  }

  boolean has(Avp avp) {
    return common.has(avp);
  }

  long imsi() {
    return common.imsi();
  }

  @SuppressWarnings("ReferenceEquality")
  VisitedNetwork visited(AgentSettings settings) {
    if (visited == null || visited.plmn() != visitedPlmn || visited.settings() != settings) {
      visited = VisitedNetwork.of(visitedPlmn, settings);
    }
    return visited;
  }

  /** For a ULR: whether it came over S6a, and not from an SGSN (TS 29.272 7.3.7). */
  boolean isUlrOfMme() {
    return (flags & ULR_OVER_S6A) != 0;
  }

  /** An AIR with neither request group gets one. */
  int eutranVectors() {
    return eutranVectors + utranVectors == 0 ? 1 : eutranVectors;
  }

  /** Notes a ULR's flag, and returns whether its absence shows that the ULR is for no attach. */
  boolean rulesOutAttach(boolean initialAttach, long hostKey, long connection) {
    long sender = hostKey ^ connection;
    if (!initialAttach) {
      return markingAttaches.contains(sender);
    }
    if (markingAttaches.size() == MAX_MARKING_HOSTS) {
      forgotten++;
      markingAttaches.clear(); // Most of those connections have closed.
    }
    markingAttaches.add(sender);
    return false;
  }

  private int readVectorRequest(AvpReader members) {
    int requested = 1;
    while (members.next()) {
      switch (members.avp()) {
        case NUMBER_OF_REQUESTED_VECTORS -> requested = members.int32();
        case RE_SYNCHRONIZATION_INFO -> readResynchronisation(members);
        default -> members.ignore();
      }
    }
    return vectorsFor(requested);
  }

  /** How many an AIR gets for its Number-Of-Requested-Vectors. */
  static int vectorsFor(int requested) {
    return Math.clamp(Integer.toUnsignedLong(requested), 1, Request.Authenticate.MAX_VECTORS);
  }

  private void readResynchronisation(AvpReader avp) {
    if (!common.note(Avp.RE_SYNCHRONIZATION_INFO)) {
      throw new DiameterException(Result.UNABLE_TO_COMPLY);
    }
    if (avp.dataLength() != Vector.RESYNCHRONISATION_BYTES) {
      throw avp.failure(Result.INVALID_AVP_VALUE);
    }
    resynchronisation = avp.octets();
  }

  /** No fault in it fails a ULR. */
  private static Srvcc srvccOf(AvpReader avp) {
    return switch (avp.dataLength() == Integer.BYTES ? avp.int32() : -1) {
      case 0 -> Srvcc.UNSUPPORTED;
      case 1 -> Srvcc.SUPPORTED;
      default -> Srvcc.UNKNOWN;
    };
  }
}
