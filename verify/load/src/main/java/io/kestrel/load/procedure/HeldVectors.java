package io.kestrel.load.procedure;

import io.kestrel.check.Event;
import io.kestrel.check.Freshness;
import java.util.ArrayDeque;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;

/** The unused vectors that MMEs keep for some subscribers, to use after other MMEs have fetched. */
public final class HeldVectors {
  /** Ordinary MMEs keep spare vectors for one subscriber in so many, which bounds their memory. */
  public static final int HOLDING = 64;

  private static final int MAX_HOLDERS = 6;

  private record Batch(int mme, long[] sqns, int next) {}

  private final Pool pool;
  private final Int2ObjectHashMap<ArrayDeque<Batch>> batches;

  HeldVectors(Pool pool, int subscribers) {
    this.pool = pool;
    // Growing would stall the thread.
    batches = new Int2ObjectHashMap<>(2 * subscribers / HOLDING, Hashing.DEFAULT_LOAD_FACTOR);
  }

  /** Keeps all but the first vector, in place of those that this MME had. */
  void keep(int subscriber, int mme, long[] sqns) {
    ArrayDeque<Batch> held = batches.computeIfAbsent(subscriber, _ -> new ArrayDeque<>(1));
    held.removeIf(batch -> batch.mme() == mme);
    if (sqns.length > 1) {
      held.add(new Batch(mme, sqns, 1));
    }
    if (held.size() > MAX_HOLDERS) {
      held.remove();
    }
  }

  /** The MME that has waited longest presents its next vector. If that fails, it drops the rest. */
  public void useOldest(int subscriber) {
    ArrayDeque<Batch> held = batches.get(subscriber);
    Batch batch = held == null ? null : held.poll();
    if (batch == null) {
      return;
    }
    long sqn = batch.sqns()[batch.next()];
    Freshness verdict = pool.sims().challenge(subscriber, sqn);
    pool.add(new Event.Challenged(pool.nowNanos(), subscriber, sqn, verdict, false));
    pool.meter().ledger().count(verdict == Freshness.FRESH ? "held used" : "held outlived");
    if (verdict == Freshness.FRESH && batch.next() + 1 < batch.sqns().length) {
      held.add(new Batch(batch.mme(), batch.sqns(), batch.next() + 1));
    }
  }
}
