package io.kestrel.node.link;

/**
 * The recovered replica of which a copy is a sound one.
 *
 * @param original whether the copy has that replica's own disk, and not a standby's
 */
public record Descent(long generation, boolean original) {
  public static final Descent UNKNOWN = new Descent(0, false);

  /** Whether the two are a replica and its standby. */
  public boolean pairsWith(Descent other) {
    return generation != 0 && generation == other.generation && original != other.original;
  }
}
