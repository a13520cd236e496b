package io.kestrel.protocol;

/**
 * What may be said of a request that takes several attempts or steps. A failure tells its sender
 * that nothing happened, so none may follow a step that may have written.
 */
public final class Fate {
  private Fate() {}

  /** Whether a step with this answer has, or may have, taken effect. */
  public static boolean mayHaveWritten(Request step, Answer answer) {
    return step.operation().mayWrite()
        && (!deniesAnEffect(answer)
            || Refusal.FATE_UNKNOWN.matches(answer)
            || Refusal.OLD_COPY.matches(answer));
  }

  /** The answer of a step that follows one which may have written. */
  public static Answer afterAWrite(Answer answer) {
    return deniesAnEffect(answer) ? Refusal.FATE_UNKNOWN.answer() : answer;
  }

  /** Not BUSY alone: a write that took effect can be just what makes its own repeat fail. */
  private static boolean deniesAnEffect(Answer answer) {
    return answer instanceof Answer.Refused
        || (answer instanceof Answer.Ims ims && ims.outcome().isFailure());
  }
}
