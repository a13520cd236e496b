package io.kestrel.api;

import java.util.List;

/**
 * One agent's Diameter and 5G traffic since it started. A request is declined if its answer is a
 * fact about the subscriber, such as absent or unknown. It has failed if it has any other error.
 *
 * @param boundsMillis the upper bounds of all buckets but the last
 */
public record Traffic(
    boolean overloaded,
    int inFlight,
    List<Double> boundsMillis,
    List<Procedure> commands,
    List<Peer> peers) {
  /** Each bucket counts the waits that fell into it alone. */
  public record Procedure(
      String command, long total, long declined, long failed, List<Long> buckets) {}

  public record Peer(String host, int connections, long total, long declined, long failed) {}
}
