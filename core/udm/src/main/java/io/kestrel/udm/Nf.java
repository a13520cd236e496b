package io.kestrel.udm;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The network function at the other end of one connection. */
public final class Nf {
  private final String name;
  private final @Nullable List<String> certifiedNames;
  private @Nullable UdmSettings judgedBy;
  private Set<NfRole> roles = Set.of();

  private Nf(String name, @Nullable List<String> certifiedNames) {
    this.name = name;
    this.certifiedNames = certifiedNames;
  }

  /** One that has shown a certificate with these DNS names. */
  public static Nf certified(List<String> names, String address) {
    return new Nf(names.isEmpty() ? address : names.getFirst(), names);
  }

  /** One on this machine, without TLS, which has every role. */
  public static Nf onLoopback(String address) {
    return new Nf(address, null);
  }

  public String name() {
    return name;
  }

  /** As of its last request. */
  boolean has(NfRole role) {
    return roles.contains(role);
  }

  @SuppressWarnings("ReferenceEquality") // New settings are a new object.
  boolean mayAsk(ServiceOperation operation, UdmSettings settings) {
    if (settings != judgedBy) {
      judgedBy = settings;
      roles =
          certifiedNames == null ? EnumSet.allOf(NfRole.class) : settings.rolesOf(certifiedNames);
    }
    return !Collections.disjoint(roles, operation.callers);
  }
}
