package io.kestrel.codec;

/**
 * A feature level: the formats that a release writes, and the rules by which it applies entries. A
 * cluster stays at its level until every node runs a release that knows the next.
 */
public enum Level {
  /** Formats 1 to 3, of releases up to 0.5.0. Only old logs have levels below {@link #V6}. */
  V3(3),
  /** Release 0.6.0. */
  V4(4),
  /** Builds between 0.6.0 and 0.7.0. */
  V5(5),
  /** Release 0.7.0. */
  V6(6),
  /** Release 0.8.0. */
  V7(7),
  /** Release 0.8.1. */
  V8(8),
  /** Release 0.9.0. */
  V9(9),
  V10(10);

  /** The lowest at which this release runs a cluster. */
  public static final Level OLDEST = V6;

  /** The highest that this release knows. */
  public static final Level LATEST = V10;

  private static final Level[] ALL = values();

  private final int number;

  Level(int number) {
    this.number = number;
  }

  /** Throws {@link MalformedException} for a level that this release does not know. */
  public static Level of(int number) {
    for (Level level : ALL) {
      if (level.number == number) {
        return level;
      }
    }
    throw MalformedException.unknown("feature level", number);
  }

  /** What links, files and operators call it. */
  public int number() {
    return number;
  }

  public boolean atLeast(Level other) {
    return ordinal() >= other.ordinal(); // The compiler knows a constant's ordinal, not its fields.
  }

  /** A writer at this level calls it before it writes something that came with a later one. */
  public void require(Level needed) {
    Invariant.check(atLeast(needed), "nothing is written before the cluster has its level");
  }
}
