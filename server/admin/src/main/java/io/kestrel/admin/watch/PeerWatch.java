package io.kestrel.admin.watch;

import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.agent.watch.PeerSightings;
import io.kestrel.agent.watch.RouteState;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.PeerList;
import io.kestrel.api.RouteStatus;
import io.kestrel.codec.Endpoint;
import io.kestrel.diameter.ApplicationIds;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this process's Diameter threads know of peers and routes, added up. */
public final class PeerWatch {
  /** Time for a peer to reconnect, or to move to another agent. */
  private static final long RETURN_MILLIS = 3000;

  private static final int MAX_NAMED = 5;

  private final List<AgentMetrics> threads;
  private final List<String> siteNames;
  private final LongSupplier wallMillis;

  public PeerWatch(List<AgentMetrics> threads, List<String> siteNames, LongSupplier wallMillis) {
    this.threads = threads;
    this.siteNames = siteNames;
    this.wallMillis = wallMillis;
  }

  /** Those in trouble come first. One that has left the allow list is not missed. */
  public PeerList peers() {
    List<PeerList.Peer> peers = new ArrayList<>();
    for (PeerSightings.Sighting seen : sightings().values()) {
      ruleFor(seen.host()).ifPresent(rule -> peers.add(describe(seen, rule)));
    }
    peers.sort(Comparator.comparing(PeerList.Peer::state));
    return new PeerList(peers);
  }

  /** Adds the routes, and the alarms about peers. */
  public ClusterStatus complete(ClusterStatus status) {
    Map<String, PeerSightings.Sighting> sightings = sightings();
    List<RouteStatus> routes = routes(sightings);
    List<ClusterStatus.Alarm> alarms = new ArrayList<>();
    raise(
        alarms,
        "MMEs",
        sightings.values().stream()
            .filter(this::isGone)
            .map(PeerSightings.Sighting::host)
            .filter(host -> ruleFor(host).filter(rule -> rule.has(Role.MME)).isPresent()));
    for (RouteStatus route : routes) {
      raise(
          alarms,
          "targets of the route '" + route.name() + "'",
          route.targets().stream()
              .map(RouteStatus.Target::host)
              .filter(host -> isGone(sightings.get(host))));
    }
    return status.with(routes, alarms);
  }

  private static void raise(List<ClusterStatus.Alarm> alarms, String kind, Stream<String> gone) {
    List<String> hosts = gone.toList();
    if (!hosts.isEmpty()) {
      String names = String.join(", ", hosts.subList(0, Math.min(MAX_NAMED, hosts.size())));
      String more = hosts.size() > MAX_NAMED ? " and " + (hosts.size() - MAX_NAMED) + " more" : "";
      alarms.add(
          Alarms.Kind.PEER_DOWN.at(
              "", "no agent in reach has a connection with these " + kind + ": " + names + more));
    }
  }

  private boolean isGone(PeerSightings.@Nullable Sighting seen) {
    return seen == null
        || (seen.agents().isEmpty()
            && wallMillis.getAsLong() - seen.sinceMillis() >= RETURN_MILLIS);
  }

  private PeerList.Peer describe(PeerSightings.Sighting seen, PeerRule rule) {
    PeerList.State connected = seen.silent() ? PeerList.State.SILENT : PeerList.State.UP;
    Stream<String> roles =
        rule.roles().stream()
            .sorted()
            .map(role -> role.name().toLowerCase(Locale.ROOT).replace('_', '-'));
    return new PeerList.Peer(
        seen.host(),
        seen.realm(),
        Stream.concat(roles, rule.applications().stream().map(ApplicationIds::name)).toList(),
        seen.agents().isEmpty() ? PeerList.State.GONE : connected,
        sitesOf(seen),
        Instant.ofEpochSecond(seen.sinceMillis() / 1000).toString());
  }

  private List<RouteStatus> routes(Map<String, PeerSightings.Sighting> sightings) {
    return group(threads.stream().flatMap(thread -> thread.routes().stream()), RouteState::name)
        .map(views ->
            new RouteStatus(
                views.getFirst().name(),
                sum(views, RouteState::requests),
                sum(views, RouteState::undelivered),
                group(
                        views.stream().flatMap(view -> view.targets().stream()),
                        RouteState.Target::host)
                    .map(target -> target(target, sightings))
                    .toList()))
        .toList();
  }

  private RouteStatus.Target target(
      List<RouteState.Target> views, Map<String, PeerSightings.Sighting> sightings) {
    RouteState.Target first = views.getFirst();
    return new RouteStatus.Target(
        first.host(),
        first.priority(),
        first.weight(),
        sitesOf(sightings.get(first.host())).stream().distinct().toList(),
        sum(views, RouteState.Target::answered),
        sum(views, RouteState.Target::failed),
        sum(views, RouteState.Target::open),
        Math.rint((double) most(views, RouteState.Target::waitNanos) / 1e5) / 10,
        most(views, RouteState.Target::reductionPercent));
  }

  private List<String> sitesOf(PeerSightings.@Nullable Sighting seen) {
    return seen == null
        ? List.of()
        : seen.agents().stream().map(Endpoint::site).sorted().map(siteNames::get).toList();
  }

  private Map<String, PeerSightings.Sighting> sightings() {
    Map<String, PeerSightings.Sighting> all = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    threads.forEach(thread ->
        thread
            .sightings()
            .all()
            .forEach(seen -> all.merge(seen.host(), seen, PeerSightings.Sighting::and)));
    return all;
  }

  private Optional<PeerRule> ruleFor(String host) {
    return threads.getFirst().rules().stream().filter(rule -> rule.matches(host)).findFirst();
  }

  private static <T> Stream<List<T>> group(Stream<T> all, Function<T, String> name) {
    return all
        .collect(Collectors.groupingBy(name, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream();
  }

  private static <T> long sum(List<T> views, ToLongFunction<T> figure) {
    return views.stream().mapToLong(figure).sum();
  }

  private static <T> long most(List<T> views, ToLongFunction<T> figure) {
    return views.stream().mapToLong(figure).max().orElse(0);
  }
}
