package io.kestrel.agent.border;

import io.kestrel.agent.messages.Plmn;

/** Compares the names of hosts and realms, without case. */
final class Domains {
  private Domains() {}

  /** Whether the host's name lies under the realm's. */
  static boolean has(String realm, String host) {
    int length = Plmn.lengthOf(realm);
    int dot = Plmn.lengthOf(host) - length - 1;
    return dot > 0
        && host.charAt(dot) == '.'
        && host.regionMatches(true, dot + 1, realm, 0, length);
  }
}
