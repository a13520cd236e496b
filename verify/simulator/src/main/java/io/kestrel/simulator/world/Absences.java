package io.kestrel.simulator.world;

import io.kestrel.protocol.Timings;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** For how long a machine's program has run since it was last frozen or down for long. */
public final class Absences {
  /** A little under the time of a call, which a program measures from tick to tick. */
  private static final long LONG_FREEZE_NANOS = 1450 * World.MS;

  private static final long ALONE_NANOS = Timings.DEFAULT.keyLeaseNanos() + 5 * Timings.TICK_NANOS;

  private final Suspensions suspensions = new Suspensions();
  private final World world;
  private final long bootedNanos;

  /** By partition, since when the other sites have gone on without its replica. */
  private final Map<Integer, Long> behindSinceNanos = new HashMap<>();

  /** By partition, when the first AIR came over slow links after which it has given no vector. */
  private final Map<Integer, Long> askedInVainNanos = new HashMap<>();

  /** By partition, since when its replica has heard no other site. Null while it hears one. */
  private final Map<Integer, @Nullable Long> aloneSinceNanos = new HashMap<>();

  private boolean still = true;
  private long sinceNanos;
  private long skippedNanos;
  private long lastAbsenceNanos;
  private long ranNanos;
  private boolean withdrawn;
  private long startedNanos;

  /** Such a process has announced nothing, so it ends as the one before it did. */
  private boolean diedAtItsStart;

  private boolean formerEndedAlone;
  private boolean stalled;
  private BooleanSupplier hadADiskFault = () -> false;
  private long waitNanos = Timings.DEFAULT.relinkNanos();

  Absences(World world) {
    this.world = world;
    bootedNanos = world.nowNanos();
  }

  public long bootedNanos() {
    return bootedNanos;
  }

  long stillNanos() {
    return still ? world.nowNanos() - sinceNanos : 0;
  }

  /** Negative while a node may still wait for news of keys. */
  public long ranSinceItsWaitNanos() {
    return ranSinceLongOneNanos() - waitNanos;
  }

  /** A site that answers within the 3 s is awaited until its link is due. */
  public void onDialAnswered(long roundTripNanos) {
    if (ranSinceLongOneNanos() < Timings.DEFAULT.relinkNanos()) {
      waitNanos =
          Math.max(
              waitNanos,
              ranSinceLongOneNanos() + Timings.DEFAULT.restOfLinkingNanos(roundTripNanos));
    }
  }

  private long ranSinceLongOneNanos() {
    return ranNanos + (still ? 0 : world.nowNanos() - sinceNanos);
  }

  public void watchDisks(BooleanSupplier hadAFault) {
    hadADiskFault = hadAFault;
  }

  void onPause() {
    stalled = true;
    onHalt();
  }

  void onHalt() {
    if (!still) {
      ranNanos = ranSinceLongOneNanos();
      // A run that ends before its first tick does not interrupt an absence.
      long runNanos = world.nowNanos() - sinceNanos;
      diedAtItsStart = runNanos < Timings.TICK_NANOS && sinceNanos == startedNanos;
      skippedNanos = runNanos < Timings.TICK_NANOS ? lastAbsenceNanos + runNanos : 0;
      sinceNanos = world.nowNanos();
      still = true;
    }
  }

  void onClockJump(long nanos) {
    stalled = true;
    skippedNanos += nanos;
    if (!still && nanos > LONG_FREEZE_NANOS) {
      beginWait();
      sinceNanos = world.nowNanos();
    }
  }

  void onResume() {
    onRun(LONG_FREEZE_NANOS);
  }

  public void setBehind(int partition, boolean behind) {
    if (behind) {
      behindSinceNanos.putIfAbsent(partition, world.nowNanos());
    } else {
      behindSinceNanos.remove(partition);
    }
  }

  public void setAlone(int partition, boolean alone) {
    if (!alone || aloneSinceNanos.get(partition) == null) {
      aloneSinceNanos.put(partition, alone ? Long.valueOf(world.nowNanos()) : null);
    }
  }

  /** Whether the last process had been cut off for a lease, after its wait for links. */
  public boolean endedAlone() {
    if (diedAtItsStart) {
      return formerEndedAlone;
    }
    return ranNanos - waitNanos > ALONE_NANOS
        && aloneSinceNanos.keySet().stream().allMatch(this::endedAlone);
  }

  private boolean endedAlone(int partition) {
    Long nanos = aloneSinceNanos.get(partition);
    return ranNanos - waitNanos > ALONE_NANOS && nanos != null && sinceNanos - nanos > ALONE_NANOS;
  }

  public Suspensions suspensions() {
    return suspensions;
  }

  /** How long the program was frozen or down before it last began to run. */
  public long lastAbsenceNanos() {
    return lastAbsenceNanos;
  }

  /**
   * A node that tells the others to go on without it is absent until its replicas are back. That
   * excuses nothing unless the run has hindered its threads or its disks.
   */
  public void setWithdrawn(boolean now) {
    if (withdrawn && !now) {
      beginWait();
      sinceNanos = still ? sinceNanos : world.nowNanos();
    }
    withdrawn = now && (stalled || hadADiskFault.getAsBoolean());
  }

  /** A replica that is behind gives no vectors, whatever it says of itself. */
  public void onVectors(int partition) {
    behindSinceNanos.replace(partition, world.nowNanos());
    askedInVainNanos.remove(partition);
  }

  /** Slow links can leave a replica behind for a while, and it does not announce that. */
  public void onAir(int partition, boolean besideSlowLinks) {
    if (besideSlowLinks) {
      askedInVainNanos.putIfAbsent(partition, world.nowNanos());
    } else {
      askedInVainNanos.remove(partition);
    }
  }

  /** The time for which the last process was behind at its end counts as downtime. */
  public void onStart(long longNanos) {
    formerEndedAlone = endedAlone();
    startedNanos = world.nowNanos();
    if (suspensions.onEnded(sinceNanos, this::endedAlone)) {
      beginWait();
    }
    long behindNanos =
        sinceNanos
            - Stream.concat(behindSinceNanos.values().stream(), askedInVainNanos.values().stream())
                .reduce(sinceNanos, Math::min);
    askedInVainNanos.clear();
    behindSinceNanos.clear();
    aloneSinceNanos.clear();
    setWithdrawn(false);
    if (ranNanos < waitNanos) {
      beginWait(); // Its dials died with it.
    }
    onRun(longNanos - behindNanos);
  }

  /** The absence that ends was long if it lasted for more than this. */
  private void onRun(long longNanos) {
    if (still) {
      lastAbsenceNanos = world.nowNanos() - sinceNanos + skippedNanos;
      if (lastAbsenceNanos > longNanos) {
        beginWait();
      }
      sinceNanos = world.nowNanos();
      still = false;
    }
  }

  private void beginWait() {
    ranNanos = 0;
    waitNanos = Timings.DEFAULT.relinkNanos();
  }
}
