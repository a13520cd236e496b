package io.kestrel.api;

import java.util.List;

/**
 * One agent's Diameter traffic since it started.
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
  public record Procedure(String command, long total, long failed, List<Long> buckets) {}

  public record Peer(String host, int connections, long total, long failed) {}
}
