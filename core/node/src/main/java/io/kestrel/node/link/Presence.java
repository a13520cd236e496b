package io.kestrel.node.link;

/** How long a node has been silent, in the steps of {@link Patience}. */
public enum Presence {
  /** It was heard lately. While any shard says so, nobody gives it up. */
  HEARD,
  AWAY,
  /** For long enough to be given up beside a suspended site. */
  LOST,
  /** For long enough to be given up in any case. */
  LONG_LOST;

  public boolean atLeast(Presence other) {
    return compareTo(other) >= 0;
  }
}
