package io.kestrel.simulator.world;

/** For how long a machine's program has run since it was last frozen or down for long. */
public final class Absences {
  /** A little under the time of a call, which a program measures from tick to tick. */
  private static final long LONG_FREEZE_NANOS = 1450 * World.MS;

  private final World world;
  private boolean still = true;
  private long sinceNanos;
  private long skippedNanos;
  private long ranNanos;

  Absences(World world) {
    this.world = world;
  }

  public long ranSinceLongOneNanos() {
    return ranNanos + (still ? 0 : world.nowNanos() - sinceNanos);
  }

  void onHalt() {
    if (!still) {
      ranNanos = ranSinceLongOneNanos();
      sinceNanos = world.nowNanos();
      skippedNanos = 0;
      still = true;
    }
  }

  void onClockJump(long nanos) {
    skippedNanos += nanos;
    if (!still && nanos > LONG_FREEZE_NANOS) {
      ranNanos = 0;
      sinceNanos = world.nowNanos();
    }
  }

  void onResume() {
    onRun(LONG_FREEZE_NANOS);
  }

  /** The absence that ends was long if it lasted for more than this. */
  public void onRun(long longNanos) {
    if (still) {
      ranNanos = world.nowNanos() - sinceNanos + skippedNanos > longNanos ? 0 : ranNanos;
      sinceNanos = world.nowNanos();
      still = false;
    }
  }
}
