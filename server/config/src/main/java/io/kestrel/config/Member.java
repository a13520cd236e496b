package io.kestrel.config;

import io.kestrel.codec.Endpoint;
import java.util.Locale;

/** Who one process of the cluster is. */
public record Member(Endpoint.Role role, int site, String siteName, int id, String host) {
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
}
