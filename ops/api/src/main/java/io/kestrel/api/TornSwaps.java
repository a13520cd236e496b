package io.kestrel.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one site's copy lacks of the SIM swaps that it shows.
 *
 * @param sims the IMSIs that lack a step
 * @param doubtful those of them that a backup may be unable to mend
 * @param incomplete whether there may be others, whose swaps are no longer remembered
 * @param mended those of them that the copy has, as they would be with their steps
 */
public record TornSwaps(
    List<String> sims,
    List<String> doubtful,
    boolean incomplete,
    @Nullable List<SubscriberView> mended) {
  public static final String PATH = "/v1/subscribers:torn";
}
