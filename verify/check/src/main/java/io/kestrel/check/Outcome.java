package io.kestrel.check;

/** How a call ended. */
public enum Outcome {
  /** 2001, or 2xx over HTTP. An SRA that reports an absent user also counts. */
  SUCCESS,
  /** 5001. */
  USER_UNKNOWN,
  /** It has no effect and never will: every transmission got 3004 or another definite refusal. */
  REFUSED,
  /** It may take effect: some transmission got 3002, timed out or lost its connection. */
  IN_DOUBT,
  /** The answer is malformed, is about someone else, or has a result that makes no sense. */
  WRONG
}
