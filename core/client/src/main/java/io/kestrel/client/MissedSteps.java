package io.kestrel.client;

import io.kestrel.protocol.SwapStep;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The SIMs that, in one site's copy, lack a step of a swap which the other SIM shows.
 *
 * @param doubtful those that {@link HalfSwaps} cannot mend, or that may have missed another swap
 *     too
 */
public record MissedSteps(Set<Long> sims, Set<Long> doubtful) {
  /** A SIM takes the service, loses its reservation, and begins the next swap. */
  private static final int VERSIONS_THAT_HIDE_A_SWAP = 3;

  public static MissedSteps of(List<SwapStep> steps, Map<Long, Integer> versionsInTheCopy) {
    Map<Long, Integer> mendedTo = new TreeMap<>();
    Set<Long> doubtful = new TreeSet<>();
    // These have made no swap since their last step, or their lineage would show it.
    Set<Long> accounted = new TreeSet<>();
    // These have taken a service that nobody remembers.
    Set<Long> unserved = new TreeSet<>();
    for (SwapStep step : steps.stream().sorted(SwapStep.ORDER).toList()) {
      long sim = step.otherImsi();
      int known = mendedTo.getOrDefault(sim, versionsInTheCopy.getOrDefault(sim, 0));
      if (step.wholeVersion() > known) {
        mendedTo.put(sim, step.wholeVersion());
        unserved.add(sim);
      }
      if (!step.isOfLineage()) {
        unserved.remove(sim);
      }
      boolean gives = step.givenUp() == null;
      if (!(gives && accounted.remove(sim))
          && step.otherVersion() - known >= VERSIONS_THAT_HIDE_A_SWAP) {
        doubtful.add(sim);
      }
      if (step.isOfLineage()) {
        accounted.add(sim);
      }
    }
    doubtful.addAll(unserved);
    return new MissedSteps(mendedTo.keySet(), doubtful);
  }
}
