package io.kestrel.node.notice;

import io.kestrel.node.context.Context;
import io.kestrel.node.link.Agents;
import io.kestrel.state.notice.Owed;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;

/**
 * A shard's notices that are ready to be claimed, by peer. They stay while there is no route to the
 * peer, and then go at a pace that it can bear. Each costs 8 bytes here.
 */
public final class Backlog {
  /** A peer that returns gets at most 1,000 notices a second from each shard. */
  private static final int CLAIMS_PER_TICK = 10;

  /** How many notices a tick looks at for one peer. Another replica may have claimed them. */
  private static final int LOOKS_PER_TICK = 1000;

  /** A queue this much longer than twice its partition's notices is cleared of outdated ones. */
  private static final int SLACK = 64;

  private static final long PROBE_NANOS = 1_000_000_000L;

  /** A peer that returns has this long to open its other connections. */
  private static final long RETURN_NANOS = 1_000_000_000L;

  /** For this long after a success, the peer's own site counts as working through its backlog. */
  private static final long HOME_NANOS = 4_000_000_000L;

  /** Longer than any rest, so that a lasting refusal is a lasting alarm. */
  private static final long MEMORY_NANOS = 300_000_000_000L;

  private static final int MAX_SPARE_TURNS = 100;

  /** Why a notice waits. */
  enum Wait {
    USUAL,
    HELD,
    IGNORED
  }

  /** Notices that take turns. */
  private static final class Line {
    final LinkedHashMap<Deliveries, LongArrayQueue> ready = new LinkedHashMap<>();
    long claimedNanos;

    /** Turns beyond the one of each second, while the pace is slow. */
    int spareTurns;
  }

  /** One peer and kind of notice. A peer that refuses every IDR may still take its cancels. */
  private static final class Queue {
    final long hostKey;
    final Owed.Kind kind;
    final Line usual = new Line();

    /** Those that a route holds back. They reach no peer, so they must not take its turns. */
    final Line held = new Line();

    /** Those that an S-CSCF has ignored. They may fail for days, so the same goes for them. */
    final Line ignored = new Line();

    final List<Line> lines = List.of(usual, held, ignored);

    /** The last of those was answered after all. */
    boolean heeding;

    /** Its last copy was refused or not answered, so it gets only probes. */
    boolean failing;

    long absentNanos;
    long homeNanos;

    Queue(long hostKey, Owed.Kind kind, long nowNanos) {
      this.kind = kind;
      this.hostKey = hostKey;
      lines.forEach(line -> line.claimedNanos = nowNanos - PROBE_NANOS);
      homeNanos = nowNanos - HOME_NANOS;
      absentNanos = nowNanos - RETURN_NANOS;
    }
  }

  private final Context context;
  private final Agents agents;
  private final Long2ObjectHashMap<Queue> queues = new Long2ObjectHashMap<>();
  private boolean refused;
  private long refusedNanos;

  public Backlog(Context context, Agents agents) {
    this.context = context;
    this.agents = agents;
  }

  /** Whether any peer has refused or rejected a notice in the last five minutes. */
  public boolean wasRefusedLately() {
    return refused && context.nanosSince(refusedNanos) < MEMORY_NANOS;
  }

  /** Call it every 10 ms. */
  public void tick() {
    for (var each = queues.values().iterator(); each.hasNext(); ) {
      Queue queue = each.next();
      if (queue.usual.ready.isEmpty()
          && queue.held.ready.isEmpty()
          && queue.ignored.ready.isEmpty()) {
        if (context.nanosSince(queue.usual.claimedNanos) > MEMORY_NANOS) {
          each.remove();
        }
        continue;
      }
      Agents.Route way = agents.toward(queue.hostKey, queue.kind, 0);
      if (way == null) {
        queue.absentNanos = context.nowNanos();
      } else if (context.nanosSince(queue.absentNanos) >= RETURN_NANOS) {
        boolean missed = way.hasMissed(queue.hostKey);
        serve(queue, queue.usual, missed || queue.failing);
        serve(queue, queue.held, missed);
        serve(queue, queue.ignored, missed || !queue.heeding);
      }
    }
  }

