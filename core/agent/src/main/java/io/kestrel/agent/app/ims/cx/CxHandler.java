package io.kestrel.agent.app.ims.cx;

import io.kestrel.agent.app.ims.ImsHandler;
import io.kestrel.agent.app.ims.MmeRequests;
import io.kestrel.agent.messages.AuthDataItem;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsRequest.AssignmentType;
import io.kestrel.protocol.ImsRequest.AuthorizationType;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Scscf;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes one thread's Cx requests. */
final class CxHandler extends ImsHandler {
  private static final Result SCHEME_NOT_SUPPORTED = Result.tgpp(5006);
  private static final byte[] NONE = {};
  private static final int EMERGENCY = 1;
  private static final int PCSCF_FAILED = 1;
  private static final AuthorizationType[] AUTHORIZATIONS = AuthorizationType.values();
  private static final AssignmentType[] ASSIGNMENTS = AssignmentType.values();

  private final MmeRequests mmes;

  /** The fault of having another public identity, where only one is allowed. */
  private @Nullable DiameterException secondIdentity;

  private AuthorizationType authorization = AuthorizationType.REGISTRATION;
  private int flags;
  private boolean multiple;
  private AuthDataItem authData = AuthDataItem.NONE;
  private byte[] restorationInfo = NONE;

  // Each of these is meaningful only if its AVP was seen.
  private String serverName = "";
  private String visitedNetwork = "";
  private AssignmentType assignment = AssignmentType.NO_ASSIGNMENT;
  private boolean hasUserData;

  CxHandler(Cx app, RequestFields common, MmeRequests mmes) {
    super(app, common);
    this.mmes = mmes;
  }

  @Override
  protected void clear() {
    secondIdentity = null;
    authorization = AuthorizationType.REGISTRATION;
    flags = 0;
    multiple = false;
    authData = AuthDataItem.NONE;
    restorationInfo = NONE;
  }

  @Override
  protected void readOwn(AvpReader avps) {
    switch (avps.avp()) {
      // Any others are of the same implicit registration set.
      case PUBLIC_IDENTITY -> {
        if (common.note(Avp.PUBLIC_IDENTITY)) {
          readPublicIdentity(avps);
        } else if (secondIdentity == null) {
          secondIdentity = avps.failure(Result.AVP_OCCURS_TOO_MANY_TIMES);
        }
      }
      case SERVER_NAME -> serverName = uri(common.once(avps));
      // Kamailio passes the SIP header on, with its quotes.
      case VISITED_NETWORK_IDENTIFIER ->
          visitedNetwork = text(common.once(avps)).replace("\"", "").toLowerCase(Locale.ROOT);
      case USER_AUTHORIZATION_TYPE ->
          authorization =
              AUTHORIZATIONS[below(AUTHORIZATIONS.length, avps, Result.INVALID_AVP_VALUE)];
      case SERVER_ASSIGNMENT_TYPE ->
          assignment =
              ASSIGNMENTS[below(ASSIGNMENTS.length, avps, Result.ERROR_IN_ASSIGNMENT_TYPE)];
      case UAR_FLAGS, SAR_FLAGS -> flags = common.once(avps).int32();
      case USER_DATA_ALREADY_AVAILABLE -> hasUserData = common.once(avps).int32() != 0;
      case MULTIPLE_REGISTRATION_INDICATION -> multiple = common.once(avps).int32() != 0;
      case SIP_NUMBER_AUTH_ITEMS, ORIGINATING_REQUEST ->
          common.once(avps).requireLength(Integer.BYTES);
      case SIP_AUTH_DATA_ITEM -> authData = AuthDataItem.read(common.once(avps).group());
      case SCSCF_RESTORATION_INFO -> restorationInfo = common.once(avps).octets();
      default -> avps.ignore();
    }
  }

  @Override
  protected void check() {
    boolean deregisters = command() == Command.SERVER_ASSIGNMENT && assignment.isDeregistration();
    if (!deregisters || !common.has(Avp.USER_NAME)) {
      common.require(Avp.PUBLIC_IDENTITY);
    }
    if (secondIdentity != null && !deregisters) {
      throw secondIdentity;
    }
    if (command() == Command.MULTIMEDIA_AUTH
        && !authData.scheme().equalsIgnoreCase(CxAnswers.AKA)) {
      throw new DiameterException(SCHEME_NOT_SUPPORTED);
    }
    if (restorationInfo.length > ImsRequest.Restoration.MAX_BYTES) {
      throw new DiameterException(Result.TOO_MUCH_DATA);
    }
  }

  @Override
  protected AnswerBody body() {
    return new CxAnswers(userNameAsSent(), publicIdentityAsSent(), hasUserData || restoresPcscf());
  }

  @Override
  protected Function<ImsRequest.User, Request> request(AgentSettings settings, Caller caller) {
    var scscf = new Scscf(serverName, caller.host());
    boolean retransmitted = caller.isRetransmitted();
    if (command() == Command.MULTIMEDIA_AUTH) {
      byte[] auts = authData.resynchronisation();
      return user -> new ImsRequest.Challenge(user, 0, scscf, retransmitted, auts, 0);
    }
    if (command() != Command.SERVER_ASSIGNMENT) {
      return query();
    }
    if (restoresPcscf()) {
      caller.beforeAnswering(this::restorePcscf);
    }
    AssignmentType type = assignment;
    var restoration =
        new ImsRequest.Restoration(
            announces(Cx.SCSCF_RESTORATION),
            multiple,
            restoresPcscf(),
            type.asksForProfile() ? restorationInfo : NONE);
    boolean wantsProfile = !hasUserData;
    // A request that goes by its number can share its answer with a copy on another connection.
    long connection = common.has(Avp.USER_NAME) ? caller.mmeConnection() : 0;
    return user ->
        new ImsRequest.Assign(
            user, 0, scscf, retransmitted, type, wantsProfile, restoration, connection);
  }

  private Function<ImsRequest.User, Request> query() {
    AuthorizationType type = authorization;
    String network = visitedNetwork;
    boolean emergency = (flags & EMERGENCY) != 0;
    boolean originating = common.has(Avp.ORIGINATING_REQUEST);
    boolean locates = command() == Command.LOCATION_INFO;
    boolean reassigns =
        type == AuthorizationType.REGISTRATION_AND_CAPABILITIES && announces(Cx.SCSCF_RESTORATION);
    return user -> {
      ImsRequest.Query query =
          locates
              ? new ImsRequest.Locate(user, originating)
              : new ImsRequest.Authorize(user, type, network, emergency);
      return reassigns ? new ImsRequest.Reassign(query) : query;
    };
  }

  /** The flag counts with these two types alone. */
  private boolean restoresPcscf() {
    return command() == Command.SERVER_ASSIGNMENT
        && (flags & PCSCF_FAILED) != 0
        && (assignment == AssignmentType.UNREGISTERED_USER
            || assignment == AssignmentType.ADMINISTRATIVE_DEREGISTRATION);
  }

  /** TS 23.380 5.4.2.1. The SAA does not depend on the MME's answer. */
  private void restorePcscf(Answer answer, Runnable next) {
    if (answer instanceof ImsAnswer ims && ims.mme() != null && ims.profile() != null) {
      mmes.restorePcscf(ims.mme(), ims.profile().imsi());
    }
    next.run();
  }

  /** It is stored, and shown to operators, so it must hold no control character. */
  private static String uri(AvpReader avps) {
    String text = text(avps);
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) <= ' ' || text.charAt(i) > '~') {
        throw avps.failure(Result.INVALID_AVP_VALUE);
      }
    }
    return text;
  }
}
