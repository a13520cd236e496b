package io.kestrel.node.health;

import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.node.context.Context;
import io.kestrel.node.link.Neighbours;
import io.kestrel.node.link.ToShard.Ailing;
import io.kestrel.node.link.ToShard.Prospect;
import io.kestrel.protocol.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Whether this node is sick. A troubled shard asks the other nodes of its site whether they could
 * stand in, and all shards of its own node follow its {@link Verdict}.
 */
public final class Sickness {
  private record Word(Ailing ailing, long listenedNanos) {}

  private final Context context;
  private final Neighbours neighbours;
  private final Symptoms symptoms;
  private final Verdict verdict;

  /** From the node's other shards. */
  private final Map<Endpoint, Word> words = new HashMap<>();

  private boolean asks;
  private boolean sick;
  private boolean withdrawn;

  Sickness(Context context, Neighbours neighbours) {
    this.context = context;
    this.neighbours = neighbours;
    symptoms = new Symptoms(context);
    verdict = new Verdict(context, symptoms);
  }

  void reconfigure(Topology topology) {
    verdict.reconfigure(topology);
  }

  void observe(long flushingBatch, boolean snapshotsHang, boolean copying) {
    symptoms.observe(flushingBatch, snapshotsHang, copying);
  }

  void onWindow() {
    verdict.onWindow();
  }

  int leftWindows() {
    return verdict.leftWindows();
  }

  public boolean isSick() {
    return sick;
  }

  public boolean isWithdrawn() {
    return withdrawn;
  }

  public boolean isWell() {
    return symptoms.isWell() && !sick;
  }

  /** Whether another node could take over, so that it matters what an idle disk would do. */
  public boolean isInForce() {
    return verdict.hasSiblings() && context.level().atLeast(Level.V9);
  }

  /** Whether it is asking its siblings. */
  public boolean isAiling() {
    return asks;
  }

  public void onOwnShard(Endpoint sender, Ailing ailing) {
    words.put(sender, new Word(ailing, context.listenedNanos()));
  }

  public void onProspect(Endpoint sender, Prospect prospect) {
    verdict.onProspect(sender, prospect);
  }

  public void tick(LongSupplier tableBytes) {
    boolean asked = asks;
    asks = isInForce() && (symptoms.isTroubled() || verdict.isSick() || verdict.isWithdrawn());
    if (asks) {
      verdict.decide(tableBytes.getAsLong());
    }
    if (asks || asked) {
      neighbours.tellSite(new Ailing(context.nowNanos(), verdict.isSick(), verdict.isWithdrawn()));
    }
    words
        .values()
        .removeIf(
            word -> context.listenedNanos() - word.listenedNanos > context.timings.callNanos());
    sick = verdict.isSick();
    withdrawn = verdict.isWithdrawn();
    for (Word word : words.values()) {
      sick |= word.ailing.sick();
      withdrawn |= word.ailing.withdrawn();
    }
  }
}
