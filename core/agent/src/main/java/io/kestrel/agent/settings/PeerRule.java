package io.kestrel.agent.settings;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An entry of the allow list.
 *
 * @param host an Origin-Host, or a pattern whose first label ends in "*", as in "aaa*.example";
 *     case does not count
 * @param busyCode the result when nothing has happened and a retry is safe
 * @param fateUnknownCode the result when the change may have taken effect
 * @param requireTls whether plain connections are refused
 * @param strictWatchdog whether DWRs must be 6 s apart (RFC 3539 3.4.1)
 * @param maxRequestsPerSecond for each host on each connection; 0 sets no limit
 * @param plmns the networks, as MCC and MNC digits or {@link #ANY_PLMN}, for which it may speak;
 *     with none, its names decide
 * @param disconnectWhenCutOff whether a site that can register nobody sends the peer away, so that
 *     it attaches its phones elsewhere. It is off by default, since a peer with no other way would
 *     lose authentication too. Set it for one that reaches several sites (journal/lone-site.md).
 * @param oneIdCounter whether it draws all its End-to-End ids from one counter. They then date a
 *     retransmitted ULR, which spares nearly all 3002s at a failover. It is off by default, since a
 *     host with two counters could so take a phone back (journal/narrow-refusals.md).
 * @param addresses where the other end of its connections must be; none sets no limit
 * @param applications the ids of those that we relay from it and to it
 * @param screening null unless the peer is external, which means another operator's or on the way
 *     to one
 */
public record PeerRule(
    String host,
    Set<Role> roles,
    int busyCode,
    int fateUnknownCode,
    boolean requireTls,
    boolean strictWatchdog,
    int maxRequestsPerSecond,
    List<String> plmns,
    boolean disconnectWhenCutOff,
    boolean oneIdCounter,
    List<AddressRange> addresses,
    List<Integer> applications,
    @Nullable Screening screening) {
  public static final String ANY_PLMN = "*";

  /** In place of a code: the usual one for such a peer. */
  public static final int NO_CODE = 0;

  public PeerRule {
    requireHost(host);
    Checks.require(
        !roles.isEmpty() || !applications.isEmpty(),
        "give the peer " + host + " at least one role, or applications");
    Checks.require(
        applications.stream().noneMatch(Route::isOfHss),
        "S6a and S6c go by roles, so give " + host + " the role mme, sms-centre or hss instead");
    for (int code : new int[] {busyCode, fateUnknownCode}) {
      Checks.require(
          code == NO_CODE || code == 3002 || code == 3004 || code == 5012,
          "use 3002, 3004 or 5012 as a refusal's code, not " + code);
    }
    Checks.require(maxRequestsPerSecond >= 0, "a rate limit cannot be negative");
    plmns.stream().filter(plmn -> !plmn.equals(ANY_PLMN)).forEach(Checks::requirePlmn);
  }

  public static PeerRule of(String host, Role... roles) {
    return new PeerRule(
        host,
        Set.of(roles),
        NO_CODE,
        NO_CODE,
        false,
        false,
        0,
        List.of(),
        false,
        false,
        List.of(),
        List.of(),
        null);
  }

  /** This entry, with other networks and another rate. */
  public PeerRule limitedTo(List<String> networks, int perSecond) {
    return networks.equals(plmns) && perSecond == maxRequestsPerSecond
        ? this
        : new PeerRule(
            host,
            roles,
            busyCode,
            fateUnknownCode,
            requireTls,
            strictWatchdog,
            perSecond,
            networks,
            disconnectWhenCutOff,
            oneIdCounter,
            addresses,
            applications,
            screening);
  }

  /** All of a connection's addresses must be listed, since an SCTP peer can claim further ones. */
  public boolean allows(List<byte[]> remoteAddresses) {
    return addresses.isEmpty()
        || (!remoteAddresses.isEmpty()
            && remoteAddresses.stream()
                .allMatch(remote -> addresses.stream().anyMatch(range -> range.contains(remote))));
  }

  public boolean has(Role role) {
    return roles.contains(role);
  }

  public boolean has(int application) {
    for (int i = 0; i < applications.size(); i++) {
      if (applications.get(i) == application) {
        return true;
      }
    }
    return false;
  }

  public boolean isWildcard() {
    return host.indexOf('*') >= 0;
  }

  /** Refuses what is neither a name nor a pattern. */
  public static void requireHost(String host) {
    Checks.requireName(host.replaceFirst("^([^.*]*)\\*\\.", "$1any."));
  }

  public boolean matches(String name) {
    return matches(host, name);
  }

  /** A "*" that ends a label stays within it. One that is the whole label covers a whole domain. */
  public static boolean matches(String host, String name) {
    int star = host.indexOf('*');
    int suffix = host.length() - star - 1;
    return star < 0
        ? host.equalsIgnoreCase(name)
        : name.length() >= star + suffix
            && (star == 0 || name.indexOf('.') == name.length() - suffix)
            && name.regionMatches(true, 0, host, 0, star)
            && name.regionMatches(true, name.length() - suffix, host, star + 1, suffix);
  }
}
