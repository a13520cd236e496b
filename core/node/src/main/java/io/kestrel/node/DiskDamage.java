package io.kestrel.node;

import io.kestrel.node.context.Context;
import java.util.List;

/** What follows when a shard's disk turns out to lack something that it had synced. */
final class DiskDamage {
  private static final long ALARM_NANOS = 600_000_000_000L;

  private final Context context;
  private final List<Partition> hosted;
  private boolean found;
  private long foundNanos;

  DiskDamage(Context context, List<Partition> hosted) {
    this.context = context;
    this.hosted = hosted;
  }

  void raiseAlarm() {
    found = true;
    foundNanos = context.nowNanos();
  }

  /** One replica has shown the disk to be old. All share its log, though not all can tell. */
  void onOldDisk() {
    raiseAlarm();
    for (Partition partition : hosted) {
      if (partition.replica.isRecovering() && partition.move.releasedGeneration == 0) {
        partition.lane.setDamaged(true);
      }
    }
  }

  boolean wasFoundLately() {
    return found && context.nanosSince(foundNanos) < ALARM_NANOS;
  }
}
