package io.kestrel.load.workload;

import io.kestrel.check.Event;
import io.kestrel.check.Procedure;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.procedure.RoutingQuery;
import java.util.BitSet;

/** Asks every site for chosen subscribers at the end of a run, to find what was lost. */
public final class Sweep {
  private static final int IN_FLIGHT = 900;
  private static final int PER_TURN = 8;
  private static final int RECENT = 1024;

  private final Pool pool;
  private final BitSet chosen = new BitSet();
  private final int[] recent = new int[RECENT];
  private long registrations;
  private int next = -1;
  private int inFlight;

  public Sweep(Pool pool) {
    this.pool = pool;
  }

  /** Chooses those that registered just before each fault, as the likeliest to be lost. */
  public void observe(Event event) {
    if (event instanceof Event.Sent sent && sent.procedure() == Procedure.REGISTER) {
      recent[(int) (registrations++ % RECENT)] = sent.subject();
    } else if (event instanceof Event.Marked) {
      for (int i = 0; i < Math.min(registrations, RECENT); i++) {
        choose(recent[i]);
      }
    }
  }

  /** Begins with those chosen so far, these, and an even sample of the pool's first so many. */
  public void start(int[] subscribers, int among, int sample) {
    for (int subscriber : subscribers) {
      choose(subscriber);
    }
    int count = Math.min(sample, among);
    for (int i = 0; i < count; i++) {
      chosen.set((int) ((long) i * among / count));
    }
    next = chosen.nextSetBit(0);
  }

  public void turn() {
    for (int i = 0; i < PER_TURN && next >= 0 && inFlight < IN_FLIGHT; i++) {
      for (int site = 0; site < pool.sites(); site++) {
        inFlight++;
        RoutingQuery.ofSubscriber(pool, site, pool.subscribers().first() + next)
            .startAtHome(pool.nowNanos(), (_, _) -> inFlight--);
      }
      next = chosen.nextSetBit(next + 1);
    }
  }

  public boolean isDone() {
    return next < 0 && inFlight == 0;
  }

  private void choose(int subscriber) {
    chosen.set(subscriber - pool.subscribers().first());
  }
}
