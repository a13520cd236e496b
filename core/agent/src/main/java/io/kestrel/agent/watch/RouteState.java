package io.kestrel.agent.watch;

import java.util.List;

/** What one thread has done with a route. */
public record RouteState(String name, long requests, long undelivered, List<Target> targets) {
  /**
   * One of its peers.
   *
   * @param failed the requests that it refused as busy or undeliverable, or never answered
   * @param reductionPercent what its overload report asks for
   */
  public record Target(
      String host,
      int priority,
      int weight,
      long answered,
      long failed,
      int open,
      long waitNanos,
      int reductionPercent) {}
}
