package io.kestrel.agent.settings;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsiRange;
import java.util.List;

/**
 * Sends requests to another HSS, by Destination-Realm or by IMSI. What is not used is empty.
 *
 * @param firstImsi with lastImsi, an inclusive range of leading digits, both of one length
 * @param via the peers to use, by preference
 */
public record Route(String realm, String firstImsi, String lastImsi, List<String> via) {
  public Route {
    Checks.require(
        realm.isEmpty() != (firstImsi + lastImsi).isEmpty(),
        "give a route either a realm or an IMSI range");
    if (realm.isEmpty()) {
      Checks.require(
          firstImsi.matches("[0-9]{1,15}")
              && lastImsi.matches("[0-9]{" + firstImsi.length() + "}")
              && firstImsi.compareTo(lastImsi) <= 0,
          "an IMSI range is two prefixes of one length, the lower one first");
    } else {
      Checks.requireName(realm);
    }
    Checks.require(!via.isEmpty(), "give a route at least one peer");
  }

  public boolean isByImsi() {
    return realm.isEmpty();
  }

  public boolean leadsTo(String host) {
    return via.stream().anyMatch(host::equalsIgnoreCase);
  }

  /** The IMSI is {@link Digits#NONE} if the request has none. */
  public boolean matches(String destinationRealm, long imsi) {
    if (!realm.isEmpty()) {
      return realm.equals(destinationRealm) || realm.equalsIgnoreCase(destinationRealm);
    }
    return range().has(imsi);
  }

  /** Of a route by IMSI. */
  public ImsiRange range() {
    return ImsiRange.of(firstImsi, lastImsi);
  }
}
