package io.kestrel.node.context;

import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a shard has heard of a continuous backup since it started, and the cards that wait for it. A
 * restore passes only SEQs near those that the backup has, so a card that was raised far gets no
 * vector until the backup has that too.
 */
public final class BackupFollower {
  public static final long PATIENCE_NANOS = 1_000_000_000;

  /** Above a resynchronisation's usual lead. With a waiver, it still fits a restore's 2^25. */
  private static final long FAR_SEQS = 3 << 22;

  /** Each edit of a restored subscriber raises it a little, which is not worth remembering. */
  private static final long TRIFLING_SEQS = 1 << 20;

  /** All of a card's raises that the backup lacks, and the last one's entry. */
  private record Raise(long seqs, long index, long sinceNanos) {}

  private final LongSupplier clock;
  private final Long2ObjectHashMap<Raise> raises = new Long2ObjectHashMap<>();

  /** By partition, the last far raise whose card has stopped waiting. */
  private final Map<Integer, Long> overdue = new HashMap<>();

  /** Null while no backup follows. */
  private @Nullable Topology topology;

  private long currentNanos;

  BackupFollower(LongSupplier clock) {
    this.clock = clock;
  }

  public void onReport(Maintenance.BackedUp report, Topology ofCluster) {
    List<Long> indexes = report.indexes();
    if (indexes.size() != ofCluster.partitions()) {
      topology = null;
      raises.clear();
      overdue.clear();
      return;
    }
    // While it takes a full backup, a follower reports for two sets of files.
    long reportedNanos = clock.getAsLong() - report.ageNanos();
    if (topology == null || reportedNanos - currentNanos > 0) {
      currentNanos = reportedNanos;
    }
    topology = ofCluster;
    raises
        .entrySet()
        .removeIf(at -> at.getValue().index <= indexes.get(ofCluster.partitionOf(at.getKey())));
    overdue.entrySet().removeIf(at -> at.getValue() <= indexes.get(at.getKey()));
  }

  public void onRaise(long imsi, long seqs, long index) {
    if (topology != null && seqs > TRIFLING_SEQS) {
      Raise earlier = raises.get(imsi);
      raises.put(
          imsi, new Raise(seqs + (earlier == null ? 0 : earlier.seqs), index, clock.getAsLong()));
    }
  }

  public boolean awaits(long imsi) {
    Raise raise = raises.isEmpty() ? null : raises.get(imsi);
    return raise != null && raise.seqs > FAR_SEQS;
  }

  public void tick() {
    if (!raises.isEmpty()) {
      raises.entrySet().removeIf(at -> expire(at.getKey(), at.getValue()));
    }
  }

  Stream<Counter> counters() {
    return topology == null
        ? Stream.empty()
        : Stream.of(
            new Counter(
                "backup_age_seconds",
                TimeUnit.NANOSECONDS.toSeconds(clock.getAsLong() - currentNanos)),
            new Counter("replicas_beyond_backup", overdue.size()));
  }

  private boolean expire(long imsi, Raise raise) {
    boolean expired = clock.getAsLong() - raise.sinceNanos >= PATIENCE_NANOS;
    if (expired && raise.seqs > FAR_SEQS) {
      overdue.merge(Objects.requireNonNull(topology).partitionOf(imsi), raise.index, Math::max);
    }
    return expired;
  }
}
