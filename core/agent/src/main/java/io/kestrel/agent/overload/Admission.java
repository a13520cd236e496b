package io.kestrel.agent.overload;

import io.kestrel.agent.app.Handler.Work;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.Limits;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Decides for each request, before a node works on it, whether it is served now, waits or is
 * refused. Each class has a gate of its own, so a wait for an owner or a disk holds up no AIR.
 */
public final class Admission {
  private static final long WINDOW_NANOS = 25_000_000;

  /** Calls that cross to another site may take this share of the places. */
  private static final int FAR_WINDOWS = 5;

  private static final int ROUTE_WINDOWS = 2;
  private static final long ROUTE_STUCK_NANOS = 2_000_000_000;
  private static final int UPDATE_LEAD = 20;
  private static final int FIRST_ROUTE = RequestClass.RELAYED.ordinal();

  /** What becomes of a request. */
  public enum Verdict {
    SERVE,
    /** A copy is kept, and comes back through {@link Waiters}. */
    WAIT,
    REFUSE
  }

  /** Takes the requests whose wait is over. */
  public interface Waiters {
    /** {@link #admit} gives the verdict. The request is valid during this call alone. */
    void onTurn(long connection, Message request, Arrival arrival);
  }

  private final List<Gate> gates = new ArrayList<>();
  private final Waiters waiters;
  private final HotSubscribers hotSubscribers = new HotSubscribers();
  private final Pace pace = new Pace();
  private final Places places;
  private final Timings timings;
  private final LongSupplier wallMillis;
  private final BooleanSupplier servedLocally;
  private Limits limits;
  private long windowStartNanos;
  private boolean wasServedLocally;

  /** {@code servedLocally} says whether this site's nodes take all AIRs. */
  public Admission(
      Timings timings,
      Limits limits,
      LongSupplier wallMillis,
      BooleanSupplier servedLocally,
      Waiters waiters) {
    for (RequestClass kind :
        List.of(RequestClass.AUTHENTICATION, RequestClass.UPDATE, RequestClass.QUERY)) {
      gates.add(new Gate(kind, timings, limits, waiters));
    }
    this.waiters = waiters;
    this.timings = timings;
    this.limits = limits;
    this.wallMillis = wallMillis;
    this.servedLocally = servedLocally;
    places = new Places(limits.maxInFlight(), pace, wallMillis);
  }

  public void reconfigure(Limits limits) {
    this.limits = limits;
    places.reset(limits.maxInFlight());
    for (Gate gate : gates) {
      gate.reconfigure(limits);
    }
  }

  /** Judges a request when it is read, and again if it comes back from a wait. */
  public Verdict admit(
      Sender sender,
      int maxPerSecond,
      Work work,
      Message request,
      RequestFields fields,
      Arrival arrival) {
    RequestClass kind = RequestClass.of(work);
    Verdict verdict = arrival.verdict;
    if (verdict == null) {
      long nowNanos = arrival.readNanos;
      boolean wanted =
          hotSubscribers.allows(fields.subscriber(), nowNanos)
              && sender.isWithin(maxPerSecond, arrival);
      int priority = fields.priorityOr(limits.defaultPriority());
      verdict =
          wanted
              ? gate(kind).offer(sender.backlog(kind.ordinal()), request, arrival, priority)
              : Verdict.REFUSE;
      if (fields.has(Avp.OC_SUPPORTED_FEATURES) && request.command().application().hasDoic()) {
        sender.report.count(
            verdict == Verdict.SERVE || verdict == Verdict.WAIT, nowNanos, wallMillis);
        if (sender.report.isInForce()) {
          gate(kind).countWithheld();
        }
      }
    }
    return verdict;
  }

  /** The same, for a request that is relayed along the route at this position in the settings. */
  public Verdict admitToRoute(
      Sender sender,
      int maxPerSecond,
      int route,
      Work work,
      Message request,
      RequestFields fields,
      Arrival arrival) {
    if (arrival.verdict != null) {
      return arrival.verdict;
    }
    if (!sender.isWithin(maxPerSecond, arrival)) {
      return Verdict.REFUSE;
    }
    // All classes share this gate, and an attach that is under way comes before a new one.
    int lead = work == Work.UPDATE ? UPDATE_LEAD : 0;
    int priority = fields.priorityOr(limits.defaultPriority()) - lead;
    return routeGate(route).offer(sender.backlog(FIRST_ROUTE + route), request, arrival, priority);
  }

