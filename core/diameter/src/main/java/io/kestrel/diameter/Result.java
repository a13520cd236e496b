package io.kestrel.diameter;

/**
 * A Result-Code (RFC 6733 7.1), or a 3GPP Experimental-Result-Code (TS 29.272 7.4, TS 29.338 7.3).
 */
public record Result(int code, boolean experimental) {
  /** Stands for the result of an answer that has none. */
  public static final Result NONE = base(0);

  public static final Result SUCCESS = base(2001);
  public static final Result COMMAND_UNSUPPORTED = base(3001);
  public static final Result UNABLE_TO_DELIVER = base(3002);
  public static final Result REALM_NOT_SERVED = base(3003);
  public static final Result TOO_BUSY = base(3004);
  public static final Result LOOP_DETECTED = base(3005);
  public static final Result APPLICATION_UNSUPPORTED = base(3007);
  public static final Result INVALID_HDR_BITS = base(3008);
  public static final Result UNKNOWN_PEER = base(3010);
  public static final Result AVP_UNSUPPORTED = base(5001);
  public static final Result AUTHORIZATION_REJECTED = base(5003);
  public static final Result INVALID_AVP_VALUE = base(5004);
  public static final Result MISSING_AVP = base(5005);
  public static final Result AVP_OCCURS_TOO_MANY_TIMES = base(5009);
  public static final Result NO_COMMON_APPLICATION = base(5010);
  public static final Result UNSUPPORTED_VERSION = base(5011);
  public static final Result UNABLE_TO_COMPLY = base(5012);
  public static final Result INVALID_AVP_LENGTH = base(5014);
  public static final Result INVALID_MESSAGE_LENGTH = base(5015);
  public static final Result NO_COMMON_SECURITY = base(5017);

  public static final Result AUTHENTICATION_DATA_UNAVAILABLE = tgpp(4181);
  public static final Result USER_UNKNOWN = tgpp(5001);
  public static final Result ROAMING_NOT_ALLOWED = tgpp(5004);
  public static final Result ERROR_IN_ASSIGNMENT_TYPE = tgpp(5007);
  public static final Result TOO_MUCH_DATA = tgpp(5008);
  public static final Result OPERATION_NOT_ALLOWED = tgpp(5101);
  public static final Result USER_DATA_CANNOT_BE_MODIFIED = tgpp(5103);
  public static final Result USER_DATA_CANNOT_BE_NOTIFIED = tgpp(5104);
  public static final Result UNKNOWN_EPS_SUBSCRIPTION = tgpp(5420);
  public static final Result RAT_NOT_ALLOWED = tgpp(5421);
  public static final Result UNKNOWN_SERVING_NODE = tgpp(5423);
  public static final Result ABSENT_USER = tgpp(5550);
  public static final Result SERVICE_NOT_SUBSCRIBED = tgpp(5556);
  public static final Result SERVICE_BARRED = tgpp(5557);
  public static final Result MWD_LIST_FULL = tgpp(5558);

  public static Result base(int code) {
    return new Result(code, false);
  }

  public static Result tgpp(int code) {
    return new Result(code, true);
  }

  /** The result that an answer carries. */
  public static Result of(Message answer) {
    AvpReader avps = answer.avps();
    if (!avps.findEither(Avp.RESULT_CODE, Avp.EXPERIMENTAL_RESULT)) {
      throw DiameterException.missing(Avp.RESULT_CODE);
    }
    if (avps.avp() == Avp.EXPERIMENTAL_RESULT) {
      return tgpp(avps.group().require(Avp.EXPERIMENTAL_RESULT_CODE).int32());
    }
    return avps.int32() == SUCCESS.code ? SUCCESS : base(avps.int32());
  }

  /** The same, or {@link #NONE} if the answer has no result that can be read. */
  public static Result orNone(Message answer) {
    try {
      return of(answer);
    } catch (DiameterException unreadable) {
      return NONE;
    }
  }

  public boolean isSuccess() {
    return code / 1000 == 2;
  }

  /** Whether the answer sets the E bit. */
  public boolean isProtocolError() {
    return code / 1000 == 3;
  }

  public boolean isPermanentFailure() {
    return code / 1000 == 5;
  }

  /** The code, behind an "e" if it is experimental. */
  @Override
  public String toString() {
    return (experimental ? "e" : "") + code;
  }
}
