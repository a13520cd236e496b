package io.kestrel.agent.peers;

import io.kestrel.codec.Spares;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Our open requests on one connection. Each ends exactly once: with its answer, or with null. */
final class AwaitedAnswers {
  private static final int MAX_OPEN = 1 << 15;
  static final long SLOW_NANOS = 500_000_000;
  private static final long PATIENCE_NANOS = 10_000_000_000L;

  /** An open request, in a ring by age. */
  static final class Awaited {
    long subscriber;
    long sentNanos;

    /** It ends early if its peer has said nothing at all for this long. */
    long failOverNanos;

    /** But not once it has waited this long, since nobody else could take it then. */
    long failOverWithinNanos;

    private int hopByHopId;
    private Command command = Command.DEVICE_WATCHDOG;
    private @Nullable Consumer<@Nullable Message> done;
    private Awaited older = this;
    private Awaited newer = this;
    private @Nullable Awaited nextInSlot;
  }

  /** The records that a thread's connections are not using. */
  static final class Spare {
    private final Spares<Awaited> records = new Spares<>(Awaited::new);
  }

  private final Spare spare;

  /** By the low bits of the Hop-by-Hop id. Ids rise by one, so neighbours share cache lines. */
  private @Nullable Awaited[] slots = new Awaited[16];

  private int open;

  /** Stands between the newest and the oldest. */
  private final Awaited head = new Awaited();

  private boolean lastUnanswered;

  AwaitedAnswers(Spare spare) {
    this.spare = spare;
  }

  boolean isEmpty() {
    return open == 0;
  }

  boolean isFull() {
    return open >= MAX_OPEN;
  }

  Awaited add(Message request, long subscriber, long nowNanos, Consumer<@Nullable Message> done) {
    Awaited awaited = spare.records.take();
    awaited.failOverNanos = 0;
    awaited.failOverWithinNanos = 0;
    awaited.hopByHopId = request.hopByHopId();
    awaited.command = request.command();
    awaited.subscriber = subscriber;
    awaited.sentNanos = nowNanos;
    awaited.done = done;
    awaited.newer = head;
    awaited.older = head.older;
    head.older.newer = awaited;
    head.older = awaited;
    if (++open <= slots.length) {
      index(awaited);
    } else {
      slots = new Awaited[2 * slots.length];
      for (Awaited each = head.newer; !each.equals(head); each = each.newer) {
        index(each);
      }
    }
    return awaited;
  }

  /** The request that this answers, if there is one. Others are dropped (RFC 6733 section 3). */
  @Nullable Awaited find(Message answer) {
    Awaited awaited = slots[answer.hopByHopId() & slots.length - 1];
    while (awaited != null && awaited.hopByHopId != answer.hopByHopId()) {
      awaited = awaited.nextInSlot;
    }
    return awaited == null || awaited.command != answer.command() ? null : awaited;
  }

  void end(Awaited awaited, @Nullable Message answer) {
    Consumer<@Nullable Message> done = Objects.requireNonNull(awaited.done);
    unindex(awaited);
    open--;
    awaited.older.newer = awaited.newer;
    awaited.newer.older = awaited.older;
    // A dead record in the old generation would keep its neighbours alive, and they theirs.
    awaited.older = awaited;
    awaited.newer = awaited;
    awaited.nextInSlot = null;
    awaited.done = null;
    lastUnanswered = answer == null;
    done.accept(answer);
    // Only an answered one: those that end together lie in a list while the first is told.
    if (answer != null) {
      spare.records.giveBack(awaited);
    }
  }

  /** Whether one has waited 2 s, or the last to end got no answer. */
  boolean areIgnored(long nowNanos) {
    return lastUnanswered || longestWaitNanos(nowNanos) > 4 * SLOW_NANOS;
  }

  boolean areSlow(long nowNanos) {
    return longestWaitNanos(nowNanos) > SLOW_NANOS;
  }

  /** {@code silent} gets the command and the wait of each request that is given up. */
  void expire(long nowNanos, ObjLongConsumer<Command> silent) {
    while (longestWaitNanos(nowNanos) > PATIENCE_NANOS) {
      silent.accept(head.newer.command, longestWaitNanos(nowNanos));
      end(head.newer, null);
    }
  }

  /** Ends the requests that have waited long enough for a silent peer (RFC 6733 5.5.4). */
  void failOver(long silenceNanos, long nowNanos, ObjLongConsumer<Command> silent) {
    List<Awaited> due = new ArrayList<>();
    for (Awaited each = head.newer; !each.equals(head); each = each.newer) {
      long waitNanos = nowNanos - each.sentNanos;
      if (Math.min(silenceNanos, waitNanos) > each.failOverNanos
          && waitNanos < each.failOverWithinNanos) {
        due.add(each);
      }
    }
    for (Awaited each : due) {
      silent.accept(each.command, nowNanos - each.sentNanos);
      end(each, null);
    }
  }

  void abandon() {
    while (open > 0) {
      end(head.newer, null);
    }
  }

  private void index(Awaited awaited) {
    int slot = awaited.hopByHopId & slots.length - 1;
    awaited.nextInSlot = slots[slot];
    slots[slot] = awaited;
  }

  private void unindex(Awaited awaited) {
    int slot = awaited.hopByHopId & slots.length - 1;
    if (awaited.equals(slots[slot])) {
      slots[slot] = awaited.nextInSlot;
      return;
    }
    Awaited before = Objects.requireNonNull(slots[slot]);
    while (!awaited.equals(before.nextInSlot)) {
      before = Objects.requireNonNull(before.nextInSlot);
    }
    before.nextInSlot = awaited.nextInSlot;
  }

  private long longestWaitNanos(long nowNanos) {
    return open == 0 ? 0 : nowNanos - head.newer.sentNanos;
  }
}
