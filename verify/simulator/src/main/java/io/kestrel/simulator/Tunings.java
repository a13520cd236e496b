package io.kestrel.simulator;

import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.node.Tuning;
import io.kestrel.node.link.Patience;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.world.World;

/** Shrinks each of a node's sizes in some runs, so that a few seconds reach the rare paths. */
final class Tunings {
  private Tunings() {}

  /** A site that gives a node up within seconds. */
  static Tuning drawImpatient(World world) {
    long urgentNanos = world.roughly(2500 * MS, 3 * SECOND);
    var patience = new Patience(urgentNanos + world.roughly(MS, 2 * SECOND), urgentNanos);
    if (world.chance(0.5)) {
      patience = patience.withStandbys(Timings.DEFAULT);
    }
    return draw(world).waiting(world.roughly(400 * MS, 3 * SECOND), patience);
  }

  static Tuning draw(World world) {
    Tuning real = Tuning.DEFAULT;
    boolean smallLanes = world.chance(0.5);
    long logBytes = world.chance(0.7) ? world.roughly(500, 50_000) : real.minLogBytes();
    return new Tuning(
        smallLanes ? world.roughly(32, 256) : real.windowSeqs(),
        smallLanes ? world.between(4, 8) : real.ceilingEpochs(),
        world.chance(0.6) ? (int) world.roughly(2, 100) : real.retainedEntries(),
        world.chance(0.2) ? world.between(24, 64) : real.windowEntries(),
        logBytes,
        logBytes,
        world.chance(0.7) ? world.roughly(100 * MS, SECOND) : real.settleNanos(),
        world.chance(0.6) ? world.roughly(400 * MS, 2 * SECOND) : real.suspendNanos());
  }
}
