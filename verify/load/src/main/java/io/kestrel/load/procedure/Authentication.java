package io.kestrel.load.procedure;

import io.kestrel.check.Event;
import io.kestrel.check.Freshness;
import io.kestrel.check.Procedure;
import io.kestrel.load.measure.Kind;
import io.kestrel.load.peer.Client;
import java.util.ArrayDeque;

/**
 * An MME fetches vectors and challenges the SIM with the first. If the SIM refuses it, the MME
 * resynchronises once (TS 24.301 clause 5.4.2.7). It is its own first request. Millions may wait at
 * an overloaded HSS, so each is used again, and the collector need not copy them.
 */
public final class Authentication extends VectorRequest implements Exchange.Done {
  /** How many vectors are asked for: 1 to 5, and 2 on average. */
  private static final int[] COUNTS = {1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5};

  private boolean holds;
  private boolean attaches;

  private Authentication(Pool pool, Client mme) {
    super(pool, mme, 0, 1, null);
  }

  private static Authentication of(
      Pool pool, Client mme, int subscriber, boolean holds, boolean attaches) {
    ArrayDeque<Authentication> spare = pool.spareOf(mme);
    Authentication next = spare.isEmpty() ? new Authentication(pool, mme) : spare.pop();
    next.renew();
    next.subscriber = subscriber;
    next.count = count(pool);
    next.holds = holds;
    next.attaches = attaches;
    return next;
  }

  /**
   * Authenticates a phone.
   *
   * @param holds the MME keeps the other vectors in {@link HeldVectors}
   */
  public static void start(
      Pool pool, Client mme, int subscriber, boolean holds, long dueNanos, Done done) {
    of(pool, mme, subscriber, holds, false).start(dueNanos, done);
  }

  /** Authenticates a phone and then registers it. The two are also timed as one attach. */
  public static void attach(
      Pool pool, Client mme, int subscriber, boolean holds, long dueNanos, Done done) {
    of(pool, mme, subscriber, holds, true).start(dueNanos, done);
  }

  @Override
  boolean leadsToUpdate() {
    return attaches;
  }

  @Override
  void onEnded(boolean success) {
    accept(success, this);
  }

  /** Takes the end of each of its requests. */
  @Override
  public void accept(boolean success, Exchange request) {
    refused |= request.refused;
    if (success && request instanceof VectorRequest fetch) {
      challenge(fetch);
    } else {
      end(success, request);
    }
  }

  private void challenge(VectorRequest request) {
    long[] sqns = request.genuineSqns();
    if (sqns == null) {
      end(false, request);
      return;
    }
    boolean resynchronised = request.procedure == Procedure.RESYNCHRONISE;
    Freshness verdict = pool.sims().challenge(subscriber, sqns[0]);
    pool.add(new Event.Challenged(pool.nowNanos(), subscriber, sqns[0], verdict, resynchronised));
    boolean fresh = verdict == Freshness.FRESH;
    if (!fresh && !resynchronised) {
      pool.meter().ledger().count("resynchronisations");
      byte[] info = pool.sims().resynchronisation(subscriber, pool.vectors(), 0);
      new VectorRequest(pool, client, subscriber, count(pool), info).start(pool.nowNanos(), this);
      return;
    }
    if (holds && fresh) {
      pool.held().keep(subscriber, client.number(), sqns);
    }
    if (fresh && attaches) {
      new LocationUpdate(pool, client, subscriber).start(pool.nowNanos(), this);
    } else {
      end(fresh, request);
    }
  }

  private void end(boolean success, Exchange last) {
    if (attaches) {
      time(Kind.ATTACH, success);
    }
    done.accept(success, last);
    pool.spareOf(client).push(this);
  }

  private static int count(Pool pool) {
    return COUNTS[pool.random().nextInt(COUNTS.length)];
  }
}
