package io.kestrel.load.workload;

import io.kestrel.check.Event;
import io.kestrel.load.peer.Client;
import io.kestrel.load.procedure.Authentication;
import io.kestrel.load.procedure.FiveGCore;
import io.kestrel.load.procedure.MoveToMme;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.procedure.RoutingQuery;
import java.util.BitSet;

/**
 * Phones that move among AMFs and MMEs, with and without N26. Most journeys are one attach. The
 * others reach three nodes without waiting for their answers. Both cores are asked for the phone
 * before a journey, and after each move.
 */
public final class FiveGPhones implements Workload {
  private static final long MS = 1_000_000;
  private static final int SECONDS_EACH = 20;

  /** A card that has run ahead is checked less, so only one in so many ever does. */
  private static final int CARDS_FOR_ONE_AHEAD = 16;

  private final Pool pool;
  private final FiveGCore core;
  private final int perSecond;
  private final Arrivals arrivals;
  private final Agenda agenda = new Agenda();
  private final int phones;
  private final BitSet busy = new BitSet();

  public FiveGPhones(Pool pool, FiveGCore core, int perSecond) {
    this.pool = pool;
    this.core = core;
    this.perSecond = perSecond;
    arrivals = new Arrivals(pool, _ -> begin());
    phones = Math.clamp((long) perSecond * SECONDS_EACH, 1, pool.subscribers().count());
  }

  @Override
  public void turn(boolean active) {
    arrivals.run(active ? perSecond : 0);
    agenda.run(pool.nowNanos());
  }

  @Override
  public boolean isIdle() {
    return busy.isEmpty();
  }

  @Override
  public int touched() {
    return phones;
  }

  @Override
  public void close() {
    core.close();
  }

  private void begin() {
    int index = busy.nextClearBit(pool.random().nextInt(phones));
    if (index >= phones) {
      return;
    }
    busy.set(index);
    var journey = new Journey(index);
    journey.query();
    if (oneIn(4)) {
      journey.race();
    } else {
      journey.attach();
    }
  }

  private boolean oneIn(int count) {
    return pool.random().nextInt(count) == 0;
  }

  private final class Journey {
    private final int index;
    private final int subscriber;
    private int unfinished;

    Journey(int index) {
      this.index = index;
      subscriber = pool.subscribers().first() + index;
    }

    void attach() {
      if (index % CARDS_FOR_ONE_AHEAD == 0 && oneIn(2)) {
        pool.add(new Event.SimMoved(pool.nowNanos(), subscriber));
        pool.sims().advance(subscriber, 1 + pool.random().nextInt(100));
      }
      Runnable moved = move();
      boolean dual = oneIn(4);
      if (!oneIn(3)) {
        core.attach(anyAmf(), subscriber, dual, moved);
        return;
      }
      Client mme = anyMme();
      Authentication.start(
          pool,
          mme,
          subscriber,
          false,
          pool.nowNanos(),
          (success, _) -> {
            if (success) {
              update(mme, dual, moved);
            } else {
              moved.run();
            }
          });
    }

    /** The long gaps let a phone leave a node whose request is held up by a fault. */
    void race() {
      int first = anyAmf();
      long dueNanos = pool.nowNanos();
      for (int i = 0; i < 3; i++) {
        int amf = i == 0 || (i == 2 && oneIn(2)) ? first : anyAmf();
        Runnable moved = move();
        agenda.add(
            dueNanos,
            oneIn(4)
                ? () -> update(anyMme(), oneIn(4), moved)
                : () -> core.register(amf, subscriber, false, oneIn(4), _ -> moved.run()));
        dueNanos += pool.random().nextLong(oneIn(2) ? 2500 * MS : 100 * MS);
      }
    }

    void query() {
      unfinished += 2;
      core.query(pool.siteToAsk(), subscriber, this::finishOne);
      RoutingQuery.ofSubscriber(pool, pool.siteToAsk(), subscriber)
          .start(pool.nowNanos(), (_, _) -> finishOne());
    }

    /** Counts a move, and returns its end. */
    private Runnable move() {
      unfinished++;
      return () -> {
        query();
        finishOne();
      };
    }

    private void update(Client mme, boolean dual, Runnable moved) {
      new MoveToMme(pool, mme, subscriber, dual).start(pool.nowNanos(), (_, _) -> moved.run());
    }

    private void finishOne() {
      if (--unfinished == 0) {
        busy.clear(index);
      }
    }

    private int anyAmf() {
      return pool.random().nextInt(FiveGCore.AMFS);
    }

    private Client anyMme() {
      return pool.mmes().get(pool.drawMme());
    }
  }
}
