package io.kestrel.node.link;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Topology;
import io.kestrel.raft.AbsenceRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes of this site are given up. Each shard tells every other which nodes of that
 * one's site it misses. A node is given up when half of its site's nodes have missed it for long
 * enough, and no shard in reach hears it. See journal/self-healing.md.
 */
public final class Absentees {
  /** A node's probation doubles each time that it is given up, this many times at most. */
  private static final int MAX_RELAPSES = 14;

  /** One node, as this shard sees it. All times are listening times. */
  private static final class Watched {
    final AbsenceRecord record;
    boolean everHeard;
    boolean saidFarewell;
    long heardNanos;

    /** Silence counts only while this shard hears another site, and so is not the one cut off. */
    long silentSinceNanos;

    Presence own = Presence.AWAY;
    Presence agreed = Presence.AWAY;
    boolean rebuilt;
    int relapses;
    long backNanos;

    Watched(long nowNanos, AbsenceRecord record) {
      this.record = record;
      silentSinceNanos = nowNanos;
    }
  }

  private final Context context;
  private final Neighbours neighbours;
  private final Patience patience;
  private final long plannedNanos;
  private final long settleNanos;
  private final long forgivenNanos;

  /** By site, until when an order to suspend it holds, in listening time. */
  private final long[] orderedNanos = new long[Endpoint.SITES];

  private long listenNanos;

  /** By site, then node. */
  private final List<Map<Integer, Watched>> nodes = new ArrayList<>();

  private boolean anyGivenUp;
  private boolean isDrained;

  public Absentees(
      Context context,
      Neighbours neighbours,
      Patience patience,
      long suspendNanos,
      long settleNanos) {
    this.context = context;
    this.neighbours = neighbours;
    this.patience = patience;
    this.settleNanos = settleNanos;
    forgivenNanos = suspendNanos / 2;
    plannedNanos = Math.max(patience.urgentNanos(), suspendNanos);
    for (int site = 0; site < Endpoint.SITES; site++) {
      nodes.add(new TreeMap<>());
    }
  }

  public void reconfigure(Topology topology) {
    for (int site = 0; site < Endpoint.SITES; site++) {
      List<Integer> ids = topology.nodesAt(site).stream().map(Topology.Node::id).toList();
      Map<Integer, Watched> watched = nodes.get(site);
      watched.keySet().retainAll(ids);
      ids.forEach(id ->
          watched.putIfAbsent(
              id,
              new Watched(
                  context.listenedNanos(),
                  new AbsenceRecord(patience.usualNanos(), forgivenNanos))));
    }
  }

  public void tick(boolean stopping, boolean drained) {
    isDrained = drained;
    listen();
    if (context.level().atLeast(Level.V7)) {
      for (int site = 0; site < Endpoint.SITES; site++) {
        tell(site, stopping);
      }
      anyGivenUp = false;
      nodes
          .get(context.site())
          .forEach((id, node) -> {
            node.agreed = hasWithdrawn(id, node) ? Presence.LONG_LOST : agree(id, node.own);
            if (node.agreed.atLeast(Presence.LOST)) {
              anyGivenUp = true;
              node.backNanos = context.listenedNanos();
            }
          });
    }
  }

  public void orderSuspension(int site) {
    orderedNanos[site] = context.listenedNanos() + context.timings.callNanos();
  }

  public boolean isOrderedSuspended(int site) {
    return context.listenedNanos() < orderedNanos[site];
  }

  public boolean isAnyGivenUp() {
    return anyGivenUp;
  }

  /** What the site agrees on about a shard's node. */
  public Presence of(Endpoint sibling) {
    Watched node = nodeOf(sibling);
    return node == null ? Presence.AWAY : node.agreed;
  }

  /** This shard begins to rebuild one of that one's partitions. */
  public void onRebuild(Endpoint home) {
    Watched node = nodeOf(home);
    if (node != null && !node.rebuilt) {
      node.rebuilt = true;
      node.relapses = Math.min(node.relapses + 1, MAX_RELAPSES);
    }
  }

  /** Each rebuild spends SEQs, so a node that comes and goes waits ever longer for its share. */
  public boolean isOnProbation(Endpoint sibling) {
    Watched node = nodeOf(sibling);
    return node != null
        && !isDrained
        && node.relapses > 0
        && context.listenedNanos() - node.backNanos < settleNanos << node.relapses;
  }

