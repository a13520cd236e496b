package io.kestrel.node.notice;

import io.kestrel.node.context.Context;
import io.kestrel.node.link.Agents;
import io.kestrel.node.state.Owed;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The notices that wait for a peer which cannot be reached, or which has stopped answering, as one
 * that is dead behind a relay. Each costs its IMSI alone.
 */
final class Backlog {
  /** A peer that returns gets at most 1,000 parked notices a second from each shard. */
  private static final int UNPARKED_PER_TURN = 10;

  /** A peer that has left every copy unanswered for this long is deaf, and gets only probes. */
  private static final long DEAF_NANOS = 5_000_000_000L;

  private static final long PROBE_NANOS = 1_000_000_000L;
  private static final long FORGET_NANOS = 60_000_000_000L;

  /** One peer and kind of notice. A peer that refuses every IDR may still take its cancels. */
  private static final class Queue {
    final long hostKey;
    final Owed.Kind kind;
    final LinkedHashMap<Deliveries, LongHashSet> parked = new LinkedHashMap<>();
    boolean unanswered;
    long unansweredSinceNanos;
    long usedNanos;

    Queue(Owed notice) {
      hostKey = notice.target().key();
      kind = notice.kind();
    }
  }

  private final Context context;
  private final Agents agents;
  private final Long2ObjectHashMap<Queue> queues = new Long2ObjectHashMap<>();

  Backlog(Context context, Agents agents) {
    this.context = context;
    this.agents = agents;
  }

  void park(Deliveries partition, Owed notice) {
    queueFor(notice).parked.computeIfAbsent(partition, _ -> new LongHashSet()).add(notice.imsi());
  }

  /** The subscriber has no more notices like this one. */
  void remove(Deliveries partition, Owed notice) {
    Queue queue = queues.get(keyOf(notice));
    LongHashSet imsis = queue == null ? null : queue.parked.get(partition);
    if (imsis != null && imsis.remove(notice.imsi()) && imsis.isEmpty()) {
      queue.parked.remove(partition);
    }
  }

  void removeAll(Deliveries partition) {
    queues.values().forEach(queue -> queue.parked.remove(partition));
  }

  /** A copy has gone out whose answer we would hear of. */
  void onSent(Owed notice) {
    Queue queue = queueFor(notice);
    queue.usedNanos = context.nowNanos();
    if (!queue.unanswered) {
      queue.unanswered = true;
      queue.unansweredSinceNanos = context.nowNanos();
    }
  }

  void onAnswered(Owed notice) {
    queueFor(notice).unanswered = false;
  }

  boolean isDeaf(Owed notice) {
    Queue queue = queues.get(keyOf(notice));
    return queue != null && isDeaf(queue);
  }

  void turn() {
    List<Runnable> due = new ArrayList<>(0);
    for (var each = queues.values().iterator(); each.hasNext(); ) {
      Queue queue = each.next();
      if (queue.parked.isEmpty()) {
        if (context.nanosSince(queue.usedNanos) > FORGET_NANOS) {
          each.remove();
        }
      } else if (agents.route(queue.hostKey, 0) != null) {
        for (int left = allowance(queue); left > 0 && !queue.parked.isEmpty(); left--) {
          due.add(takeOne(queue));
        }
      }
    }
    due.forEach(Runnable::run);
  }

  private int allowance(Queue queue) {
    if (!isDeaf(queue)) {
      return UNPARKED_PER_TURN;
    }
    return context.nanosSince(queue.usedNanos) >= PROBE_NANOS ? 1 : 0;
  }

  /** Partitions take turns, so that one without an owner holds up no other. */
  private Runnable takeOne(Queue queue) {
    queue.usedNanos = context.nowNanos();
    Map.Entry<Deliveries, LongHashSet> first = queue.parked.pollFirstEntry();
    LongHashSet.LongIterator imsis = first.getValue().iterator();
    long imsi = imsis.nextValue();
    imsis.remove();
    if (!first.getValue().isEmpty()) {
      queue.parked.put(first.getKey(), first.getValue());
    }
    return () -> first.getKey().unpark(imsi, queue.hostKey, queue.kind);
  }

  private boolean isDeaf(Queue queue) {
    return queue.unanswered && context.nanosSince(queue.unansweredSinceNanos) > DEAF_NANOS;
  }

  private Queue queueFor(Owed notice) {
    Queue queue = queues.get(keyOf(notice));
    if (queue == null) {
      queue = new Queue(notice);
      queue.usedNanos = context.nowNanos();
      queues.put(keyOf(notice), queue);
    }
    return queue;
  }

  private static long keyOf(Owed notice) {
    return notice.target().key() + notice.kind().ordinal();
  }
}
