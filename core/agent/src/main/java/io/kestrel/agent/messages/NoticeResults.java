package io.kestrel.agent.messages;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.CopyOutcome;

/** What each result means in an answer to a request of ours. */
public final class NoticeResults {
  private NoticeResults() {}

  public static CopyOutcome outcome(Command command, Result result) {
    if (isAcceptance(result)) {
      return CopyOutcome.ACCEPTED;
    }
    // A cancel is never given up. And by RFC 7683 section 8, a throttled request gets 5012.
    return command != Command.CANCEL_LOCATION
            && isLasting(result)
            && !result.equals(Result.UNABLE_TO_COMPLY)
        ? CopyOutcome.REJECTED
        : CopyOutcome.REFUSED;
  }

  /** A peer that does not know the subscriber has nothing left to cancel or update. */
  public static boolean isAcceptance(Result result) {
    return result.isSuccess() || result.equals(Result.USER_UNKNOWN);
  }

  /** Whether a result says that a relay has no way to the host. */
  public static boolean isUndelivered(Result result) {
    return result.equals(Result.UNABLE_TO_DELIVER) || result.equals(Result.REALM_NOT_SERVED);
  }

  /** Whether the peer is too busy, or has a transient failure (RFC 6733 7.1.4). */
  public static boolean asksForLater(Result result) {
    return result.equals(Result.TOO_BUSY) || result.code() / 1000 == 4;
  }

  /** Whether the same request would fail again. */
  public static boolean isLasting(Result result) {
    return result.isPermanentFailure()
        || result.equals(Result.COMMAND_UNSUPPORTED)
        || result.equals(Result.APPLICATION_UNSUPPORTED);
  }
}
