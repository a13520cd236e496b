package io.kestrel.agent.routing;

import io.kestrel.agent.messages.Heading;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.watch.RouteState;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Hashes;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One thread's routes, with their counts and what is known of the hosts that they lead to. */
public final class RouteTable {
  /** Beyond a round trip between sites, so that a target is not slow for being far away. */
  private static final long USUAL_WORK_NANOS = 40_000_000;

  private static final int MAX_REALMS = 4096;
  private static final double GOLDEN_RATIO = 0.6180339887498949;

  /** A route in use. */
  public static final class Entry {
    Route route;
    Slot[] slots = new Slot[0];
    long requests;
    long undelivered;
    private double point;

    private Entry(Route route) {
      this.route = route;
    }

    public Route route() {
      return route;
    }

    /** From 0 to 1, and evenly spread over any few calls in a row. */
    double nextPoint() {
      point += GOLDEN_RATIO;
      point -= point >= 1 ? 1 : 0;
      return point;
    }
  }

  /** A target of one route. */
  static final class Slot {
    final Route.Target target;
    final Hop hop;
    long answered;
    long failed;

    private Slot(Route.Target target, Hop hop) {
      this.target = target;
      this.hop = hop;
    }
  }

  final long usualNanos;
  private final Long2ObjectHashMap<Hop> hops = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<Abatement> realms = new Long2ObjectHashMap<>();
  private final Set<Hop> targets = new HashSet<>();
  private List<Entry> toHss = List.of();
  private List<Entry> others = List.of();

  public RouteTable(AgentSettings settings, long roundTripNanos) {
    usualNanos = roundTripNanos + USUAL_WORK_NANOS;
    reconfigure(settings);
  }

  /** A route keeps its counts while its conditions stay the same. */
  public void reconfigure(AgentSettings settings) {
    Map<String, Entry> earlier = new HashMap<>();
    entries().forEach(entry -> earlier.putIfAbsent(entry.route.name(), entry));
    targets.clear();
    toHss = settings.routes().stream().map(route -> renew(route, earlier)).toList();
    others = settings.applicationRoutes().stream().map(route -> renew(route, earlier)).toList();
  }

  /** In the order of the settings. */
  public List<Entry> toHss() {
    return toHss;
  }

  /** The first route that fits a request of any other application, whose heading has been read. */
  public @Nullable Entry find(Message request, Heading heading) {
    boolean knowsSubscriber = false;
    for (int i = 0; i < others.size(); i++) {
      Route route = others.get(i).route;
      if (!route.carries(request.applicationId())) {
        continue;
      }
      if (!knowsSubscriber && (route.imsis() != null || route.msisdns() != null)) {
        heading.readSubscriber(request);
        knowsSubscriber = true;
      }
      if (route.matches(heading.destinationRealm(), heading.imsi(), heading.msisdn())) {
        return others.get(i);
      }
    }
    return null;
  }

  /** Call it every 50 ms. */
  public void poll(long nowNanos) {
    hops.values()
        .removeIf(hop ->
            hop.open == 0 && !hop.abatement.isRemembered(nowNanos) && !targets.contains(hop));
    realms.values().removeIf(report -> !report.isRemembered(nowNanos));
    targets.forEach(Hop::rest);
  }

  public List<RouteState> describe(long nowNanos) {
    return entries()
        .map(entry ->
            new RouteState(
                entry.route.name(),
                entry.requests,
                entry.undelivered,
                Stream.of(entry.slots).map(slot -> describe(slot, nowNanos)).toList()))
        .toList();
  }

  Hop hop(int application, String host, long hostKey) {
    Hop hop = hops.get(key(application, hostKey));
    if (hop == null) {
      hop = new Hop(host, hostKey);
      hops.put(key(application, hostKey), hop);
    }
    return hop;
  }

  boolean realmWithholds(int application, long realmKey, long nowNanos) {
    Abatement report = realms.isEmpty() ? null : realms.get(key(application, realmKey));
    return report != null && report.withholds(nowNanos);
  }

  Abatement realm(int application, long realmKey) {
    if (realms.size() >= MAX_REALMS) {
      realms.clear();
    }
    return realms.computeIfAbsent(key(application, realmKey), _ -> new Abatement());
  }

  private static RouteState.Target describe(Slot slot, long nowNanos) {
    return new RouteState.Target(
        slot.target.host(),
        slot.target.priority(),
        slot.target.weight(),
        slot.answered,
        slot.failed,
        slot.hop.open,
        slot.hop.waitNanos,
        slot.hop.abatement.percent(nowNanos));
  }

  private Entry renew(Route route, Map<String, Entry> earlier) {
    Entry entry = Objects.requireNonNullElse(earlier.remove(route.name()), new Entry(route));
    Slot[] before = entry.slots;
    entry.route = route;
    entry.slots =
        route.targets().stream()
            .map(target ->
                new Slot(
                    target, hop(route.application(), target.host(), Hashes.hostKey(target.host()))))
            .toArray(Slot[]::new);
    for (Slot slot : entry.slots) {
      targets.add(slot.hop);
      for (Slot old : before) {
        if (old.hop.equals(slot.hop)) {
          slot.answered = old.answered;
          slot.failed = old.failed;
        }
      }
    }
    return entry;
  }

  private Stream<Entry> entries() {
    return Stream.concat(toHss.stream(), others.stream());
  }

  private static long key(int application, long nameKey) {
    return nameKey + (Route.isOfHss(application) ? Route.HSS : application);
  }
}
