package io.kestrel.agent.settings;

/** What becomes of a request that an external peer should not have sent. */
public enum Screening {
  /** It is logged and counted, and then treated like any other peer's. */
  LOG,
  /** It is also refused. */
  ENFORCE
}
