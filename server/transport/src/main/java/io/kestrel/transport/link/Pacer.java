package io.kestrel.transport.link;

import io.kestrel.transport.Pace;
import io.kestrel.transport.Reactor;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Spaces a thread's writes to some of its trunks, since system calls and packets cost far more than
 * the bytes in them. After a lull, a write goes at once. See journal/trunks.md.
 */
final class Pacer {
  private final Reactor reactor;
  private final WriteBudget budget;
  private final int writesARound;
  private final ArrayDeque<Trunk> waiting = new ArrayDeque<>();
  private final Runnable ring = this::ring;
  private long dueNanos = System.nanoTime();
  private boolean alarmed;

  /** A busy thread writes only so often in each round of its {@link Pace}. */
  Pacer(Reactor reactor, WriteBudget budget, int writesARound) {
    this.writesARound = writesARound;
    this.reactor = reactor;
    this.budget = budget;
  }

  void add(Trunk trunk) {
    waiting.add(trunk);
  }

  void endTurn() {
    long nowNanos = reactor.nowNanos();
    int count = waiting.size();
    if (count > 0 && nowNanos - dueNanos >= 0) {
      long gapNanos = reactor.pace().roundNanos() / writesARound - Pace.SLOT_NANOS / 2;
      dueNanos = nowNanos + Math.max(budget.spend(count, nowNanos) - nowNanos, gapNanos);
      for (int i = 0; i < count; i++) {
        Trunk trunk = waiting.remove();
        if (!trunk.write()) {
          waiting.add(trunk);
        }
      }
    }
    if (!waiting.isEmpty() && !alarmed && !reactor.pace().isSliced()) {
      alarmed = true;
      var _ = reactor.eventLoop().schedule(ring, dueNanos - nowNanos, TimeUnit.NANOSECONDS);
    }
  }

  private void ring() {
    alarmed = false;
  }
}
