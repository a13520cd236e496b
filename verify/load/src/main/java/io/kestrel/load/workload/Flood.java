package io.kestrel.load.workload;

import io.kestrel.load.peer.Client;
import io.kestrel.load.procedure.Exchange.Done;
import io.kestrel.load.procedure.LocationUpdate;
import io.kestrel.load.procedure.Pool;
import io.kestrel.load.procedure.RoutingQuery;
import io.kestrel.load.procedure.VectorRequest;
import java.util.function.LongConsumer;

/** Requests that misbehaving equipment sends whatever the answers are, with no retries. */
public final class Flood implements Workload {
  private final Pool pool;
  private final double perSecond;
  private final Arrivals arrivals;

  private Flood(Pool pool, double perSecond, LongConsumer action) {
    this.pool = pool;
    this.perSecond = perSecond;
    arrivals = new Arrivals(pool, action);
  }

  /** AIRs, and a fifth as SRRs, from every site and all about one subscriber. */
  public static Flood ofOneSubscriber(Pool pool, double perSecond) {
    int subscriber = pool.subscribers().first();
    return new Flood(
        pool,
        perSecond,
        dueNanos -> {
          Client mme = pool.mmes().get(pool.random().nextInt(pool.mmes().size()));
          if (pool.random().nextInt(5) == 0) {
            RoutingQuery.ofSubscriber(pool, mme.homeSite(), subscriber)
                .startAtHome(dueNanos, Done.IGNORED);
          } else {
            new VectorRequest(pool, mme, subscriber, 1, null).startAtHome(dueNanos, Done.IGNORED);
          }
        });
  }

  /**
   * AIRs and some ULRs from the pool's first MME. Its second MME takes a few subscribers away, so
   * that the first is owed cancels.
   */
  public static Flood ofOneMme(Pool pool, double perSecond) {
    return new Flood(
        pool,
        perSecond,
        dueNanos -> {
          int subscriber =
              pool.subscribers().first() + pool.random().nextInt(pool.subscribers().count());
          int choice = pool.random().nextInt(100);
          Client mme = pool.mmes().get(choice == 0 ? 1 : 0);
          if (choice < 10) {
            new LocationUpdate(pool, mme, subscriber).startAtHome(dueNanos, Done.IGNORED);
          } else {
            new VectorRequest(pool, mme, subscriber, 2, null).startAtHome(dueNanos, Done.IGNORED);
          }
        });
  }

  @Override
  public void turn(boolean active) {
    arrivals.run(active ? perSecond : 0);
  }

  @Override
  public int touched() {
    return pool.subscribers().count();
  }
}
