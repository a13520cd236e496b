package io.kestrel.node.link;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shards that have said that they withdraw, and the replicas that they had. */
public final class Withdrawals {
  /** A word outlasts a link that a stall has closed, by so many times of a call. */
  private static final int LASTING_CALLS = 8;

  private static final class Word {
    final List<ToShard.Hosting> replicas;
    long heardNanos;

    Word(List<ToShard.Hosting> replicas) {
      this.replicas = replicas;
    }
  }

  private final Context context;
  private final Map<Endpoint, Word> words = new HashMap<>();

  Withdrawals(Context context) {
    this.context = context;
  }

  void onWithdrawn(Endpoint shard, ToShard.Withdrawn withdrawn) {
    words.put(shard, new Word(withdrawn.replicas()));
    onHeard(shard);
  }

  void onHeard(Endpoint shard) {
    Word word = words.get(shard);
    if (word != null) {
      word.heardNanos = context.listenedNanos();
    }
  }

  void onReturn(Endpoint shard) {
    words.remove(shard);
  }

  void tick() {
    long oldestNanos = context.listenedNanos() - LASTING_CALLS * context.timings.callNanos();
    words.values().removeIf(word -> word.heardNanos < oldestNanos);
  }

  public boolean isEmpty() {
    return words.isEmpty();
  }

  boolean includeNode(int site, int node) {
    return !words.isEmpty()
        && words.keySet().stream().anyMatch(one -> one.site() == site && one.process() == node);
  }

  /** The generation of the site's withdrawn replica, or -1. */
  public long generation(int site, int partition) {
    return words.entrySet().stream()
        .filter(word -> word.getKey().site() == site)
        .flatMap(word -> word.getValue().replicas.stream())
        .filter(replica -> replica.partition() == partition)
        .mapToLong(ToShard.Hosting::generation)
        .max()
        .orElse(-1);
  }
}
