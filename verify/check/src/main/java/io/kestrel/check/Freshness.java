package io.kestrel.check;

/** A SIM's verdict on an SQN (TS 33.102 Annex C.2). */
public enum Freshness {
  FRESH,
  /** More than Δ above the highest SEQ that it has accepted. */
  TOO_FAR_AHEAD,
  /** L or more below the highest SEQ that it has accepted. */
  TOO_OLD,
  /** Not above the last SEQ that it accepted with this IND. */
  OVERTAKEN
}
