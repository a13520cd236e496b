package io.kestrel.config;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.agent.settings.AddressRange;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.agent.settings.DialledPeer.Transport;
import io.kestrel.agent.settings.Limits;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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
    @Default("{}") LimitsEntry limits) {

  public DiameterConfig {
    InvalidSetting.require(!peers.isEmpty(), "peers", "list at least one peer, as {host, roles}");
  }

  /** One rule, which admits the matching hosts in the given roles. */
  public static DiameterConfig admitting(String host, Role... roles) {
    var peer =
        new PeerEntry(
            host,
            List.of(roles),
            List.of(),
            PeerRule.DEFAULT_BUSY_CODE,
            PeerRule.DEFAULT_FATE_UNKNOWN_CODE,
            false,
            false,
            0,
            List.of(),
            false,
            false);
    var limits = new LimitsEntry(null, null, null, null, null, null);
    return new DiameterConfig(List.of(peer), List.of(), List.of(), List.of(), List.of(), limits);
  }

  /** See {@link PeerRule}. */
  public record PeerEntry(
      String host,
      List<Role> roles,
      @OneOrMore @Default("[]") List<String> addresses,
      @Default("" + PeerRule.DEFAULT_BUSY_CODE) int busyCode,
      @Default("" + PeerRule.DEFAULT_FATE_UNKNOWN_CODE) int fateUnknownCode,
      @Default("false") boolean requireTls,
      @Default("false") boolean strictWatchdog,
      @Default("0") int maxRequestsPerSecond,
      @Default("[]") List<String> plmns,
      @Default("false") boolean disconnectWhenCutOff,
      @Default("false") boolean oneIdCounter)
      implements Entry<PeerRule> {
    private static final String ANY_ADDRESS = "any";

    @Override
    public PeerRule toSetting() {
      return new PeerRule(
          host,
          Set.copyOf(roles),
          busyCode,
          fateUnknownCode,
          requireTls,
          strictWatchdog,
          maxRequestsPerSecond,
          plmns,
          disconnectWhenCutOff,
          oneIdCounter,
          InvalidSetting.at("addresses", this::ranges));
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
      @Default("false") boolean sctp)
      implements Entry<DialledPeer> {
    public DialEntry {
      Address.requireOneEndpoint("address", address);
      InvalidSetting.require(!tls || !sctp, "sctp", "there is no DTLS; choose tls or sctp");
    }

    @Override
    public DialledPeer toSetting() {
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
      @Default("''") String realm,
      @Default("''") String firstImsi,
      @Default("''") String lastImsi,
      List<String> via)
      implements Entry<Route> {
    @Override
    public Route toSetting() {
      return new Route(realm, firstImsi, lastImsi, via);
    }
  }

  /** See {@link Limits}. */
  public record LimitsEntry(
      @Nullable Integer maxConnections,
      @Nullable Integer maxInFlight,
      @Nullable Integer queueDelayMillis,
      @Nullable Integer defaultPriority,
      @Nullable Integer watchdogSeconds,
      @Nullable Integer probeMillis)
      implements Entry<Limits> {
    @Override
    public Limits toSetting() {
      return new Limits(
          requireNonNullElse(maxConnections, Limits.DEFAULT.maxConnections()),
          requireNonNullElse(maxInFlight, Limits.DEFAULT.maxInFlight()),
          requireNonNullElse(queueDelayMillis, Limits.DEFAULT.queueDelayMillis()),
          requireNonNullElse(defaultPriority, Limits.DEFAULT.defaultPriority()),
          requireNonNullElse(watchdogSeconds, Limits.DEFAULT.watchdogSeconds()),
          requireNonNullElse(probeMillis, Limits.DEFAULT.probeMillis()));
    }
  }

  interface Entry<T> {
    T toSetting();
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
                convert("peers", peers),
                convert("dial", dial),
                convert("routes", routes),
                InvalidSetting.at("limits", limits::toSetting),
                false));
  }

  private static <T> List<T> convert(String name, List<? extends Entry<T>> entries) {
    return IntStream.range(0, entries.size())
        .mapToObj(i -> InvalidSetting.<T>at(name + "/" + i, entries.get(i)::toSetting))
        .toList();
  }
}
