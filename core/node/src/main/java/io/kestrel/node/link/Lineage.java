package io.kestrel.node.link;

import io.kestrel.codec.Endpoint;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds out that this machine was put back to an image of its memory. Its disk and witness then
 * agree, but another shard remembers having heard it at a later age.
 *
 * <p>A run's age is the count of heartbeats that it has had from that shard. A copy's old links are
 * dead, so its count stands still until a new one opens, and that begins with the comparison.
 */
public final class Lineage {
  private static final ToShard.Age UNKNOWN = new ToShard.Age(0, 0, 0, 0);

  /** What passes between this run and one other shard, over all their links. */
  static final class Acquaintance {
    long heartbeats;
    ToShard.Age age = UNKNOWN;
  }

  private final long run;
  private final Map<Endpoint, Acquaintance> acquaintances = new HashMap<>();
  private long startDisk;
  private long startBatch;
  private long disk;
  private long batch;

  Lineage(long run) {
    this.run = run;
  }

  /** The witness has vouched for a disk with this id, whose log ended at this batch. */
  public void onVouchedStart(long diskId, long lastBatch) {
    startDisk = diskId;
    startBatch = lastBatch;
  }

  public void setFlushed(long diskId, long lastBatch) {
    disk = diskId;
    batch = lastBatch;
  }

  Acquaintance with(Endpoint shard) {
    return acquaintances.computeIfAbsent(shard, _ -> new Acquaintance());
  }

  ToShard.Age ageFor(Acquaintance other) {
    return new ToShard.Age(run, other.heartbeats, disk, batch);
  }

  /** Another run on the same disk has ended before this one began, unless one of us is a copy. */
  boolean isBehind(Acquaintance other, ToShard.Age remembered) {
    return remembered.run() == run
        ? remembered.heartbeats() > other.heartbeats
        : startDisk != 0 && remembered.disk() == startDisk && remembered.batch() > startBatch;
  }
}
