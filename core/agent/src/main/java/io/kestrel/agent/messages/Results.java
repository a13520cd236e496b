package io.kestrel.agent.messages;

import io.kestrel.diameter.Reason;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Refusal;

/** The usual result code for each refusal of a node. */
public final class Results {
  private Results() {}

  public static Result of(Refusal reason, Result busy, Result fateUnknown) {
    return switch (reason) {
      case BUSY, SET_ASIDE, NOT_HERE, VECTORS_UNAVAILABLE, NOTICE_IN_FLIGHT, STRAGGLER -> busy;
      case FATE_UNKNOWN, OLD_COPY -> fateUnknown;
      case USER_UNKNOWN -> Result.USER_UNKNOWN;
      case NO_EPS_SUBSCRIPTION -> Result.UNKNOWN_EPS_SUBSCRIPTION;
      case RAT_NOT_ALLOWED -> Result.RAT_NOT_ALLOWED;
      case ROAMING_NOT_ALLOWED -> Result.ROAMING_NOT_ALLOWED;
      case NOT_SERVING_NODE -> Result.UNKNOWN_SERVING_NODE;
      case SMS_NOT_SUBSCRIBED -> Result.SERVICE_NOT_SUBSCRIBED;
      case BARRED -> Result.SERVICE_BARRED;
      case WAITING_LIST_FULL -> Result.MWD_LIST_FULL;
      case APN_NOT_SUBSCRIBED,
          CONFLICT,
          SWAPPED,
          UNKNOWN_PROFILE,
          KEYS_MISSING,
          NO_ROOM_FOR_PLAN,
          OUT_OF_BOUNDS ->
          Result.UNABLE_TO_COMPLY;
    };
  }

  /** For a refusal whose result {@linkplain Reason#isDueFor does not say why}. */
  public static Reason reasonOf(Refusal refusal) {
    return switch (refusal) {
      case BUSY, SET_ASIDE -> Reason.NODE_BUSY;
      case NOT_HERE -> Reason.NO_NODE;
      case VECTORS_UNAVAILABLE -> Reason.NO_SAFE_VECTOR;
      case NOTICE_IN_FLIGHT -> Reason.NOTICE_IN_FLIGHT;
      case STRAGGLER -> Reason.STRAGGLER;
      case OLD_COPY -> Reason.OLD_COPY;
      case CONFLICT -> Reason.OTHER_SCSCF;
      case APN_NOT_SUBSCRIBED -> Reason.APN_NOT_SUBSCRIBED;
      case UNKNOWN_PROFILE, KEYS_MISSING, NO_ROOM_FOR_PLAN, OUT_OF_BOUNDS -> Reason.INTERNAL_ERROR;
      // The others have results of their own, unless an earlier attempt may have taken effect.
      default -> Reason.UNCONFIRMED;
    };
  }
}
