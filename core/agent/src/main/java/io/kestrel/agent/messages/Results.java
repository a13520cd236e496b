package io.kestrel.agent.messages;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;

/** The result code for each answer of a node. */
public final class Results {
  private Results() {}

  /** For any answer but a refusal. */
  public static Result of(Asked asked, Answer answer) {
    return answer instanceof Answer.Absent && asked.identityDigits() == 0
        ? Result.ABSENT_USER
        : Result.SUCCESS;
  }

  /** {@code busy} and {@code fateUnknown} are the codes that this peer gets for those two cases. */
  public static Result of(Command command, Refusal reason, Result busy, Result fateUnknown) {
    boolean air = command == Command.AUTHENTICATION_INFORMATION;
    return switch (reason) {
      case BUSY, NOT_HERE, VECTORS_UNAVAILABLE, NOTICE_IN_FLIGHT, STRAGGLER ->
          air ? Result.AUTHENTICATION_DATA_UNAVAILABLE : busy;
      case FATE_UNKNOWN, OLD_COPY -> air ? Result.AUTHENTICATION_DATA_UNAVAILABLE : fateUnknown;
      case USER_UNKNOWN -> Result.USER_UNKNOWN;
      case NO_EPS_SUBSCRIPTION -> Result.UNKNOWN_EPS_SUBSCRIPTION;
      case RAT_NOT_ALLOWED -> Result.RAT_NOT_ALLOWED;
      case ROAMING_NOT_ALLOWED -> Result.ROAMING_NOT_ALLOWED;
      // TS 29.272 5.2.1.3.3: another node's purge succeeds, with nothing frozen.
      case NOT_SERVING_NODE ->
          command == Command.PURGE_UE ? Result.SUCCESS : Result.UNKNOWN_SERVING_NODE;
      case SMS_NOT_SUBSCRIBED -> Result.SERVICE_NOT_SUBSCRIBED;
      case BARRED ->
          command == Command.UPDATE_LOCATION ? Result.ROAMING_NOT_ALLOWED : Result.SERVICE_BARRED;
      case WAITING_LIST_FULL -> Result.MWD_LIST_FULL;
      case APN_NOT_SUBSCRIBED, CONFLICT, UNKNOWN_PROFILE, KEYS_MISSING -> Result.UNABLE_TO_COMPLY;
    };
  }
}
