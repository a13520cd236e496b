package io.kestrel.agent.peers;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import java.util.LinkedHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Our open requests on one connection. Each ends exactly once: with its answer, or with null. */
final class AwaitedAnswers {
  private static final int MAX_OPEN = 1 << 15;
  static final long SLOW_NANOS = 500_000_000;
  private static final long PATIENCE_NANOS = 10_000_000_000L;

  /** An open request. */
  record Awaited(
      Command command, long subscriber, long sentNanos, Consumer<@Nullable Message> done) {}

  private final LinkedHashMap<Integer, Awaited> open = new LinkedHashMap<>();

  boolean isFull() {
    return open.size() >= MAX_OPEN;
  }

  void add(int hopByHopId, Awaited awaited) {
    open.put(hopByHopId, awaited);
  }

  /** The request that this answers, if there is one. Others are dropped (RFC 6733 section 3). */
  @Nullable Awaited take(Message answer) {
    Awaited awaited = open.get(answer.hopByHopId());
    return awaited == null || awaited.command != answer.command()
        ? null
        : open.remove(answer.hopByHopId());
  }

  boolean areSlow(long nowNanos) {
    return longestWaitNanos(nowNanos) > SLOW_NANOS;
  }

  void expire(long nowNanos) {
    while (longestWaitNanos(nowNanos) > PATIENCE_NANOS) {
      open.pollFirstEntry().getValue().done.accept(null);
    }
  }

  void abandon() {
    while (!open.isEmpty()) {
      open.pollFirstEntry().getValue().done.accept(null);
    }
  }

  private long longestWaitNanos(long nowNanos) {
    return open.isEmpty() ? 0 : nowNanos - open.firstEntry().getValue().sentNanos;
  }
}
