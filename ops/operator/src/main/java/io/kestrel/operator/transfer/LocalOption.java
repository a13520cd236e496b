package io.kestrel.operator.transfer;

import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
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

  ApiException withRemedy(ApiException e, ClusterStatus status) {
    return local || e.status() != ApiException.UNAVAILABLE || !status.owners().contains(-1)
        ? e
        : new ApiException(
            e.status(),
            e.reason() + ". If the other sites are lost, --local takes this one's copy");
  }
}