  /** Its own word needs neither a wait nor a vote. */
  private boolean hasWithdrawn(int id, Watched node) {
    return node.heardNanos != context.listenedNanos()
        && neighbours.withdrawals.includeNode(context.site(), id);
  }

  private void listen() {
    long nowNanos = context.listenedNanos();
    boolean inTouch = false;
    hear(context.self, false);
    for (Neighbour one : neighbours.all()) {
      if (one.contact.isHeard()) {
        hear(one.endpoint(), one.missed != null && one.missed.stopping());
        inTouch |= one.endpoint().site() != context.site() && one.contact.isGood();
      }
    }
    for (Map<Integer, Watched> site : nodes) {
      for (Watched node : site.values()) {
        node.silentSinceNanos = inTouch ? node.silentSinceNanos : nowNanos;
        if (node.heardNanos == nowNanos) {
          node.record.addPresent(nowNanos - listenNanos);
        } else if (nowNanos - node.silentSinceNanos >= context.timings.callNanos()) {
          node.record.addAbsent(nowNanos - listenNanos);
        }
        node.own = judge(node, nowNanos);
        if (node.own != Presence.HEARD) {
          node.backNanos = nowNanos;
        } else if (nowNanos - node.backNanos > settleNanos << MAX_RELAPSES + 1) {
          node.relapses = 0;
        }
      }
    }
    listenNanos = nowNanos;
  }

  private void hear(Endpoint shard, boolean stopping) {
    Watched node = nodeOf(shard);
    if (node != null) {
      node.everHeard = true;
      node.rebuilt = false;
      node.saidFarewell = stopping;
      node.heardNanos = context.listenedNanos();
      node.silentSinceNanos = node.heardNanos;
    }
  }

  private Presence judge(Watched node, long nowNanos) {
    long silentNanos = nowNanos - node.silentSinceNanos;
    if (node.everHeard && nowNanos - node.heardNanos < patience.urgentNanos()) {
      return Presence.HEARD;
    } else if (patience.isEndless()) {
      return Presence.AWAY;
    } else if (silentNanos >= patience.usualNanos()
        || (silentNanos >= patience.urgentNanos() && node.record.isFull())) {
      return Presence.LONG_LOST;
    }
    // A node that was stopped, or that starts together with this one, is probably on its way.
    boolean vanished = node.everHeard && !node.saidFarewell;
    return silentNanos >= (vanished ? patience.urgentNanos() : plannedNanos)
        ? Presence.LOST
        : Presence.AWAY;
  }

  private void tell(int site, boolean stopping) {
    List<ToShard.Missed.Node> silent = new ArrayList<>();
    nodes
        .get(site)
        .forEach((id, node) -> {
          if (node.own != Presence.HEARD) {
            silent.add(new ToShard.Missed.Node(id, node.own));
          }
        });
    var missed = new ToShard.Missed(stopping, isDrained, silent);
    for (Neighbour one : neighbours.all()) {
      if (one.endpoint().site() == site && !missed.equals(one.toldMissed)) {
        one.toldMissed = missed;
        one.send(missed);
      }
    }
  }

  /** It takes half of the nodes, so that a few which are cut off give up no others. */
  private Presence agree(int id, Presence own) {
    if (own == Presence.HEARD || patience.isEndless()) {
      return own;
    }
    Map<Integer, Presence> votes = new TreeMap<>(Map.of(context.self.process(), own));
    for (Neighbour one : neighbours.all()) {
      if (one.missed != null && one.contact.isGood()) {
        Presence said = one.missed.of(id);
        if (said == Presence.HEARD) {
          return said;
        } else if (one.endpoint().site() == context.site()) {
          votes.merge(one.endpoint().process(), said, (a, b) -> a.atLeast(b) ? b : a);
        }
      }
    }
    int half = Math.ceilDiv(nodes.get(context.site()).size(), 2);
    List<Presence> sorted = votes.values().stream().sorted().toList();
    return sorted.size() < half ? Presence.AWAY : sorted.get(sorted.size() - half);
  }

  private @Nullable Watched nodeOf(Endpoint shard) {
    return nodes.get(shard.site()).get(shard.process());
  }
}
