package io.kestrel.agent.routing;

/** The connections that any thread of any agent in reach has. */
public interface Reach {
  /** Whether this target of a route is connected, and takes the application. */
  boolean hasPeer(long hostKey, int application);

  /** Whether it is a peer that takes requests for other hosts. */
  boolean hasRelay(long hostKey);

  /**
   * At least how many lead to a host.
   *
   * @param routeRelays how many its route offers; these may be the very ones that have carried it
   */
  int waysTo(long hostKey, int routeRelays);
}
