package io.kestrel.client;

import io.kestrel.protocol.SwapStep;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The SIMs that, in one site's copy, lack a step of a swap which the other SIM shows.
 *
 * @param doubtful those that may have missed another swap too, which {@link HalfSwaps} cannot mend
 */
public record MissedSteps(Set<Long> sims, Set<Long> doubtful) {
  /** A SIM takes the service, loses its reservation, and begins the next swap. */
  private static final int VERSIONS_THAT_HIDE_A_SWAP = 3;

  public static MissedSteps of(List<SwapStep> steps, Map<Long, Integer> versionsInTheCopy) {
    Map<Long, Integer> mendedTo = new TreeMap<>();
    Set<Long> doubtful = new TreeSet<>();
    // These have made no swap since their last step, or their lineage would show it.
    Set<Long> accounted = new TreeSet<>();
    for (SwapStep step :
        steps.stream().sorted(Comparator.comparingInt(SwapStep::otherVersion)).toList()) {
      long sim = step.otherImsi();
      int known = mendedTo.getOrDefault(sim, versionsInTheCopy.getOrDefault(sim, 0));
      if (step.wholeVersion() > known) {
        mendedTo.put(sim, step.wholeVersion());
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
    return new MissedSteps(mendedTo.keySet(), doubtful);
  }
}
