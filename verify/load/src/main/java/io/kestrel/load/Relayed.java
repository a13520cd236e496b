package io.kestrel.load;

import java.util.List;

/**
 * What a load's relays have done. There are no sites in it if the load has no relays.
 *
 * @param requests by site and relay, since the start
 * @param lateMillis since the last reading, the longest that a turn can have held a message, at the
 *     99th percentile of the turns
 */
public record Relayed(List<List<Long>> requests, double lateMillis) {
  static final Relayed NONE = new Relayed(List.of(), 0);
}
