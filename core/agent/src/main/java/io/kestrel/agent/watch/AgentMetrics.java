package io.kestrel.agent.watch;

import io.kestrel.agent.settings.PeerRule;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongArray;

/** One agent thread's counts. That thread writes them, and any thread may read them. */
public final class AgentMetrics {
  /** Further peers are counted together, as "other". */
  private static final int MAX_PEERS = 1024;

  /** Things that are counted as they happen. */
  public enum Event {
    /** Refused by overload control. */
    SHED,
    /** A retransmission that waited for its original's answer. */
    RETRY_JOINED,
    /** A request on a connection whose messages were being held up on their way to us. */
    HELD_UP,
    /** An AIR that carried an AUTS. */
    RESYNCHRONISATION,
    /** A registration whose ULA was too late to be written. */
    ANSWER_TOO_LATE,
    /** A notice that was late, or whose connection was gone or full. Its node asks again. */
    NOTICE_DROPPED,
    /** A notice that its peer refused with a permanent failure. */
    NOTICE_REJECTED,
    /** A request that was relayed to another peer. */
    FORWARDED,
    /** A connection that the allow list or the limit turned away. */
    PEER_REFUSED,
    /** A request from or for an external peer that screening refused, or only logged. */
    SCREENED,
    /** An exception that failed one request or notice, and not the process. */
    BUG_CONTAINED,
    /**
     * An AIR, a ULR or an SRR that needed a record of its own, which costs several times as much.
     */
    REQUEST_OFF_FLAT_PATH
  }

  /**
   * An open connection.
   *
   * @param relay whether the peer takes requests that name other hosts
   * @param silent whether the peer leaves our requests unanswered
   */
  public record OpenPeer(String host, String realm, boolean relay, boolean tls, boolean silent) {}

  /** The state at the last look, a tenth of a second ago at most. */
  public record Gauges(boolean overloaded, int inFlight, List<OpenPeer> peers) {}

  private final AtomicLongArray events = new AtomicLongArray(Event.values().length);
  private final Queue<Series> series = new ConcurrentLinkedQueue<>();
  private final Map<String, PeerMetrics> peers = new HashMap<>();
  private final HttpMetrics http = new HttpMetrics();
  private final PeerSightings sightings = new PeerSightings();
  private volatile List<RouteState> routes = List.of();
  private volatile List<PeerRule> rules = List.of();
  private volatile Gauges gauges = new Gauges(false, 0, List.of());

  public long total(Event event) {
    return events.get(event.ordinal());
  }

  /** Every series so far. None is ever removed. */
  public Collection<Series> series() {
    return Collections.unmodifiableCollection(series);
  }

  public Gauges gauges() {
    return gauges;
  }

  public HttpMetrics http() {
    return http;
  }

  public PeerSightings sightings() {
    return sightings;
  }

  /** As at the last look. */
  public List<RouteState> routes() {
    return routes;
  }

  /** The allow list in use. */
  public List<PeerRule> rules() {
    return rules;
  }

  public void count(Event event) {
    count(event, 1);
  }

  public void count(Event event, int times) {
    events.setRelease(event.ordinal(), events.getPlain(event.ordinal()) + times);
  }

  public void publish(Gauges gauges) {
    this.gauges = gauges;
  }

  public void publish(List<RouteState> routes, List<PeerRule> rules) {
    this.routes = routes;
    this.rules = rules;
  }

  public PeerMetrics forPeer(String host) {
    String name = host.toLowerCase(Locale.ROOT);
    boolean fits = peers.size() < MAX_PEERS || peers.containsKey(name);
    return peers.computeIfAbsent(
        fits ? name : "other", label -> new PeerMetrics(label, series::add));
  }
}
