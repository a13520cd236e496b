package io.kestrel.api;

import java.util.List;

/**
 * The cancels and bars of some IMSIs that their MMEs have yet to accept.
 *
 * @param owed those that are being sent
 * @param held those of IMSIs that are routed away, which a Reset of their range drops
 * @param unlisted how many more there are, of either kind
 */
public record CancelList(List<OwedCancels> owed, List<OwedCancels> held, long unlisted) {
  public static final String PATH = "/v1/cancels";
}
