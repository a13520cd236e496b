package io.kestrel.simulator.traffic;

import io.kestrel.diameter.Command;
import io.kestrel.simulator.world.World;
import java.util.List;

/** AIRs and PURs for subscribers that do not exist. Each holds its place until an owner says so. */
public final class Flood {
  private static final int FIRST_UNKNOWN = 1_000_000;

  private final World world;
  private final List<Mme> mmes;
  private final int site;
  private final long meanGapNanos;
  private boolean stopped;

  /** Starts at once, from each of the MMEs in turn, whatever the answers are. */
  public Flood(World world, List<Mme> mmes, int site, long meanGapNanos) {
    this.world = world;
    this.mmes = mmes;
    this.site = site;
    this.meanGapNanos = meanGapNanos;
    next();
  }

  public void stop() {
    stopped = true;
  }

  private void next() {
    if (stopped) {
      return;
    }
    Mme mme = world.pick(mmes);
    int subscriber = FIRST_UNKNOWN + world.random().nextInt(FIRST_UNKNOWN);
    if (world.chance(0.5)) {
      mme.probe(subscriber, site);
    } else {
      mme.port().send(site, mme.begin(Command.PURGE_UE, subscriber));
    }
    world.after(world.random().nextLong(2 * meanGapNanos), this::next);
  }
}
