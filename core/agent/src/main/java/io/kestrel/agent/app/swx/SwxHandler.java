package io.kestrel.agent.app.swx;

import io.kestrel.agent.app.Asked;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.border.HomeNetworks;
import io.kestrel.agent.messages.AuthDataItem;
import io.kestrel.agent.messages.GatewayFields;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.ServingRequest.AaaStep;
import org.jspecify.annotations.Nullable;

/** Takes one thread's SWx requests. */
final class SwxHandler implements Handler {
  private static final String AKA = "EAP-AKA";
  private static final String AKA_PRIME = "EAP-AKA'";
  private static final int SERVER_FAILED = 1;

  /** A server that has only authenticated gets no RTR, so it must keep no vector for later. */
  private static final int VECTORS = 1;

  private static final int PGW_UPDATE = 13;

  // TS 29.273 8.2.2.
  private static final Avp[] OF_MAR = {
    Avp.USER_NAME, Avp.SIP_AUTH_DATA_ITEM, Avp.SIP_NUMBER_AUTH_ITEMS
  };
  private static final Avp[] OF_SAR = {Avp.USER_NAME, Avp.SERVER_ASSIGNMENT_TYPE};

  private final RequestFields common;
  private final GatewayFields gateway = new GatewayFields();
  private Command command = Command.UNKNOWN;
  private AuthDataItem authData = AuthDataItem.NONE;
  private boolean takesOver;
  private boolean updatesGateway;

  // Each of these is meaningful only if its AVP was seen.

  private String accessNetwork = "";
  private String visitedNetwork = "";
  private AaaStep step = AaaStep.READ;

  SwxHandler(RequestFields common) {
    this.common = common;
  }

  @Override
  public void open(Command command) {
    this.command = command;
    authData = AuthDataItem.NONE;
    takesOver = false;
    updatesGateway = false;
    gateway.clear();
  }

  @Override
  public void read(AvpReader avps) {
    switch (avps.avp()) {
      case SIP_AUTH_DATA_ITEM -> authData = AuthDataItem.read(common.once(avps).group());
      case SIP_NUMBER_AUTH_ITEMS -> common.once(avps).requireLength(Integer.BYTES);
      case ANID -> accessNetwork = name(avps);
      case VISITED_NETWORK_IDENTIFIER -> {
        visitedNetwork = name(avps);
        gateway.readNetwork(avps);
      }
      case SERVICE_SELECTION -> gateway.readApn(common.once(avps));
      case CONTEXT_IDENTIFIER -> gateway.contextId = common.once(avps).int32();
      case MIP6_AGENT_INFO -> gateway.readAgentInfo(common.once(avps));
      case EMERGENCY_SERVICES -> gateway.readEmergencyServices(common.once(avps));
      case AAA_FAILURE_INDICATION -> takesOver = (common.once(avps).int32() & SERVER_FAILED) != 0;
      case SERVER_ASSIGNMENT_TYPE -> {
        step = stepOf(common.once(avps));
        updatesGateway = avps.int32() == PGW_UPDATE;
      }
      default -> avps.ignore();
    }
  }

  @Override
  public void validate() {
    common.requireWithSession(command == Command.AAA_AUTH ? OF_MAR : OF_SAR);
    if (command == Command.AAA_AUTH && scheme().equals(AKA_PRIME)) {
      common.require(Avp.ANID);
    }
    if (command == Command.AAA_ASSIGNMENT
        && updatesGateway
        && !gateway.isForEmergency()
        && !gateway.namesApn()) {
      common.require(Avp.SERVICE_SELECTION);
    }
  }

  @Override
  public @Nullable String objection(PeerRule rule, AgentSettings settings) {
    return null;
  }

  @Override
  public boolean registersSender() {
    return false;
  }

  @Override
  public Asked asked() {
    return new SwxAnswers(command, common.imsi(), scheme());
  }

  @Override
  public void start(AgentSettings settings, Caller caller) {
    // While an IMSI is routed away, the other HSS issues its card's SQNs.
    if (!caller.level().atLeast(Level.V9) || settings.routesAway(common.imsi())) {
      caller.refuse(Refusal.BUSY);
    } else if (command == Command.AAA_ASSIGNMENT) {
      boolean stores = updatesGateway && gateway.canBeStoredAt(caller.level());
      caller.ask(
          new ServingRequest.AssignAaa(
              common.imsi(), caller.asSender(), step, stores ? gateway.gateway() : null));
    } else if (scheme().isEmpty()) {
      caller.refuse(Refusal.VECTORS_UNAVAILABLE);
    } else {
      var eap =
          new ServingRequest.Eap(
              caller.asSender(),
              scheme().equals(AKA) ? "" : accessNetwork,
              isRoaming(settings),
              takesOver);
      caller.ask(
          new Request.Authenticate(common.imsi(), VECTORS, authData.resynchronisation(), eap));
    }
  }

  /** Empty if we lack it. */
  private String scheme() {
    if (authData.scheme().equalsIgnoreCase(AKA)) {
      return AKA;
    }
    return authData.scheme().equalsIgnoreCase(AKA_PRIME) ? AKA_PRIME : "";
  }

  /** The AVP names the network whose gateway the phone uses, as mncNNN.mccNNN.3gppnetwork.org. */
  private boolean isRoaming(AgentSettings settings) {
    if (!common.has(Avp.VISITED_NETWORK_IDENTIFIER)) {
      return false;
    }
    return !HomeNetworks.include(Plmn.networkIn(visitedNetwork), settings)
        && !Plmn.isOfRealm(common.imsi(), visitedNetwork);
  }

  private String name(AvpReader avps) {
    if (common.once(avps).dataLength() == 0
        || avps.dataLength() > ServingRequest.Eap.MAX_ACCESS_NETWORK) {
      throw avps.failure(Result.INVALID_AVP_VALUE);
    }
    return avps.text();
  }

  /** TS 29.273 8.1.2.2.2, with the values of TS 29.229 6.3.15. */
  private static AaaStep stepOf(AvpReader type) {
    return switch (type.int32()) {
      case 1, 2 -> AaaStep.REGISTER;
      case 4, 5, 8, 9, 10 -> AaaStep.LEAVE;
      case 12, PGW_UPDATE -> AaaStep.READ;
      default -> throw type.failure(Result.ERROR_IN_ASSIGNMENT_TYPE);
    };
  }
}
