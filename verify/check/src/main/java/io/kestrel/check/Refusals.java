package io.kestrel.check;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.kestrel.diameter.Message;
import io.kestrel.diameter.Reason;
import io.kestrel.diameter.Result;
import java.util.Set;
import java.util.stream.Stream;

/** Tells a refusal from an error by its Error-Message, since both can have the result 5012. */
public final class Refusals {
  private static final Set<String> PASSING =
      Stream.of(
              Reason.NO_NODE,
              Reason.TIMEOUT,
              Reason.NODE_BUSY,
              Reason.UNCONFIRMED,
              Reason.NO_SAFE_VECTOR,
              Reason.NOTICE_IN_FLIGHT,
              Reason.STRAGGLER,
              Reason.OLD_COPY,
              Reason.HELD_UP)
          .map(Reason::text)
          .collect(toUnmodifiableSet());

  private Refusals() {}

  /** Whether it says "try later" to a peer that has the usual codes. */
  public static boolean isBusy(Message answer, Result result) {
    return result.equals(Result.TOO_BUSY) || result.equals(answer.command().overloadResult());
  }

  /** Whether a 5012 stands for 3004 or 3002, at a peer that gets it in their place. */
  public static boolean isPassing(Message answer) {
    String reason = Reason.textIn(answer);
    return reason.isEmpty() || PASSING.contains(reason);
  }

  /** Whether it refuses the AUTS of an S-CSCF that has been replaced. */
  public static boolean namesOtherScscf(Message answer) {
    return Reason.textIn(answer).equals(Reason.OTHER_SCSCF.text());
  }
}
