package io.kestrel.protocol;

/** What a replica can do for callers. */
public enum Readiness {
  /** It has moved away, or its node is stopping. */
  GONE,
  /** It answers nothing until it has caught up. */
  RECOVERING,
  /** It authenticates, but reaches no owner. */
  ISOLATED,
  SERVING
}
