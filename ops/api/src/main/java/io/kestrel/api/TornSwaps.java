package io.kestrel.api;

import java.util.List;

/**
 * What one site's copy lacks of the SIM swaps that it shows.
 *
 * @param sims the IMSIs that lack a step
 * @param doubtful those of them that a backup may be unable to mend
 * @param incomplete whether there may be others, whose swaps are no longer remembered
 */
public record TornSwaps(List<String> sims, List<String> doubtful, boolean incomplete) {
  public static final String PATH = "/v1/subscribers:torn";
}
