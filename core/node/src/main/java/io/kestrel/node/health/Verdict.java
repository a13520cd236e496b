package io.kestrel.node.health;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.node.link.ToShard.Prospect;
import io.kestrel.node.link.ToShard.Prospect.Stage;
import io.kestrel.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides from one shard's {@link Symptoms} and its siblings' answers whether its node is sick, and
 * whether it withdraws. See journal/sick-hosts.md.
 */
final class Verdict {
  /** A withdrawal has failed if a partition has no successor after so many times of a call. */
  private static final int PATIENT_CALLS = 4;

  private static final int MAX_FAILURES = 8;

  private final Context context;
  private final Symptoms symptoms;
  private final Probation sick = new Probation(30);
  private final Map<Endpoint, Prospect> prospects = new HashMap<>();
  private List<Topology.Node> siblings = List.of();
  private int ownShards;
  private boolean withdrawn;
  private long withdrawnNanos;
  private int failures;

  // In listening time: when a sibling last gave an answer, and one of each stage or a later one.
  private long answeredNanos;
  private long possibleNanos;
  private long begunNanos;
  private long retryNanos;

  Verdict(Context context, Symptoms symptoms) {
    this.context = context;
    this.symptoms = symptoms;
  }

  void reconfigure(Topology topology) {
    prospects.keySet().retainAll(topology.endpoints());
    List<Topology.Node> site = topology.nodesAt(context.site());
    siblings = site.stream().filter(node -> node.id() != context.self.process()).toList();
    ownShards =
        site.stream()
            .filter(node -> node.id() == context.self.process())
            .mapToInt(node -> node.endpoints().size())
            .sum();
  }

  boolean hasSiblings() {
    return !siblings.isEmpty();
  }

  /** A sick node gives all its work away, and takes none back until its probation has ended. */
  boolean isSick() {
    return sick.isOn();
  }

  boolean isWithdrawn() {
    return withdrawn;
  }

  int leftWindows() {
    return sick.leftWindows();
  }

  void onWindow() {
    sick.onWindow(symptoms.isTroubled());
  }

  void onProspect(Endpoint sibling, Prospect prospect) {
    prospects.put(sibling, prospect);
    answeredNanos = context.listenedNanos();
    if (prospect.stage().atLeast(Stage.POSSIBLE)) {
      possibleNanos = answeredNanos;
    }
    if (prospect.stage().atLeast(Stage.BEGUN)) {
      begunNanos = answeredNanos;
    }
  }

  void decide(long tableBytes) {
    long nowNanos = context.listenedNanos();
    long callNanos = context.timings.callNanos();
    if (!sick.isOn() && symptoms.isSick() && canBeSpared(tableBytes)) {
      sick.begin();
    } else if (nowNanos - answeredNanos > callNanos) {
      sick.end(); // Even a sick node is better than none.
    }
    if (!withdrawn) {
      withdrawn =
          sick.isOn()
              && symptoms.isSick()
              && nowNanos >= retryNanos
              && canBeSpared(tableBytes)
              && fresh().allMatch(one -> one.stage() == Stage.POSSIBLE);
      withdrawnNanos = context.nowNanos();
      begunNanos = nowNanos;
    } else if (fresh()
        .anyMatch(one -> one.stage() == Stage.DONE && one.echoNanos() - withdrawnNanos > 0)) {
      withdrawn = false;
      failures = 0;
    } else if (nowNanos - possibleNanos > callNanos
        || nowNanos - begunNanos > PATIENT_CALLS * callNanos) {
      // Sick nodes at two sites can each hold up the other's rebuild. The draw lets one go first.
      withdrawn = false;
      failures = Math.min(failures + 1, MAX_FAILURES);
      retryNanos =
          nowNanos + context.random.nextLong(callNanos << failures, callNanos << failures + 1);
    }
  }

  /**
   * Half of the site's nodes must have been well for longer than this answer is old, and none is
   * well within seconds of being sick. So no two nodes each count on the other.
   */
  private boolean canBeSpared(long tableBytes) {
    List<Topology.Node> well =
        siblings.stream().filter(node -> node.endpoints().stream().allMatch(this::isWell)).toList();
    double roomBytes =
        well.stream()
            .flatMap(node -> node.endpoints().stream())
            .flatMap(shard -> Stream.ofNullable(prospects.get(shard)))
            .mapToDouble(Prospect::roomBytes)
            .sum();
    return 2 * well.size() > siblings.size() && roomBytes > (double) tableBytes * ownShards;
  }

  private boolean isWell(Endpoint sibling) {
    Prospect prospect = prospects.get(sibling);
    return prospect != null && isFresh(prospect) && prospect.well();
  }

  private Stream<Prospect> fresh() {
    return prospects.values().stream().filter(this::isFresh);
  }

  private boolean isFresh(Prospect prospect) {
    return context.nanosSince(prospect.echoNanos()) < context.timings.callNanos();
  }
}
