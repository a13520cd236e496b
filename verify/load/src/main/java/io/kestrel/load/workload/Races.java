package io.kestrel.load.workload;

import io.kestrel.check.Event;
import io.kestrel.load.peer.Client;
import io.kestrel.load.procedure.Authentication;
import io.kestrel.load.procedure.Exchange.Done;
import io.kestrel.load.procedure.LocationUpdate;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.procedure.Purge;
import io.kestrel.load.procedure.RoutingQuery;
import java.util.BitSet;

/** Short stories that aim at the known races. A subscriber plays one at a time. */
public final class Races implements Workload {
  private static final double STORIES_PER_SECOND = 150;
  private static final long MS = 1_000_000;
  private static final int OTHER_MMES = 4;
  private static final int BURST = 8;

  /** One subscriber in so many has a SIM that runs ahead, which exempts it from some checks. */
  private static final int MOVING_SIMS = 8;

  private static final int MAX_SEQS_AHEAD = 50_000;

  private final Pool pool;
  private final double scale;
  private final Arrivals stories;
  private final BitSet playing = new BitSet();
  private final Agenda steps = new Agenda();

  /** The scale multiplies its rate. */
  public Races(Pool pool, double scale) {
    this.scale = scale;
    this.pool = pool;
    stories = new Arrivals(pool, _ -> begin());
  }

  @Override
  public void turn(boolean active) {
    stories.run(active ? scale * STORIES_PER_SECOND : 0);
    steps.run(pool.nowNanos());
  }

  @Override
  public boolean isIdle() {
    return playing.isEmpty();
  }

  @Override
  public int touched() {
    return pool.subscribers().count();
  }

  private void begin() {
    int phone = pool.random().nextInt(pool.subscribers().count());
    if (playing.get(phone)) {
      return;
    }
    playing.set(phone);
    int subscriber = pool.subscribers().first() + phone;
    Runnable end = () -> playing.clear(phone);
    int mme = pool.random().nextInt(pool.mmes().size());
    if (phone % MOVING_SIMS == 0) {
      simRunsAhead(subscriber, mme, end);
      return;
    }
    switch (pool.random().nextInt(6)) {
      case 0 -> twoSitesRace(subscriber, mme, end);
      case 1 -> returnToFirstMme(subscriber, mme, end);
      case 2 -> holdVectors(subscriber, mme, OTHER_MMES, end);
      case 3 -> purgeRacesMove(subscriber, mme, end);
      case 4 -> attachesRace(subscriber, mme, end);
      default -> burst(subscriber, mme, end);
    }
  }

  /** Neighbouring MMEs have different home sites. */
  private void twoSitesRace(int subscriber, int mme, Runnable end) {
    Runnable both = after(2, end);
    register(subscriber, mme, both);
    within(MS, () -> register(subscriber, mme + 1, both));
  }

  private void returnToFirstMme(int subscriber, int mme, Runnable end) {
    long gapNanos = pool.random().nextBoolean() ? MS : 800 * MS;
    Runnable back = () -> within(gapNanos, () -> register(subscriber, mme, end));
    int other = mme + 1 + pool.random().nextInt(pool.sites());
    register(subscriber, mme, () -> register(subscriber, other, back));
  }

  /** MMEs of one site fetch in turn, and then each uses what it kept. */
  private void holdVectors(int subscriber, int mme, int others, Runnable end) {
    Done next =
        (_, _) -> {
          if (others > 0) {
            within(100 * MS, () -> holdVectors(subscriber, mme + pool.sites(), others - 1, end));
            return;
          }
          for (int i = 0; i <= OTHER_MMES; i++) {
            pool.held().useOldest(subscriber);
          }
          end.run();
        };
    Authentication.start(pool, mme(mme), subscriber, true, pool.nowNanos(), next);
  }

  private void purgeRacesMove(int subscriber, int mme, Runnable end) {
    Runnable both = after(2, end);
    Runnable purge =
        () -> new Purge(pool, mme(mme), subscriber).start(pool.nowNanos(), query(subscriber, both));
    register(
        subscriber,
        mme,
        () -> {
          within(200 * MS, purge);
          within(200 * MS, () -> register(subscriber, mme + 1, both));
        });
  }

  /** Two MMEs of one site, so that they must get different INDs. */
  private void attachesRace(int subscriber, int mme, Runnable end) {
    Done done = query(subscriber, after(2, end));
    Authentication.attach(pool, mme(mme), subscriber, false, pool.nowNanos(), done);
    Authentication.attach(pool, mme(mme + pool.sites()), subscriber, false, pool.nowNanos(), done);
  }

  private void burst(int subscriber, int mme, Runnable end) {
    Done done = query(subscriber, after(BURST, end));
    for (int i = 0; i < BURST; i++) {
      Client next = mme(mme + i);
      within(
          100 * MS,
          () -> Authentication.attach(pool, next, subscriber, false, pool.nowNanos(), done));
    }
  }

  private void simRunsAhead(int subscriber, int mme, Runnable end) {
    pool.add(new Event.SimMoved(pool.nowNanos(), subscriber));
    int most = pool.random().nextBoolean() ? 100 : MAX_SEQS_AHEAD;
    pool.sims().advance(subscriber, 1 + pool.random().nextInt(most));
    Authentication.attach(pool, mme(mme), subscriber, false, pool.nowNanos(), (_, _) -> end.run());
  }

  private void register(int subscriber, int mme, Runnable then) {
    new LocationUpdate(pool, mme(mme), subscriber).start(pool.nowNanos(), query(subscriber, then));
  }

  /** Asks at some site the moment that an answer has come, which is when a stale read shows. */
  private Done query(int subscriber, Runnable then) {
    return (_, _) -> {
      RoutingQuery.ofSubscriber(pool, pool.random().nextInt(pool.sites()), subscriber)
          .start(pool.nowNanos(), Done.IGNORED);
      then.run();
    };
  }

  private void within(long nanos, Runnable action) {
    steps.add(pool.nowNanos() + pool.random().nextLong(nanos), action);
  }

  private Client mme(int index) {
    return pool.mmes().get(index % pool.mmes().size());
  }

  private static Runnable after(int calls, Runnable then) {
    int[] left = {calls};
    return () -> {
      if (--left[0] == 0) {
        then.run();
      }
    };
  }
}
