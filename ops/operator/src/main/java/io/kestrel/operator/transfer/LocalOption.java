package io.kestrel.operator.transfer;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.TornSwaps;
import io.kestrel.codec.Level;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Option;

/** Whether a backup or an export reads one site's copy, which no other site confirms. */
final class LocalOption {
  @Option(
      names = "--local",
      description =
          "Take the copy at the agent's site, even if the others are lost. It may lack the latest changes.")
  boolean local;

  static String mayLack(ClusterStatus status, String when) {
    return "This is site %s's own copy. It lacks any change that the other sites stored %s: new subscribers, bars, deletions and SIM swaps too."
        .formatted(status.seenFrom(), when);
  }

  /** What the copy lacks of SIM swaps. Ask first, since a node may catch up as it is read. */
  TornSwaps tornSwaps(AdminClient api, ClusterStatus status) {
    // It reads each SIM that was ever swapped, so it has no time limit.
    return local && Objects.requireNonNullElse(status.level(), 0) >= Level.V8.number()
        ? api.await("GET", TornSwaps.PATH, TornSwaps.class)
        : new TornSwaps(List.of(), List.of(), false, List.of());
  }

  /** What a file lacks even though its rows were mended. */
  static List<String> warningsOf(TornSwaps torn) {
    List<String> warnings = new ArrayList<>();
    for (String imsi : torn.doubtful()) {
      warnings.add(
          imsi
              + " may lack an earlier SIM swap, which a node of this site missed. After a restore or an import, check its number and plan, and the SIMs that it replaced.");
    }
    if (torn.incomplete()) {
      warnings.add(
          "A node of this site may have been behind, and older SIM swaps are no longer remembered. Check both SIMs of any swap that it may have missed.");
    }
    return warnings;
  }

  ApiException withRemedy(ApiException e, ClusterStatus status) {
    return local || e.status() != ApiException.UNAVAILABLE || !status.owners().contains(-1)
        ? e
        : new ApiException(
            e.status(),
            e.reason() + ". If the other sites are lost, --local takes this one's copy");
  }
}
