package io.kestrel.agent.settings;

import io.kestrel.diameter.Application;
import io.kestrel.diameter.ApplicationIds;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.ImsiRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends on the requests that fit all of its conditions.
 *
 * @param application an id, or {@link #HSS}
 * @param realm the Destination-Realm, {@link #ANY_REALM}, or empty if only the ranges count
 * @param imsis a range of leading digits, as is {@code msisdns}
 * @param offerDoic whether we ask for overload reports on behalf of senders that do not (RFC 7683
 *     5.1.3). It is off by default, since a relay leaves a request as it is. Set it where the
 *     servers speak DOIC and their clients do not (journal/routing-agent.md).
 */
public record Route(
    int application,
    String realm,
    @Nullable ImsiRange imsis,
    @Nullable ImsiRange msisdns,
    List<Target> targets,
    boolean offerDoic,
    Partner partner) {
  /** Stands for S6a and S6c together. */
  public static final int HSS = 0;

  public static final String ANY_REALM = "*";
  public static final int MAX_TARGETS = 32;

  /** A peer. Those of the lowest priority that are up share the requests by their weights. */
  public record Target(String host, int priority, int weight) {
    public Target {
      Checks.requireName(host);
      Checks.require(priority >= 0 && priority <= 65535, "a priority is from 0 to 65535");
      Checks.require(weight >= 1 && weight <= 65535, "a weight is from 1 to 65535");
    }
  }

  /**
   * What belongs to the HSS of a realm, where names do not say it.
   *
   * @param plmns its networks; {@link #ANY} stands for every IMSI that has no known owner
   * @param numbers the first digits of its MSISDNs, or {@link #ANY}; with none, its countries'
   *     codes
   */
  public record Partner(List<String> plmns, List<String> numbers) {
    public static final String ANY = "*";
    public static final Partner UNSTATED = new Partner(List.of(), List.of());

    public Partner {
      plmns.stream().filter(plmn -> !plmn.equals(ANY)).forEach(Checks::requirePlmn);
      for (String prefix : numbers) {
        Checks.require(
            prefix.equals(ANY) || prefix.matches("[1-9][0-9]{0,14}"),
            "give numbers by their first digits, from the country code on, not '" + prefix + "'");
      }
    }
  }

  public Route(
      int application,
      String realm,
      @Nullable ImsiRange imsis,
      @Nullable ImsiRange msisdns,
      List<Target> targets,
      boolean offerDoic) {
    this(application, realm, imsis, msisdns, targets, offerDoic, Partner.UNSTATED);
  }

  public Route {
    Checks.require(
        partner.equals(Partner.UNSTATED) || (isOfHss(application) && imsis == null),
        "plmns and numbers are for the route to a partner's HSS");
    Checks.require(
        !realm.equals(ANY_REALM) || partner.plmns.stream().allMatch(Partner.ANY::equals),
        "a default route cannot say whose a network is, so give that partner a route of its own");
    if (isOfHss(application)) {
      Checks.require(
          realm.isEmpty() != (imsis == null), "give a route either a realm or an IMSI range");
      Checks.require(
          imsis == null || application == HSS,
          "S6a and S6c move together, so leave the application out of an IMSI route");
      Checks.require(!offerDoic, "offerDoic is for applications other than S6a and S6c");
      Checks.require(msisdns == null, "S6a and S6c are routed by IMSI, and not by number");
    } else {
      Checks.require(
          !realm.isEmpty() || imsis != null || msisdns != null,
          "give a route a range or a realm, which may be '*'");
    }
    if (!realm.isEmpty() && !realm.equals(ANY_REALM)) {
      Checks.requireName(realm);
    }
    Checks.require(!targets.isEmpty(), "give a route at least one peer");
    Checks.require(targets.size() <= MAX_TARGETS, "give a route at most " + MAX_TARGETS + " peers");
    Checks.require(
        targets.stream().map(target -> Hashes.hostKey(target.host)).distinct().count()
            == targets.size(),
        "name each peer once in a route");
  }

  /** A route of S6a and S6c, with its peers by preference. What is not used is empty. */
  public static Route toHss(String realm, String firstImsi, String lastImsi, List<String> via) {
    List<Target> targets =
        via.stream().map(host -> new Target(host, via.indexOf(host) + 1, 1)).toList();
    return new Route(HSS, realm, range("IMSI", firstImsi, lastImsi), null, targets, false);
  }

  /** Null if both ends are empty. */
  public static @Nullable ImsiRange range(String kind, String first, String last) {
    if (first.isEmpty() && last.isEmpty()) {
      return null;
    }
    Checks.require(
        first.matches("[0-9]{1,15}")
            && last.matches("[0-9]{" + first.length() + "}")
            && first.compareTo(last) <= 0,
        "an " + kind + " range is two prefixes of one length, the lower one first");
    return ImsiRange.of(first, last);
  }

  /** Whether its requests go to another HSS, under the rules of migration and of the border. */
  public static boolean isOfHss(int application) {
    return application == HSS
        || application == Application.S6A.id()
        || application == Application.S6C.id();
  }

  public List<Integer> applications() {
    return application == HSS
        ? List.of(Application.S6A.id(), Application.S6C.id())
        : List.of(application);
  }

  public List<String> via() {
    return targets.stream().map(Target::host).toList();
  }

  public boolean isByImsi() {
    return imsis != null;
  }

  /** Whether it takes whatever no other route does. */
  public boolean isDefault() {
    return realm.equals(ANY_REALM) && imsis == null && msisdns == null;
  }

  public boolean namesRealm() {
    return !realm.isEmpty() && !realm.equals(ANY_REALM);
  }

  public boolean leadsTo(String host) {
    return targets.stream().anyMatch(target -> target.host.equalsIgnoreCase(host));
  }

  public boolean carries(int applicationId) {
    return application == applicationId || (application == HSS && isOfHss(applicationId));
  }

  /** A number is {@link Digits#NONE} if the request has none. */
  public boolean matches(String destinationRealm, long imsi, long msisdn) {
    return (imsis == null || imsis.has(imsi))
        && (msisdns == null || msisdns.has(msisdn))
        && (realm.isEmpty()
            || realm.equals(ANY_REALM)
            || realm.equals(destinationRealm)
            || realm.equalsIgnoreCase(destinationRealm));
  }

  public static boolean isName(String realm) {
    return Checks.NAME.matcher(realm).matches();
  }

  /** What a default route is to one realm, which must be a {@linkplain #isName name}. */
  public Route forRealm(String name) {
    return isDefault()
        ? new Route(application, name, null, null, targets, offerDoic, partner)
        : this;
  }

  /** Of a route by IMSI. */
  public ImsiRange range() {
    return Objects.requireNonNull(imsis);
  }

  /** Its conditions, by which status and metrics name it. */
  public String name() {
    return (application == HSS ? "hss" : ApplicationIds.name(application))
        + (realm.isEmpty() ? "" : " " + realm)
        + describe("imsi", imsis)
        + describe("msisdn", msisdns);
  }

  private static String describe(String kind, @Nullable ImsiRange range) {
    return range == null
        ? ""
        : " %s %s-%s".formatted(kind, Digits.unpack(range.first()), Digits.unpack(range.last()));
  }
}
