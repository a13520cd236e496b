package io.kestrel.raft;

import io.kestrel.codec.Level;
import java.util.random.RandomGenerator;

/**
 * A generation names one life of a replica's disk: a count in the upper half, and in the lower a
 * random part, so that two recoveries never choose the same one. A lower half of 0 marks a waiver.
 * The highest lower halves mark a replica that stands in for another node's.
 */
public final class Generation {
  /** More recoveries than a waived site can have gone through unseen. */
  private static final long WAIVER_STEP = 1 << 12;

  /**
   * A site that heals itself can use that step up. So from level 7 on, the counts move to a wide
   * range above all earlier ones, in which a waiver adds this.
   */
  private static final long WIDE_WAIVER_STEP = 1 << 20;

  private static final long FIRST_WIDE_COUNT = 1 << 30;

  /** More tries than a lost disk can have made at a suspended site alone. */
  private static final long UNSEEN_TRIES = 16;

  private static final long FIRST_OF_STAND_INS = 0xff00_0000L;

  private Generation() {}

  static long after(long generation, boolean standIn, RandomGenerator random) {
    long lower =
        standIn
            ? random.nextLong(FIRST_OF_STAND_INS, 1L << 32)
            : random.nextLong(1, FIRST_OF_STAND_INS);
    return ((generation >>> 32) + 1) << 32 | lower;
  }

  static long before(long generation) {
    return generation - (1L << 32);
  }

  /** Whether a recovery lies between the two, and not merely a new name. */
  static boolean isOfALaterLife(long generation, long other) {
    return generation >>> 32 > other >>> 32;
  }

  /** Whether it has been away from the partition's home. All three disks thus record that. */
  public static boolean isOfAStandIn(long generation) {
    return Integer.toUnsignedLong((int) generation) >= FIRST_OF_STAND_INS;
  }

  /** Another name for the same life. It stays below any that a successor can have taken. */
  private static long renamed(long generation) {
    return isWaiver(generation + 1) ? generation : generation + 1;
  }

  /** The same for a life that goes on at another node, which may be a stand-in. */
  static long handedOver(long generation) {
    return Math.max(renamed(generation), (generation >>> 32) << 32 | FIRST_OF_STAND_INS);
  }

  static long pastUnseenTries(long generation) {
    return generation + (UNSEEN_TRIES << 32);
  }

  /** The same waivers and recoveries in the wide range, if the level has that. */
  static long widened(long generation, Level level) {
    if (isWide(generation) || !level.atLeast(Level.V7)) {
      return generation;
    }
    long waivers = (generation >>> 32) / WAIVER_STEP;
    return generation + (FIRST_WIDE_COUNT + waivers * (WIDE_WAIVER_STEP - WAIVER_STEP) << 32);
  }

  static long waiverOf(long generation) {
    return ((generation >>> 32) + (isWide(generation) ? WIDE_WAIVER_STEP : WAIVER_STEP)) << 32;
  }

  /** What waivers have added to a generation, in the narrow range. Every later one keeps it. */
  static long waivedPart(long generation) {
    long waivers = ((widened(generation, Level.V7) >>> 32) - FIRST_WIDE_COUNT) / WIDE_WAIVER_STEP;
    return waivers * WAIVER_STEP << 32;
  }

  /** Whether a waiver came after the earlier generation, and the later one is it or follows it. */
  public static boolean isWaivedBetween(long earlier, long later) {
    return isWide(later)
        ? (later >>> 32) - (widened(earlier, Level.V7) >>> 32) > WIDE_WAIVER_STEP / 2
        : (later >>> 32) - (earlier >>> 32) > WAIVER_STEP / 2;
  }

  private static boolean isWide(long generation) {
    return generation >>> 32 >= FIRST_WIDE_COUNT;
  }

  static boolean isWaiver(long generation) {
    return generation != 0 && (int) generation == 0;
  }
}
