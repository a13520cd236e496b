package io.kestrel.agent.app.cx;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.aka.Vector;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsRequest;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The Cx AVPs of the request in hand. */
final class CxFields {
  private static final byte[] NO_AUTS = {};
  private static final int EMERGENCY = 1;
  private static final ImsRequest.AuthorizationType[] AUTHORIZATIONS =
      ImsRequest.AuthorizationType.values();
  private static final ImsRequest.AssignmentType[] ASSIGNMENTS = ImsRequest.AssignmentType.values();
  private static final Result ERROR_IN_ASSIGNMENT_TYPE = Result.tgpp(5007);

  final RequestFields common;

  String privateIdentity = "";

  /** The first. Any others are of the same implicit registration set. */
  PublicIdentity publicIdentity = PublicIdentity.ABSENT;

  /** The fault of having another, where only one is allowed. */
  @Nullable DiameterException secondIdentity;

  ImsRequest.AuthorizationType authorization = ImsRequest.AuthorizationType.REGISTRATION;
  boolean emergency;
  String scheme = "";
  byte[] resynchronisation = NO_AUTS;

  // Each of these is meaningful only if its AVP was seen.
  String userNameAsSent = "";
  String publicIdentityAsSent = "";
  String serverName = "";
  String visitedNetwork = "";
  ImsRequest.AssignmentType assignment = ImsRequest.AssignmentType.NO_ASSIGNMENT;
  boolean hasUserData;

  CxFields(RequestFields common) {
    this.common = common;
  }

  void clear() {
    privateIdentity = "";
    publicIdentity = PublicIdentity.ABSENT;
    secondIdentity = null;
    authorization = ImsRequest.AuthorizationType.REGISTRATION;
    emergency = false;
    scheme = "";
    resynchronisation = NO_AUTS;
  }

  /** Returns the IMSI in the private identity, if it has one. */
  long readUserName(AvpReader avps) {
    userNameAsSent = text(avps);
    privateIdentity = userNameAsSent.toLowerCase(Locale.ROOT);
    return Digits.pack(privateIdentity.substring(0, Math.max(0, privateIdentity.indexOf('@'))));
  }

  void read(AvpReader avps) {
    switch (avps.avp()) {
      case PUBLIC_IDENTITY -> readPublicIdentity(avps);
      case SERVER_NAME -> serverName = uri(common.once(avps));
      // Kamailio passes the SIP header on, with its quotes.
      case VISITED_NETWORK_IDENTIFIER ->
          visitedNetwork = text(common.once(avps)).replace("\"", "").toLowerCase(Locale.ROOT);
      case USER_AUTHORIZATION_TYPE ->
          authorization = oneOf(AUTHORIZATIONS, avps, Result.INVALID_AVP_VALUE);
      case SERVER_ASSIGNMENT_TYPE ->
          assignment = oneOf(ASSIGNMENTS, avps, ERROR_IN_ASSIGNMENT_TYPE);
      case UAR_FLAGS -> emergency = (common.once(avps).int32() & EMERGENCY) != 0;
      case USER_DATA_ALREADY_AVAILABLE -> hasUserData = common.once(avps).int32() != 0;
      case SIP_NUMBER_AUTH_ITEMS, ORIGINATING_REQUEST ->
          common.once(avps).requireLength(Integer.BYTES);
      case SIP_AUTH_DATA_ITEM -> readAuthData(common.once(avps).group());
      default -> avps.ignore();
    }
  }

  private void readPublicIdentity(AvpReader avps) {
    if (common.note(Avp.PUBLIC_IDENTITY)) {
      publicIdentityAsSent = text(avps);
      publicIdentity = PublicIdentity.parse(publicIdentityAsSent);
      common.noteNumber(publicIdentity.msisdn());
    } else if (secondIdentity == null) {
      secondIdentity = avps.failure(Result.AVP_OCCURS_TOO_MANY_TIMES);
    }
  }

  private void readAuthData(AvpReader members) {
    while (members.next()) {
      switch (members.avp()) {
        case SIP_AUTHENTICATION_SCHEME -> scheme = text(members);
        case SIP_AUTHORIZATION -> {
          members.requireLength(Vector.RESYNCHRONISATION_BYTES);
          resynchronisation = members.octets();
        }
        default -> members.ignore();
      }
    }
  }

  private <T> T oneOf(T[] values, AvpReader avps, Result otherwise) {
    int value = common.once(avps).int32();
    if (value < 0 || value >= values.length) {
      throw avps.failure(otherwise);
    }
    return values[value];
  }

  /** It is stored, and shown to operators, so it must hold no control character. */
  private static String uri(AvpReader avps) {
    String text = text(avps);
    if (!text.chars().allMatch(each -> each > ' ' && each <= '~')) {
      throw avps.failure(Result.INVALID_AVP_VALUE);
    }
    return text;
  }

  private static String text(AvpReader avps) {
    if (avps.dataLength() == 0 || avps.dataLength() > ImsRequest.MAX_TEXT) {
      throw avps.failure(Result.INVALID_AVP_VALUE);
    }
    return avps.text();
  }
}
