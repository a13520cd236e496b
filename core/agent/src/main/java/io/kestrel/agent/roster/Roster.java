package io.kestrel.agent.roster;

import io.kestrel.client.AgentLinks;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.ImsiRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * What one agent process knows of them all: their routes and homePlmns. The first threads tell each
 * other, and any thread may ask.
 */
public final class Roster {
  /** The repeat mends what a full queue has dropped. */
  private static final long REPEAT_NANOS = 1_000_000_000;

  // The words of a parcel. Only 0.8.1 asks, whether it may send a parting cancel.
  private static final int TELLING = 0;
  private static final int QUESTION = 1;
  private static final int VOTE = 2;

  /** In place of the number by which 0.8.1 told one run of a process from the next. */
  private static final long NO_RUN = 0;

  private record Routes(List<ImsiRange> ranges, long sinceNanos) {
    boolean haveHad(long imsi, long nanos) {
      return nanos - sinceNanos >= 0 && ImsiRange.anyHas(ranges, imsi);
    }
  }

  /** Only of those that are in reach, and have spoken since they were not. */
  private final Map<Endpoint, Routes> routes = new HashMap<>();

  private final Map<Endpoint, List<Long>> homes = new HashMap<>();
  private final Endpoint self;
  private List<Endpoint> listed = List.of();

  /** The first thread of each other process that is listed or in reach. */
  private Set<Endpoint> others = Set.of();

  private List<AgentLinks.Way> told = List.of();
  private Routes own = new Routes(List.of(), 0);
  private List<Long> home = List.of();
  private long toldNanos;
  private boolean changed;

  public Roster(Endpoint self) {
    this.self = self;
  }

  /** Takes the first thread of each agent in the cluster file. */
  public synchronized void expect(List<Endpoint> agents) {
    listed = agents.stream().filter(agent -> !agent.equals(self)).toList();
    findOthers();
  }

  public synchronized void onRoutes(List<ImsiRange> ranges, long nowNanos) {
    if (!ranges.equals(own.ranges)) {
      own = new Routes(ranges, nowNanos);
      changed = true;
    }
  }

  public synchronized void onHome(List<Long> plmns) {
    home = plmns;
    changed = true;
  }

  /** Whether an agent in reach has other homePlmns. */
  public synchronized boolean isHomeDisputed() {
    return told.stream().anyMatch(way -> !homes.getOrDefault(way.agent(), home).equals(home));
  }

  /** Whether all in reach have ours, and one of them is at another site. */
  public synchronized boolean isHomeAgreed() {
    return told.stream().allMatch(way -> home.equals(homes.get(way.agent())))
        && (others.isEmpty() || told.stream().anyMatch(way -> way.agent().site() != self.site()));
  }

  /** Whether it is known that no agent has served the IMSI since then. */
  public synchronized boolean isRoutedSince(long imsi, long nanos) {
    return own.haveHad(imsi, nanos)
        && routes.keySet().containsAll(others)
        && routes.values().stream().allMatch(each -> each.haveHad(imsi, nanos));
  }

  /** {@code parcels} begins one that will come to another's {@link #onParcel}. */
  public synchronized void tell(
      Map<Endpoint, AgentLinks.Way> best, Supplier<Encoder> parcels, long nowNanos) {
    List<AgentLinks.Way> ways = new ArrayList<>(best.values());
    ways.removeIf(way -> way.agent().thread() != 0 || !way.isGood());
    boolean all = changed || (!own.ranges.isEmpty() && nowNanos - toldNanos >= REPEAT_NANOS);
    for (AgentLinks.Way way : ways) {
      if (all || !told.contains(way)) {
        Encoder out = parcels.get().putByte(TELLING).putLong(NO_RUN);
        out.putAll(home, out::putLong);
        out.putAll(own.ranges, out::put).putLong(nowNanos - own.sinceNanos);
        way.send(out.toBytes(), false);
      }
    }
    changed = false;
    toldNanos = all ? nowNanos : toldNanos;
    if (!ways.equals(told)) {
      told = ways;
      findOthers();
    }
    routes.keySet().retainAll(ways.stream().map(AgentLinks.Way::agent).toList());
  }

  public synchronized void onParcel(
      AgentLinks.Way way, Decoder in, Supplier<Encoder> parcels, long nowNanos) {
    int word = in.getByte();
    in.getLong(); // A run, or what the question is about.
    if (word == TELLING) {
      onTold(way.agent(), in, nowNanos);
    } else if (word == QUESTION) {
      // Silence would stop that cancel too, but the other voters would hold ULRs back meanwhile.
      Encoder no = parcels.get().putByte(VOTE).putLong(in.getLong()).putBoolean(false);
      way.send(no.putLong(NO_RUN).toBytes(), false);
    }
  }

  /** The parcel's delay makes the routes look younger, which is safe. */
  private void onTold(Endpoint agent, Decoder in, long nowNanos) {
    homes.put(agent, in.getAll(Decoder::getLong));
    routes.put(agent, new Routes(in.getAll(ImsiRange::decode), nowNanos - in.getLong()));
  }

  private void findOthers() {
    others = new LinkedHashSet<>(listed);
    told.forEach(way -> others.add(way.agent()));
  }
}
