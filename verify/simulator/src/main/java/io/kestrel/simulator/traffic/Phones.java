package io.kestrel.simulator.traffic;

import io.kestrel.aka.Sqn;
import io.kestrel.check.Event;
import io.kestrel.check.Freshness;
import io.kestrel.check.Range;
import io.kestrel.check.Sims;
import io.kestrel.check.TestSubscribers;
import io.kestrel.simulator.world.World;
import java.util.BitSet;

/** The subscribers' SIMs. A phone that is resynchronising talks to no other MME. */
public final class Phones {
  static final long KEY_SEED = 1;

  private final World world;
  private final History history;
  private final Sims sims;
  private final BitSet resynchronising = new BitSet();

  Phones(World world, History history, int subscribers) {
    this.world = world;
    this.history = history;
    long ageLimit = world.chance(0.5) ? Sims.ESIM_AGE_LIMIT : Sims.NO_AGE_LIMIT;
    sims = new Sims(new Range(0, subscribers), KEY_SEED, ageLimit);
  }

  /** Moves a SIM ahead, as service by another HSS would. */
  public void advance(int subscriber, long seqs) {
    if (!isResynchronising(subscriber)) {
      markOutOfStep(subscriber);
      history.limits().onSeqsSpent(subscriber, seqs);
      sims.advance(subscriber, seqs);
    }
  }

  static String name(long sqn) {
    return Sqn.seq(sqn) + "/" + Sqn.ind(sqn);
  }

  void markOutOfStep(int subscriber) {
    history.add(new Event.SimMoved(world.nowNanos(), subscriber));
  }

  long verify(int subscriber, byte[] vector, boolean utran) {
    return utran
        ? sims.verifyUtran(subscriber, vector, 0)
        : sims.verify(subscriber, TestSubscribers.PLMN, vector, 0);
  }

  long verifyFiveG(int subscriber, int network, byte[] vector) {
    return sims.verifyFiveG(subscriber, network, vector);
  }

  boolean accepts(int subscriber, long sqn, boolean afterResynchronisation) {
    Freshness verdict = sims.challenge(subscriber, sqn);
    history.add(
        new Event.Challenged(world.nowNanos(), subscriber, sqn, verdict, afterResynchronisation));
    return verdict == Freshness.FRESH;
  }

  /** Returns the Re-Synchronization-Info with which the SIM refuses a vector. */
  byte[] beginResynchronisation(int subscriber, byte[] vector) {
    resynchronising.set(subscriber);
    return sims.resynchronisation(subscriber, vector, 0);
  }

  void endResynchronisation(int subscriber) {
    resynchronising.clear(subscriber);
  }

  boolean isResynchronising(int subscriber) {
    return resynchronising.get(subscriber);
  }
}
