package io.kestrel.node;

import io.kestrel.node.context.Context;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** What follows when a shard's disk turns out to lack something that it had synced. */
final class DiskDamage {
  private static final long ALARM_NANOS = 600_000_000_000L;

  private final Context context;
  private final List<Partition> hosted;
  private final Consumer<String> say;

  /** They lack what their site had stored, which only a successor would explain. */
  private final Set<Partition> suspects = new LinkedHashSet<>();

  private boolean found;
  private long foundNanos;

  DiskDamage(Context context, List<Partition> hosted, Consumer<String> say) {
    this.say = say;
    this.context = context;
    this.hosted = hosted;
  }

  void raiseAlarm() {
    found = true;
    foundNanos = context.nowNanos();
  }

  void suspect(Partition lacking) {
    suspects.add(lacking);
  }

  void tick() {
    suspects.removeIf(suspect -> suspect.hasStopped() || judge(suspect));
  }

  /** Returns false while the replica may yet give way to a successor. */
  private boolean judge(Partition suspect) {
    if (suspect.replica.generation() == 0) {
      return false;
    }
    if (!suspect.replica.displacesASuccessor()) {
      say.accept("this disk lacks changes that its site had stored, so it is an old copy");
      raiseAlarm();
    }
    // A successor does not show that the disk is sound. All share its log, though not all can tell.
    for (Partition partition : hosted) {
      if (partition.replica.isRecovering()) {
        partition.tenure.distrust();
      }
    }
    return true;
  }

  boolean wasFoundLately() {
    return found && context.nanosSince(foundNanos) < ALARM_NANOS;
  }
}
