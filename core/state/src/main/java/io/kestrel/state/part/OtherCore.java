package io.kestrel.state.part;

import io.kestrel.state.entry.Applying;

/** What the rules of S6a may use of the 5G core's, by a subscriber's row. */
public interface OtherCore {
  boolean hasAmf(int row);

  /** The entry by which the phone has left 5G, or 0 if it may be there. */
  long leftIndex(int row);

  /** An MME has taken the subscriber from its AMF, if it has one. */
  void onMovedToMme(Applying entry, int row, boolean attaches);

  /** A ULR waits until a revoked SIM is withdrawn, perhaps from an AMF. */
  void onUlrHeld(Applying entry, int row);

  /** The subscriber's AMF will not take a change of its data. */
  void onUnheeded(Applying entry, int row);
}
