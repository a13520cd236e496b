package io.kestrel.state.part;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.SimStatus;
import io.kestrel.state.entry.Applying;
import org.jspecify.annotations.Nullable;

/** What other parts may use of the EPS part, by a subscriber's row. */
public interface EpsAccess {
  /** With the subscriber's own attributes worked in. */
  Profile profileOf(int row);

  /** Whether the partition has reached a level. */
  boolean isAt(Level least);

  SimStatus statusOf(int row);

  /** Null if there is none, or if it has purged the phone. */
  @Nullable ServingNode servingMme(int row);

  /** The STN-SR that replaces the profile's, or {@link io.kestrel.protocol.Digits#NONE}. */
  long ownStnSr(int row);

  /** The entry that last set it, or 0. */
  long stnSrIndex(int row);

  /** Also tells the serving MME, if that changes it. */
  void setStnSr(Applying entry, int row, long stnSr);
}
