package io.kestrel.config;

import io.kestrel.codec.Endpoint;
import java.util.Locale;

/**
 * Who one process of the cluster is.
 *
 * @param hasAgent whether it is an agent, or a node that holds one
 */
public record Member(
    Endpoint.Role role, int site, String siteName, int id, String host, boolean hasAgent) {
  /** A process with one role. */
  public Member(Endpoint.Role role, int site, String siteName, int id, String host) {
    this(role, site, siteName, id, host, role == Endpoint.Role.AGENT);
  }

  /** What operators call it, as in {@code a-node1}. */
  public String name() {
    return siteName + "-" + roleName() + id;
  }

  /** Its certificate's CN, as in {@code node-0-1}. */
  public String commonName() {
    return endpoint(0).commonName();
  }

  /** The {@code hss} command that runs it. */
  public String roleName() {
    return role.name().toLowerCase(Locale.ROOT);
  }

  public boolean isNode() {
    return role == Endpoint.Role.NODE;
  }

  public Endpoint endpoint(int thread) {
    return new Endpoint(role, site, id, thread);
  }

  /** An agent inside a node has that node's id. */
  public Endpoint agentEndpoint(int thread) {
    return new Endpoint(Endpoint.Role.AGENT, site, id, thread);
  }
}
