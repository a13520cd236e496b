package io.kestrel.api;

import java.util.List;

/**
 * The Diameter peers of all agents in one agent's reach, and those that have left in the last day.
 */
public record PeerList(List<Peer> peers) {
  public enum State {
    GONE,
    /** It is connected, but leaves our requests unanswered. */
    SILENT,
    UP
  }

  /**
   * One peer.
   *
   * @param uses the roles and applications of its entry
   * @param sites that of each of its connections
   * @param since when this agent saw it come or leave, in RFC 3339 form
   */
  public record Peer(
      String host,
      String realm,
      List<String> uses,
      State state,
      List<String> sites,
      String since) {}
}
