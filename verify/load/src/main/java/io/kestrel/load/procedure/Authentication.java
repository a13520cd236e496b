package io.kestrel.load.procedure;

import io.kestrel.check.Event;
import io.kestrel.check.Freshness;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.measure.Ledger;
import io.kestrel.load.peer.Client;
import org.jspecify.annotations.Nullable;

/**
 * An MME fetches vectors and challenges the SIM with the first. If the SIM refuses it, the MME
 * resynchronises once (TS 24.301 clause 5.4.2.7).
 */
public final class Authentication {
  /** How many vectors are asked for: 1 to 5, and 2 on average. */
  private static final int[] COUNTS = {1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5};

  private final Pool pool;
  private final Client mme;
  private final int subscriber;
  private final boolean holds;
  private final Exchange.Done done;
  private boolean refused;

  private Authentication(Pool pool, Client mme, int subscriber, boolean holds, Exchange.Done done) {
    this.pool = pool;
    this.mme = mme;
    this.subscriber = subscriber;
    this.holds = holds;
    this.done = done;
  }

  /**
   * Authenticates a phone.
   *
   * @param holds the MME keeps the other vectors in {@link HeldVectors}
   */
  public static void start(
      Pool pool, Client mme, int subscriber, boolean holds, long dueNanos, Exchange.Done done) {
    new Authentication(pool, mme, subscriber, holds, done).fetch(dueNanos, null);
  }

  /** Authenticates a phone and then registers it. The two are also timed as one attach. */
  public static void attach(
      Pool pool, Client mme, int subscriber, boolean holds, long dueNanos, Exchange.Done done) {
    Ledger ledger = pool.meter().ledger();
    int site = mme.currentSite();
    Exchange.Done ended =
        (success, refused) -> {
          pool.meter()
              .ended(ledger, Kind.ATTACH, site, dueNanos, pool.nowNanos(), success, refused);
          done.accept(success, refused);
        };
    start(
        pool,
        mme,
        subscriber,
        holds,
        dueNanos,
        (authenticated, refusedFirst) -> {
          if (authenticated) {
            new LocationUpdate(pool, mme, subscriber)
                .start(
                    pool.nowNanos(),
                    (success, refused) -> ended.accept(success, refusedFirst || refused));
          } else {
            ended.accept(false, refusedFirst);
          }
        });
  }

  private void fetch(long dueNanos, byte @Nullable [] resynchronisation) {
    int count = COUNTS[pool.random().nextInt(COUNTS.length)];
    var request = new VectorRequest(pool, mme, subscriber, count, resynchronisation);
    request.start(
        dueNanos,
        (success, refusedNow) -> {
          refused |= refusedNow;
          if (success && request.isGenuine()) {
            challenge(request, resynchronisation != null);
          } else {
            done.accept(false, refused);
          }
        });
  }

  private void challenge(VectorRequest request, boolean resynchronised) {
    long sqn = request.sqns()[0];
    Freshness verdict = pool.sims().challenge(subscriber, sqn);
    pool.add(new Event.Challenged(pool.nowNanos(), subscriber, sqn, verdict, resynchronised));
    if (verdict != Freshness.FRESH && !resynchronised) {
      pool.meter().ledger().count("resynchronisations");
      fetch(pool.nowNanos(), pool.sims().resynchronisation(subscriber, pool.vectors(), 0));
      return;
    }
    if (holds && verdict == Freshness.FRESH) {
      pool.held().keep(subscriber, mme.number(), request.sqns());
    }
    done.accept(verdict == Freshness.FRESH, refused);
  }
}
