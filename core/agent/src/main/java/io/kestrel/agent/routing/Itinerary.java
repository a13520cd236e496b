package io.kestrel.agent.routing;

import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The hosts to which one request is offered, one at a time: the one that it names, and then the
 * targets of its route. The record is used again for another request.
 */
public final class Itinerary {
  private static final RouteTable.Slot[] NO_SLOTS = {};

  /** A bit for the named host, above those for the targets. */
  private static final long NAMED = 1L << Route.MAX_TARGETS;

  private static final long EVERYBODY = -1;
  private static final int AFTER_ALL_PRIORITIES = 1 << 16;

  private final RouteTable table;
  private RouteTable.@Nullable Entry entry;
  private RouteTable.Slot[] slots = NO_SLOTS;
  private @Nullable Hop named;
  private @Nullable Hop carrier;
  private @Nullable Hop hop;
  private int application;
  private long realmKey;
  private boolean senderAbates;
  private int bytes;
  private long tried;
  private long barred;
  private boolean withheld;
  private long sentNanos;
  private double point;

  public Itinerary(RouteTable table) {
    this.table = table;
  }

  /**
   * Starts afresh, with nowhere to go.
   *
   * @param senderAbates whether the request's sender obeys overload reports by itself
   */
  public void open(int application, long realmKey, boolean senderAbates) {
    this.application = application;
    this.realmKey = realmKey;
    this.senderAbates = senderAbates;
    entry = null;
    slots = NO_SLOTS;
    named = null;
    carrier = null;
    tried = 0;
  }

  public void name(String host, long hostKey) {
    named = table.hop(application, host, hostKey);
  }

  /** Gives the relay that has carried the named host one attempt, ahead of the route. */
  public void tryCarrier(String relay, long relayKey) {
    carrier = table.hop(application, relay, relayKey);
  }

  public void follow(RouteTable.Entry route) {
    entry = route;
    slots = route.slots;
    point = route.nextPoint();
    route.requests++;
  }

  /** A report that the sender has obeyed is not applied twice (RFC 7683 5.2.2). */
  public void start(int requestBytes, long nowNanos) {
    bytes = requestBytes;
    withheld =
        !senderAbates
            && (named == null
                ? table.realmWithholds(application, realmKey, nowNanos)
                : named.abatement.withholds(nowNanos));
    barred = withheld ? EVERYBODY : 0;
  }

  /** Moves on to the next host, if there is one. Exactly one of the calls on... must follow. */
  public boolean advance(long nowNanos) {
    Hop next = null;
    if (named != null && ((tried | barred) & NAMED) == 0) {
      tried |= NAMED | bitOf(named);
      next = named.hasRoom() ? named : null;
    }
    if (next == null && carrier != null && barred != EVERYBODY) {
      tried |= bitOf(carrier);
      next = carrier.hasRoom() ? carrier : null;
      carrier = null;
    }
    for (int position; next == null && (position = draw(nowNanos)) >= 0; ) {
      tried |= 1L << position;
      Hop drawn = slots[position].hop;
      // Only we know which host a request for a realm will reach, so only we can divert it.
      if (named == null && drawn.abatement.withholds(nowNanos)) {
        withheld = true;
        barred |= 1L << position;
      } else if (drawn.hasRoom()) {
        next = drawn;
      }
    }
    if (next != null) {
      hop = next;
      next.begin(bytes, nowNanos);
      sentNanos = nowNanos;
    }
    return next != null;
  }

  /** Offers it to all again, but for those that are overloaded. */
  public void repeat() {
    tried = 0;
  }

  public String host() {
    return hop().host;
  }

  public long hostKey() {
    return hop().key;
  }

  public boolean isHostRouted() {
    return named != null;
  }

  /** Whether the present host could only pass it on to the one that it names. */
  public boolean isDetour() {
    return named != null && !named.equals(hop);
  }

  /** Whether its route names its realm. The relay of any other may know nothing of its host. */
  public boolean hasRouteOfItsRealm() {
    return entry != null && entry.route().namesRealm();
  }

  public long namedKey() {
    return Objects.requireNonNull(named, "it names a host").key;
  }