  public Gate routeGate(int route) {
    while (gates.size() <= FIRST_ROUTE + route) {
      gates.add(new Gate(RequestClass.RELAYED, timings, limits, waiters));
    }
    return gates.get(FIRST_ROUTE + route);
  }

  /** Takes a place for a request that is to be served. */
  public int enter(Work work) {
    return gate(RequestClass.of(work)).enter();
  }

  public void release(Work work, int place) {
    gate(RequestClass.of(work)).leave(place);
  }

  /** An AIR has been served, this long after it took its place. */
  public void onVectors(long tookNanos) {
    pace.onVectors(tookNanos);
  }

  /** RFC 7683 5.1.2: every answer to a request that offered DOIC says that we speak it. */
  public static void putFeatures(MessageWriter out) {
    OverloadReport.putFeatures(out);
  }

  /** Adds the overload AVPs to the answer for a request that offered DOIC. */
  public void putReport(MessageWriter out, Sender sender, boolean hostRouted, long nowNanos) {
    sender.report.put(out, hostRouted, nowNanos);
  }

  public boolean isOverloaded() {
    return gates.stream().anyMatch(Gate::isShedding);
  }

  public void endTurn(long nowNanos) {
    if (Math.abs(nowNanos - windowStartNanos) >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      wasServedLocally = servedLocally.getAsBoolean();
      hotSubscribers.endWindow(anyOwnGate(Gate::isShedding), anyOwnGate(Gate::isLate));
    }
    if (pace.endTurn(nowNanos, gate(RequestClass.AUTHENTICATION).isCrowded())) {
      followTheNodes(nowNanos);
    }
    int farWindow = Math.ceilDiv(places.count(), FAR_WINDOWS);
    long farNanos = 4 * timings.roundTripNanos();
    gate(RequestClass.UPDATE).endTurn(nowNanos, farWindow, farNanos);
    // Else SRRs, which are few, would all be served, at the cost of attaches.
    gate(RequestClass.QUERY).giveWay(gate(RequestClass.AUTHENTICATION).isShedding());
    gate(RequestClass.QUERY).endTurn(nowNanos, farWindow, farNanos);
    gate(RequestClass.AUTHENTICATION)
        .endTurn(
            nowNanos,
            wasServedLocally ? RequestClass.AUTHENTICATION.callsPerTurn(places.count()) : farWindow,
            2 * timings.roundTripNanos());
    for (int i = FIRST_ROUTE; i < gates.size(); i++) {
      gates
          .get(i)
          .endTurn(nowNanos, Math.ceilDiv(limits.maxInFlight(), ROUTE_WINDOWS), ROUTE_STUCK_NANOS);
    }
  }

  private void followTheNodes(long nowNanos) {
    Gate airs = gate(RequestClass.AUTHENTICATION);
    if (wasServedLocally) {
      boolean slow = pace.lagNanos() > 1_000_000L * limits.queueDelayMillis();
      places.adjust(
          nowNanos, slow || airs.isCrowded(), airs.isShedding(), anyOwnGate(Gate::hasSurplus));
      if (!places.isOnTrial()) {
        airs.foresee(pace, nowNanos);
      }
    } else {
      places.reset(limits.maxInFlight());
    }
    for (int i = 0; i < FIRST_ROUTE; i++) {
      gates.get(i).resize(places.count());
    }
  }

  /** Calls that are slow while this site does not serve are waiting for an owner, not for us. */
  private boolean anyOwnGate(Predicate<Gate> is) {
    return is.test(gate(RequestClass.AUTHENTICATION))
        || wasServedLocally
            && (is.test(gate(RequestClass.UPDATE)) || is.test(gate(RequestClass.QUERY)));
  }

  private Gate gate(RequestClass kind) {
    return gates.get(kind.ordinal());
  }
}
