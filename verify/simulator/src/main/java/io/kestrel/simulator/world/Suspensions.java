package io.kestrel.simulator.world;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * The replicas of one machine that may have heard that they are suspended, and so wait for links
 * after a start. That takes a fault of the run. What a replica announces only narrows the excuse.
 */
public final class Suspensions {
  private static final class Lapse {
    final long dueNanos;
    boolean hindered;
    boolean inTouch;
    boolean mayHaveHeard;

    Lapse(long dueNanos) {
      this.dueNanos = dueNanos;
    }

    void passTo(long nanos) {
      mayHaveHeard |= hindered && inTouch && nanos > dueNanos;
    }
  }

  /** By partition, for those that do not serve. */
  private final Map<Integer, Lapse> lapses = new HashMap<>();

  Suspensions() {}

  /** The replica serves, or the node no longer has it. */
  public void forget(int partition) {
    lapses.remove(partition);
  }

  /**
   * Notes an announcement.
   *
   * @param hindered the run is stopping the node, has cut one of its links, or had it away for long
   */
  public void onNotServing(
      int partition, long nowNanos, long suspendNanos, boolean inTouch, boolean hindered) {
    Lapse lapse = lapses.computeIfAbsent(partition, _ -> new Lapse(nowNanos + suspendNanos));
    lapse.hindered |= hindered;
    lapse.passTo(nowNanos);
    lapse.inTouch = inTouch;
  }

  /** Whether the next process may wait. A replica that has ended alone has waited already. */
  boolean onEnded(long nanos, IntPredicate endedAlone) {
    lapses.forEach((partition, lapse) -> {
      lapse.passTo(nanos);
      lapse.inTouch = false;
      lapse.mayHaveHeard &= !endedAlone.test(partition);
    });
    return lapses.values().stream().anyMatch(lapse -> lapse.mayHaveHeard);
  }
}