  /** How many untried targets could take it now. Only relays count if the request names a host. */
  public int spareTargets(Reach reach, long senderKey, Predicate<String> crossed, long nowNanos) {
    int count = 0;
    for (int i = 0; i < slots.length; i++) {
      Hop spare = slots[i].hop;
      if (((tried | barred) >> i & 1) == 0
          && spare.key != senderKey
          && spare.hasRoom()
          && reach.hasPeer(spare.key, application)
          && (named == null ? spare.abatement.percent(nowNanos) == 0 : reach.hasRelay(spare.key))
          && !crossed.test(spare.host)) {
        count++;
      }
    }
    return count;
  }

  public void onUnsent() {
    hop().end(bytes);
  }

  /** The other targets come first now, since this one's other connections may be dying too. */
  public void onLost() {
    end(false);
    tried = bitOf(hop());
  }

  public void onSilence(long nowNanos) {
    ruleOut();
    hop().onWait(nowNanos - sentNanos);
  }

  /** The host has said that it is busy, or else that it cannot deliver. */
  public void onRefusal(boolean busy, long nowNanos) {
    ruleOut();
    if (busy) {
      hop().onBusy(nowNanos);
    } else {
      hop().onAnswer(nowNanos - sentNanos, nowNanos);
    }
  }

  public void onAnswer(long nowNanos) {
    end(true);
    hop().onAnswer(nowNanos - sentNanos, nowNanos);
  }

  /** Takes an answer's OC-OLR. It counts only for a host or realm that the request was sent to. */
  public void onReport(AvpReader report, long originKey, long nowNanos) {
    int type = report.group().require(Avp.OC_REPORT_TYPE).int32();
    Hop reporter = named != null && named.key == originKey ? named : hop();
    if (type == Abatement.REALM_REPORT) {
      table.realm(application, realmKey).onReport(report.group(), nowNanos);
    } else if (type == Abatement.HOST_REPORT && reporter.key == originKey) {
      reporter.abatement.onReport(report.group(), nowNanos);
    }
  }

  /** Counts it as undelivered. Returns whether an overload report was a reason. */
  public boolean giveUp() {
    if (entry != null) {
      entry.undelivered++;
    }
    return withheld;
  }

  /** One of the untried targets of the best priority, by weight, or -1. */
  private int draw(long nowNanos) {
    int bestRank = Integer.MAX_VALUE;
    long candidates = 0;
    for (int i = 0; i < slots.length; i++) {
      int rank =
          slots[i].target.priority()
              + (slots[i].hop.isStalled(nowNanos) ? AFTER_ALL_PRIORITIES : 0);
      if (((tried | barred) >> i & 1) == 0 && rank <= bestRank) {
        candidates = (rank < bestRank ? 0 : candidates) | 1L << i;
        bestRank = rank;
      }
    }
    if (Long.bitCount(candidates) <= 1) {
      return candidates == 0 ? -1 : Long.numberOfTrailingZeros(candidates);
    }
    double total = 0;
    for (long left = candidates; left != 0; left &= left - 1) {
      total += weight(Long.numberOfTrailingZeros(left), nowNanos);
    }
    double rest = total * point;
    point = point * 4096 - Math.floor(point * 4096); // The next draw must not depend on this one.
    int position;
    do {
      position = Long.numberOfTrailingZeros(candidates);
      rest -= weight(position, nowNanos);
      candidates &= candidates - 1;
    } while (rest >= 0 && candidates != 0);
    return position;
  }

  private double weight(int position, long nowNanos) {
    return slots[position].target.weight() * slots[position].hop.share(table.usualNanos, nowNanos);
  }

  /** A target is not asked again. The named host is, since it may have another way. */
  private void ruleOut() {
    end(false);
    barred |= bitOf(hop());
    tried &= ~NAMED;
  }

  private void end(boolean served) {
    hop().end(bytes);
    long bit = bitOf(hop());
    if (bit != 0) {
      RouteTable.Slot slot = slots[Long.numberOfTrailingZeros(bit)];
      slot.answered += served ? 1 : 0;
      slot.failed += served ? 0 : 1;
    }
  }

  private long bitOf(Hop host) {
    for (int i = 0; i < slots.length; i++) {
      if (slots[i].hop.equals(host)) {
        return 1L << i;
      }
    }
    return 0;
  }

  private Hop hop() {
    return Objects.requireNonNull(hop, "it has advanced to a host");
  }
}
