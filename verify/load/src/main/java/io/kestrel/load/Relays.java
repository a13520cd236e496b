package io.kestrel.load;

import static java.util.Objects.requireNonNull;

import io.kestrel.load.measure.Tally;
import io.kestrel.load.peer.Dialler;
import io.kestrel.load.peer.RoutingAgent;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The relays between a load's clients and the sites, on threads of their own. A client has the
 * relay of the same rank at every site. From four on, the first two carry half of the traffic.
 */
final class Relays implements AutoCloseable {
  private static final long POLL_NANOS = 10_000_000;
  private static final int HEAVY = 2;

  private final class Host implements Turns.Work {
    final Turns turns;
    final Map<RoutingAgent, int[]> sitesAndRanks = new HashMap<>();
    Tally unread = new Tally();
    long pollAtNanos;

    Host(Turns turns) {
      this.turns = turns;
    }

    @Override
    public void turn() {
      if (turns.clock.getAsLong() >= pollAtNanos) {
        pollAtNanos = turns.clock.getAsLong() + POLL_NANOS;
        sitesAndRanks.keySet().forEach(agent -> agent.poll(timeoutNanos));
      }
    }

    @Override
    public void endTurn() {
      unread.add(turns.clock.getAsLong() - turns.sockets.emptiedNanos(), true, true);
    }

    /** Adds its counts, and gives its delays since the last time. */
    Tally read(long[][] requests) {
      turns.failure.getNow(null);
      sitesAndRanks.forEach((agent, place) -> requests[place[0]][place[1]] = agent.requests());
      Tally delays = unread;
      unread = new Tally();
      return delays;
    }
  }

  private final int count;
  private final int sites;
  private final long timeoutNanos;
  private final List<Host> hosts = new ArrayList<>();

  /** By an agent's address, where the relays of its site listen. */
  private final Map<InetSocketAddress, List<InetSocketAddress>> entrances = new HashMap<>();

  /** The traffic that each relay has been given, by its clients' home site. */
  private final double[][] given;

  Relays(Target target, LoadOptions options, long originNanos) throws IOException {
    count = options.relays;
    sites = target.sites().size();
    timeoutNanos = 1_000_000L * options.timeoutMillis;
    given = new double[sites][count];
    for (int i = 0; i < options.relayThreads(); i++) {
      hosts.add(new Host(new Turns(originNanos, 1000L * options.paceMicros)));
    }
    double[] busy = new double[hosts.size()];
    int[] hostOfRank = IntStream.range(0, count).map(rank -> add(busy, shareOf(rank))).toArray();
    for (int site = 0; site < sites; site++) {
      List<InetSocketAddress> agents = target.sites().get(site).agents();
      var mesh = new RoutingAgent.Mesh(agents);
      List<InetSocketAddress> addresses = new ArrayList<>();
      for (int rank = 0; rank < count; rank++) {
        Host host = hosts.get(hostOfRank[rank]);
        String label = "dra-%d-%d-%d".formatted(options.part, site + 1, rank + 1);
        Turns turns = host.turns;
        var agent =
            new RoutingAgent(label, target.realm(), mesh, rank, turns.sockets, turns.clock, turns);
        host.sitesAndRanks.put(agent, new int[] {site, rank});
        addresses.add(turns.sockets.listen(agent::accept));
      }
      agents.forEach(agent -> entrances.put(agent, addresses));
    }
    hosts.forEach(host -> host.turns.start("relay-" + hosts.indexOf(host), host));
  }

  /**
   * The way for one more client. It gets the relay that is furthest below its share.
   *
   * @param traffic how busy it is, on any one scale
   */
  Dialler wayFor(Dialler direct, int homeSite, double traffic) {
    double[] ofSite = given[homeSite];
    int rank = 0;
    for (int i = 1; i < count; i++) {
      double half = traffic / 2;
      rank = (ofSite[i] + half) / shareOf(i) < (ofSite[rank] + half) / shareOf(rank) ? i : rank;
    }
    ofSite[rank] += traffic;
    int chosen = rank;
    return (agent, opened, failed) ->
        direct.dial(requireNonNull(entrances.get(agent)).get(chosen), opened, failed);
  }

  /** It fails if anything on the relays' threads has. */
  Relayed read() {
    long[][] requests = new long[sites][count];
    var delays = new Tally();
    for (Host host : hosts) {
      delays.add(CompletableFuture.supplyAsync(() -> host.read(requests), host.turns).join());
    }
    return new Relayed(
        Stream.of(requests).map(site -> LongStream.of(site).boxed().toList()).toList(),
        delays.summary().p99Millis());
  }

  @Override
  public void close() {
    hosts.forEach(host -> host.turns.close());
  }

  private double shareOf(int rank) {
    return count < 2 * HEAVY ? 1.0 / count : 0.5 / (rank < HEAVY ? HEAVY : count - HEAVY);
  }

  /** Adds to the least, and returns which that was. */
  private static int add(double[] sums, double more) {
    int least = 0;
    for (int i = 1; i < sums.length; i++) {
      least = sums[i] < sums[least] ? i : least;
    }
    sums[least] += more;
    return least;
  }
}
