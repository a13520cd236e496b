package io.kestrel.api;

import java.util.Locale;

/** What a bulk load does to a subscriber that is already there. */
public enum Existing {
  /** As PUT. */
  REPLACE,
  /** As PATCH. */
  MERGE,
  /** Nothing. */
  KEEP,
  /** As KEEP, but the row's SQN counts as used. */
  RAISE;

  /** The value of the query parameter. */
  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
