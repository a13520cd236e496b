package io.kestrel.api;

import java.util.List;

/** A route, with the counts of the requests that came to one agent since it started. */
public record RouteStatus(String name, long requests, long undelivered, List<Target> targets) {
  /**
   * One of its peers.
   *
   * @param sites where it is connected; none if it is down
   * @param failed the requests that it refused as busy or undeliverable, or never answered
   * @param reductionPercent what its overload report asks for
   */
  public record Target(
      String host,
      int priority,
      int weight,
      List<String> sites,
      long answered,
      long failed,
      long open,
      double waitMillis,
      long reductionPercent) {}
}
