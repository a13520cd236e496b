package io.kestrel.config;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonValue;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AddressRange;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.agent.settings.DialledPeer.Transport;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.settings.Screening;
import io.kestrel.diameter.ApplicationIds;
import io.kestrel.diameter.Result;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster file's Diameter section. Each entry is checked by making the agent's own record of
 * it, which also says what its settings mean.
 */
public record DiameterConfig(
    List<PeerEntry> peers,
    @Default("[]") List<DialEntry> dial,
    @Default("[]") List<RouteEntry> routes,
    @Default("[]") List<String> otherRealms,
    @Default("[]") List<String> homePlmns,
    @Default("{}") LimitsEntry limits,
    @Nullable Screening screening) {

  public DiameterConfig {
    InvalidSetting.require(!peers.isEmpty(), "peers", "list at least one peer, as {host, roles}");
  }

  /** One rule, which admits the matching hosts in the given roles. */
  public static DiameterConfig admitting(String host, Role... roles) {
    return of(List.of(entry(host, List.of(), roles)));
  }

  /** The same, and first MMEs that may name any network. */
  public static DiameterConfig admitting(String mmesAnywhere, String host, Role... roles) {
    return of(
        List.of(
            entry(mmesAnywhere, List.of(PeerRule.ANY_PLMN), Role.MME),
            entry(host, List.of(), roles)));
  }

  /**
   * Also serves the realm of an IMS, and admits its hosts as CSCFs, application servers and
   * IP-SM-GWs.
   */
  public DiameterConfig withIms(String realm) {
    return new DiameterConfig(
        Stream.concat(
                peers.stream(),
                Stream.of(
                    entry(
                        "*." + realm,
                        List.of(),
                        Role.CSCF,
                        Role.APPLICATION_SERVER,
                        Role.IP_SM_GW,
                        Role.SMS_CENTRE)))
            .toList(),
        dial,
        routes,
        Stream.concat(otherRealms.stream(), Stream.of(realm)).toList(),
        homePlmns,
        limits,
        screening);
  }

  /** The same with one more entry, which counts before all others. */
  public DiameterConfig withFirst(String host, Role... roles) {
    return new DiameterConfig(
        Stream.concat(Stream.of(entry(host, List.of(), roles)), peers.stream()).toList(),
        dial,
        routes,
        otherRealms,
        homePlmns,
        limits,
        screening);
  }

  /** Describes each entry of the allow list that never counts, since the first match does. */
  public List<String> hiddenPeers() {
    List<PeerRule> rules = peers.stream().map(peer -> peer.toSetting(Screening.ENFORCE)).toList();
    List<String> hidden = new ArrayList<>();
    for (int i = 0; i < rules.size(); i++) {
      String host = rules.get(i).host();
      rules.subList(0, i).stream()
          .filter(earlier -> earlier.matches(host))
          .findFirst()
          .ifPresent(earlier ->
              hidden.add(
                  "the peer entry '%s' has no effect, since '%s' matches first. Reorder or merge them."
                      .formatted(host, earlier.host())));
    }
    return hidden;
  }

  private static PeerEntry entry(String host, List<String> plmns, Role... roles) {
    return new PeerEntry(
        host,
        List.of(roles),
        List.of(),
        null,
        null,
        false,
        false,
        0,
        plmns,
        false,
        false,
        List.of(),
        null,
        null);
  }

  private static DiameterConfig of(List<PeerEntry> peers) {
    var limits = new LimitsEntry(null, null, null, null, null, null);
    return new DiameterConfig(peers, List.of(), List.of(), List.of(), List.of(), limits, null);
  }

  /** See {@link PeerRule}. */
  public record PeerEntry(
      String host,
      @Default("[]") List<Role> roles,
      @OneOrMore @Default("[]") List<String> addresses,
      @Nullable Integer busyCode,
      @Nullable Integer fateUnknownCode,
      @Default("false") boolean requireTls,
      @Default("false") boolean strictWatchdog,
      @Default("0") int maxRequestsPerSecond,
      @Default("[]") List<String> plmns,
      @Default("false") boolean disconnectWhenCutOff,
      @Default("false") boolean oneIdCounter,
      @OneOrMore @Default("[]") List<String> applications,
      @Nullable Boolean external,
      @Nullable Screening screening) {
    private static final String ANY_ADDRESS = "any";

    PeerRule toSetting(Screening usual) {
      boolean screened = Boolean.TRUE.equals(external);
      InvalidSetting.require(
          screened || screening == null,
          "screening",
          "only an external peer is screened; add 'external: true'");
      return new PeerRule(
          host,
          Set.copyOf(roles),
          code(busyCode),
          code(fateUnknownCode),
          requireTls,
          strictWatchdog,
          maxRequestsPerSecond,
          plmns,
          disconnectWhenCutOff,
          oneIdCounter,
          InvalidSetting.at("addresses", this::ranges),
          InvalidSetting.at(
              "applications",
              () -> applications.stream().map(ApplicationIds::parse).distinct().toList()),
          screened ? requireNonNullElse(screening, usual) : null);
    }

    /** Whether it would be trusted to carry any MME, only because its entry is silent. */
    boolean isRelayOfUnknownNetwork() {
      return roles.contains(Role.RELAY)
          && roles.contains(Role.MME)
          && plmns.isEmpty()
          && !Boolean.TRUE.equals(external)
          && Plmn.networkIn(host) == Plmn.NO_NETWORK;
    }

    /** Kamailio turns 3002 and 3004 into a 403, after which a phone does not try again. */
    private int code(@Nullable Integer given) {
      boolean onlyCscf =
          roles.contains(Role.CSCF)
              && !roles.contains(Role.MME)
              && (!roles.contains(Role.SMS_CENTRE) || roles.contains(Role.IP_SM_GW));
      return requireNonNullElse(
          given, onlyCscf ? Result.UNABLE_TO_COMPLY.code() : PeerRule.NO_CODE);
    }

    private List<AddressRange> ranges() {
      return addresses.equals(List.of(ANY_ADDRESS))
          ? List.of()
          : addresses.stream().map(AddressRange::parse).toList();
    }
  }

  /** See {@link DialledPeer}. */
  public record DialEntry(
      String host,
      @OneOrMore List<Address> address,
      @Default("false") boolean tls,
      @Default("false") boolean sctp) {
    public DialEntry {
      Address.requireOneEndpoint("address", address);
      InvalidSetting.require(!tls || !sctp, "sctp", "there is no DTLS; choose tls or sctp");
    }

    DialledPeer toSetting() {
      Transport secure = tls ? Transport.TLS : Transport.TCP;
      return new DialledPeer(
          host,
          address.stream().map(Address::host).toList(),
          address.getFirst().port(),
          sctp ? Transport.SCTP : secure);
    }
  }

  /** See {@link Route}. */
  public record RouteEntry(
      @Default("''") String application,
      @Default("''") String realm,
      @Default("''") String firstImsi,
      @Default("''") String lastImsi,
      @Default("''") String firstMsisdn,
      @Default("''") String lastMsisdn,
      List<TargetEntry> via,
      @Nullable Boolean offerDoic,
      @Nullable List<String> plmns,
      @Nullable List<String> numbers) {
    Route toSetting() {
      return new Route(
          application.isEmpty()
              ? Route.HSS
              : InvalidSetting.at("application", () -> ApplicationIds.parse(application)),
          realm,
          Route.range("IMSI", firstImsi, lastImsi),
          Route.range("MSISDN", firstMsisdn, lastMsisdn),
          convert("via", via, target -> target.toSetting(via.indexOf(target))),
          Boolean.TRUE.equals(offerDoic),
          new Route.Partner(
              requireNonNullElse(plmns, List.of()), requireNonNullElse(numbers, List.of())));
    }
  }

  /** See {@link Route.Target}. A plain name has no priority but its place in the list. */
  @ShortForm("host")
  public record TargetEntry(
      String host, @Default("1") @Nullable Integer priority, @Default("1") int weight) {
    public static TargetEntry named(String host) {
      return new TargetEntry(host, null, 1);
    }

    @JsonValue
    Object written() {
      return priority == null
          ? host
          : new TreeMap<>(Map.of("host", host, "priority", priority, "weight", weight));
    }

    private Route.Target toSetting(int position) {
      return new Route.Target(host, requireNonNullElse(priority, position + 1), weight);
    }
  }

  /** See {@link Limits}. */
  public record LimitsEntry(
      @Nullable Integer maxConnections,
      @Nullable Integer maxInFlight,
      @Nullable Integer queueDelayMillis,
      @Nullable Integer defaultPriority,
      @Nullable Integer watchdogSeconds,
      @Nullable Integer probeMillis) {
    Limits toSetting() {
      return new Limits(
          requireNonNullElse(maxConnections, Limits.DEFAULT.maxConnections()),
          requireNonNullElse(maxInFlight, Limits.DEFAULT.maxInFlight()),
          requireNonNullElse(queueDelayMillis, Limits.DEFAULT.queueDelayMillis()),
          requireNonNullElse(defaultPriority, Limits.DEFAULT.defaultPriority()),
          requireNonNullElse(watchdogSeconds, Limits.DEFAULT.watchdogSeconds()),
          requireNonNullElse(probeMillis, Limits.DEFAULT.probeMillis()));
    }
  }

  AgentSettings settings(String hssHost, String peerHost, String realm) {
    return InvalidSetting.at(
        "diameter",
        () ->
            new AgentSettings(
                hssHost,
                peerHost,
                realm,
                otherRealms,
                homePlmns,
                convert(
                    "peers",
                    peers,
                    peer -> peer.toSetting(requireNonNullElse(screening, Screening.ENFORCE))),
                convert("dial", dial, DialEntry::toSetting),
                routes(true),
                routes(false),
                InvalidSetting.at("limits", limits::toSetting),
                false));
  }

  /** A default route comes last, wherever it is written. */
  private List<Route> routes(boolean toHss) {
    return convert("routes", routes, RouteEntry::toSetting).stream()
        .filter(route -> Route.isOfHss(route.application()) == toHss)
        .sorted(Comparator.comparing(Route::isDefault))
        .toList();
  }

  private static <E, T> List<T> convert(String name, List<E> entries, Function<E, T> toSetting) {
    return IntStream.range(0, entries.size())
        .mapToObj(i -> InvalidSetting.<T>at(name + "/" + i, () -> toSetting.apply(entries.get(i))))
        .toList();
  }
}