  void add(long hostKey, Owed.Kind kind, Wait wait, Deliveries partition, long notice) {
    Queue queue = queueFor(hostKey, kind);
    Line line =
        switch (wait) {
          case USUAL -> queue.usual;
          case HELD -> queue.held;
          case IGNORED -> queue.ignored;
        };
    LongArrayQueue notices = line.ready.computeIfAbsent(partition, _ -> new LongArrayQueue());
    // Nothing leaves while the peer is away, and each newer debt comes under a new name.
    if (notices.size() >= 2 * partition.size() + SLACK) {
      var kept = new LongHashSet();
      for (int left = notices.size(); left > 0; left--) {
        long next = notices.removeLong();
        if (partition.stillWaits(next) && kept.add(next)) {
          notices.addLong(next);
        }
      }
    }
    notices.addLong(notice);
  }

  /** How many names of notices it holds, outdated ones included. */
  public long size() {
    return queues.values().stream()
        .flatMap(queue -> queue.lines.stream())
        .flatMap(line -> line.ready.values().stream())
        .mapToLong(LongArrayQueue::size)
        .sum();
  }

  void removeAll(Deliveries partition) {
    for (Queue queue : queues.values()) {
      queue.lines.forEach(line -> line.ready.remove(partition));
    }
  }

  void onFailed(long hostKey, Owed.Kind kind) {
    Queue queue = queueFor(hostKey, kind);
    queue.failing = true;
    queue.usual.spareTurns = 0;
  }

  /**
   * A notice of the usual line has turned out to be held. Two turns come back for it, so that a run
   * of such notices does not cost a round trip each.
   */
  void onTurnWasted(long hostKey, Owed.Kind kind) {
    Line line = queueFor(hostKey, kind).usual;
    line.spareTurns = line.ready.isEmpty() ? 0 : Math.min(line.spareTurns + 2, MAX_SPARE_TURNS);
  }

  /** {@code fromHome} says whether the site of the peer's last ULA sent the copy. */
  void onAnswered(long hostKey, Owed.Kind kind, boolean fromHome) {
    Queue queue = queueFor(hostKey, kind);
    queue.failing = false;
    queue.homeNanos = fromHome ? context.nowNanos() : queue.homeNanos;
  }

  /** A further copy of an ignored notice has ended. */
  void onRepeated(long hostKey, Owed.Kind kind, boolean answered) {
    queueFor(hostKey, kind).heeding = answered;
  }

  void onRefused() {
    refused = true;
    refusedNanos = context.nowNanos();
  }

  private void serve(Queue queue, Line line, boolean slow) {
    int probes = context.nanosSince(line.claimedNanos) >= PROBE_NANOS ? 1 : 0;
    int turns = slow ? Math.clamp(line.spareTurns, probes, CLAIMS_PER_TICK) : CLAIMS_PER_TICK;
    int taken = claim(queue, line, turns);
    line.spareTurns = line.ready.isEmpty() ? 0 : Math.max(line.spareTurns - taken, 0);
  }

  /** Partitions take turns, so that one without an owner holds up no other. */
  private int claim(Queue queue, Line line, int allowance) {
    boolean homeIsAtWork = context.nanosSince(queue.homeNanos) < HOME_NANOS;
    int left = allowance;
    for (int looks = 0; looks < LOOKS_PER_TICK && left > 0 && !line.ready.isEmpty(); ) {
      Map.Entry<Deliveries, LongArrayQueue> first = line.ready.pollFirstEntry();
      LongArrayQueue notices = first.getValue();
      for (; looks < LOOKS_PER_TICK && left > 0 && !notices.isEmpty(); looks++) {
        if (first.getKey().claim(notices.removeLong(), homeIsAtWork)) {
          line.claimedNanos = context.nowNanos();
          left--;
        }
      }
      if (!notices.isEmpty()) {
        line.ready.put(first.getKey(), notices);
      }
    }
    return allowance - left;
  }

  private Queue queueFor(long hostKey, Owed.Kind kind) {
    Queue queue = queues.get(hostKey + kind.ordinal());
    if (queue == null) {
      queue = new Queue(hostKey, kind, context.nowNanos());
      queues.put(hostKey + kind.ordinal(), queue);
    }
    return queue;
  }
}
