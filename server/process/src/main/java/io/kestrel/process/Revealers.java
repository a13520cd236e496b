package io.kestrel.process;

import io.kestrel.aka.HomeKey;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Reveal;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A node's threads that reveal SUCIs. One costs as much as ten requests, so no shard does it. The
 * threads begin with the first key.
 */
final class Revealers {
  /** A fifth of a second's work for a thread. */
  private static final int QUEUE_EACH = 2048;

  private final ThreadPoolExecutor pool;
  private volatile Map<Integer, HomeKey> keys = Map.of();

  Revealers(int threads) {
    pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(threads * QUEUE_EACH),
            Thread.ofPlatform().name("suci-", 0).daemon().factory());
  }

  void use(Map<Integer, HomeKey> next) {
    if (!next.isEmpty()) {
      pool.prestartAllCoreThreads(); // One that a shard started would inherit its cores.
    }
    keys = next;
  }

  void reveal(Reveal suci, Executor shard, Consumer<Answer> reply) {
    HomeKey key = keys.get(suci.keyId());
    if (key == null) {
      reply.accept(suci.answerWith(null));
      return;
    }
    try {
      pool.execute(() -> {
        Answer answer = suci.answerWith(key);
        shard.execute(() -> reply.accept(answer));
      });
    } catch (RejectedExecutionException _) {
      reply.accept(Refusal.BUSY.answer());
    }
  }
}
