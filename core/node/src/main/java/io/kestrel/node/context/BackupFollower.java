package io.kestrel.node.context;

import static io.kestrel.state.table.Coverage.FAR_SEQS;

import io.kestrel.protocol.Counter;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Topology;
import io.kestrel.state.table.Coverage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What a shard has heard of continuous backups since it started.
 *
 * <p>The logs name each follower, and their {@link Coverage} holds its cards back. That leaves out
 * a cluster at level 7, and a follower of release 0.8.0. For those, this holds a far card for a
 * second.
 */
public final class BackupFollower {
  public static final long PATIENCE_NANOS = 1_000_000_000;

  /** Each edit of a restored subscriber raises it a little, which is not worth remembering. */
  private static final long TRIFLING_SEQS = 1 << 20;

  /** All of a card's raises that the backup lacks, and the last one's entry. */
  private record Raise(long seqs, long index, long sinceNanos) {}

  private final LongSupplier clock;
  private final Long2ObjectHashMap<Raise> raises = new Long2ObjectHashMap<>();

  /** By partition, the last far raise whose card has stopped waiting. */
  private final Map<Integer, Long> overdue = new HashMap<>();

  /** By the id of a follower that the logs name, the time of the last state that it has. */
  private final Map<Integer, Long> storedNanos = new HashMap<>();

  /** Null while no other backup follows. */
  private @Nullable Topology topology;

  private long currentNanos;

  BackupFollower(LongSupplier clock) {
    this.clock = clock;
  }

  public void onReport(Maintenance.BackedUp report, Topology ofCluster) {
    List<Long> indexes = report.indexes();
    // While it takes a full backup, a follower reports for two sets of files.
    long reportedNanos = clock.getAsLong() - report.ageNanos();
    boolean ends = indexes.size() != ofCluster.partitions();
    // A follower that has just got a name is taken for the one that had none.
    if (ends || (report.follower() != 0 && !storedNanos.containsKey(report.follower()))) {
      topology = null;
      raises.clear();
      overdue.clear();
    }
    if (report.follower() != 0) {
      storedNanos.merge(report.follower(), reportedNanos, (was, now) -> now - was > 0 ? now : was);
    }
    if (ends || report.follower() != 0) {
      return;
    }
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

  /** {@code logged} has that of each replica. */
  public List<Counter> counters(List<Coverage> logged) {
    List<Integer> named =
        logged.stream().flatMap(each -> each.followers().stream()).distinct().toList();
    if (topology == null && named.isEmpty()) {
      return List.of();
    }
    int oldest = 0;
    long ageNanos = topology == null ? -1 : clock.getAsLong() - currentNanos;
    for (int follower : named) {
      Long stored = storedNanos.get(follower);
      long ownNanos = stored == null ? Long.MAX_VALUE : clock.getAsLong() - stored;
      if (ownNanos > ageNanos) {
        oldest = follower;
        ageNanos = ownNanos;
      }
    }
    long beyond =
        ageNanos > PATIENCE_NANOS ? logged.stream().filter(Coverage::hasFarCards).count() : 0;
    return List.of(
        ageNanos == Long.MAX_VALUE
            ? new Counter("backup_unheard", 1)
            : new Counter("backup_age_seconds", TimeUnit.NANOSECONDS.toSeconds(ageNanos)),
        new Counter("backup_follower_id", oldest),
        new Counter("replicas_beyond_backup", overdue.size() + beyond));
  }

  private boolean expire(long imsi, Raise raise) {
    boolean expired = clock.getAsLong() - raise.sinceNanos >= PATIENCE_NANOS;
    if (expired && raise.seqs > FAR_SEQS) {
      overdue.merge(Objects.requireNonNull(topology).partitionOf(imsi), raise.index, Math::max);
    }
    return expired;
  }
}
