package io.kestrel.agent.peers;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Our open requests on one connection. Each ends exactly once: with its answer, or with null. */
final class AwaitedAnswers {
  private static final int MAX_OPEN = 1 << 15;
  static final long SLOW_NANOS = 500_000_000;
  private static final long PATIENCE_NANOS = 10_000_000_000L;

  /** An open request, in a ring by age. It is used again once it has ended. */
  static final class Awaited {
    long subscriber;
    long sentNanos;
    private int hopByHopId;
    private Command command = Command.DEVICE_WATCHDOG;
    private @Nullable Consumer<@Nullable Message> done;
    private Awaited older = this;
    private Awaited newer = this;
  }

  private final Int2ObjectHashMap<Awaited> open = new Int2ObjectHashMap<>();

  /** Stands between the newest and the oldest, and ends the list of spare ones. */
  private final Awaited head = new Awaited();

  private Awaited spare = head;
  private int spares;

  boolean isEmpty() {
    return open.isEmpty();
  }

  boolean isFull() {
    return open.size() >= MAX_OPEN;
  }

  void add(Message request, long subscriber, long nowNanos, Consumer<@Nullable Message> done) {
    Awaited awaited = spares == 0 ? new Awaited() : takeSpare();
    awaited.hopByHopId = request.hopByHopId();
    awaited.command = request.command();
    awaited.subscriber = subscriber;
    awaited.sentNanos = nowNanos;
    awaited.done = done;
    awaited.newer = head;
    awaited.older = head.older;
    head.older.newer = awaited;
    head.older = awaited;
    open.put(awaited.hopByHopId, awaited);
  }

  /** The request that this answers, if there is one. Others are dropped (RFC 6733 section 3). */
  @Nullable Awaited find(Message answer) {
    Awaited awaited = open.get(answer.hopByHopId());
    return awaited == null || awaited.command != answer.command() ? null : awaited;
  }

  void end(Awaited awaited, @Nullable Message answer) {
    Consumer<@Nullable Message> done = Objects.requireNonNull(awaited.done);
    open.remove(awaited.hopByHopId);
    awaited.older.newer = awaited.newer;
    awaited.newer.older = awaited.older;
    awaited.done = null;
    awaited.newer = spare;
    spare = awaited;
    spares++;
    done.accept(answer);
  }

  boolean areSlow(long nowNanos) {
    return longestWaitNanos(nowNanos) > SLOW_NANOS;
  }

  void expire(long nowNanos) {
    while (longestWaitNanos(nowNanos) > PATIENCE_NANOS) {
      end(head.newer, null);
    }
  }

  void abandon() {
    while (!open.isEmpty()) {
      end(head.newer, null);
    }
  }

  private Awaited takeSpare() {
    Awaited awaited = spare;
    spare = awaited.newer;
    spares--;
    return awaited;
  }

  private long longestWaitNanos(long nowNanos) {
    return open.isEmpty() ? 0 : nowNanos - head.newer.sentNanos;
  }
}
