package io.kestrel.agent.overload;

import io.kestrel.agent.app.Handler.Work;
import io.kestrel.agent.settings.Limits;
import io.kestrel.client.Window;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Decides for each request, before anybody works on it, whether it is served now, waits or is
 * refused. The classes that our nodes serve share their {@link Window}. Each route has its own.
 */
public final class Admission {
  /** The largest windows, as parts of {@code maxInFlight}. */
  private static final int NODE_WINDOWS = 16;

  private static final int ROUTE_WINDOWS = 8;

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
  private final Gate[] byWork = new Gate[Work.values().length];
  private final Waiters waiters;
  private final Window window;
  private final Room room;
  private final LateRefusals late;
  private final Timings timings;
  private final LongSupplier wallMillis;
  private Limits limits;
  private Repeats.ByHost repeats = new Repeats.ByHost();

  /** The gate whose turn it is, and how many calls it may still start in that. */
  private int serving;

  private int servingLeft;

  public Admission(
      Timings timings,
      Limits limits,
      LongSupplier wallMillis,
      Window window,
      Waiters waiters,
      LateRefusals.Sink refusals) {
    this.waiters = waiters;
    this.timings = timings;
    this.limits = limits;
    this.wallMillis = wallMillis;
    this.window = window;
    late = new LateRefusals(refusals);
    reconfigure(limits);
    room = new Room(window.size());
    for (RequestClass kind :
        List.of(
            RequestClass.AUTHENTICATION,
            RequestClass.UPDATE,
            RequestClass.QUERY,
            RequestClass.ROUTING)) {
      gates.add(new Gate(kind, room, timings, limits, waiters));
    }
    for (Work work : Work.values()) {
      byWork[work.ordinal()] = gates.get(RequestClass.of(work).ordinal());
    }
  }

  public void reconfigure(Limits limits) {
    this.limits = limits;
    window.limit(Math.ceilDiv(limits.maxInFlight(), NODE_WINDOWS));
    late.limit(RequestClass.AUTHENTICATION.waitingBytes(limits.maxInFlight()));
    for (Gate gate : gates) {
      gate.reconfigure(limits);
    }
  }

  /**
   * Judges a request once. Later calls for the same arrival, also after its wait, repeat the
   * verdict.
   *
   * @param priority and {@code subscriber}, which gives a hash, count only if it is {@linkplain
   *     #isInDoubt in doubt}
   */
  public Verdict admit(
      Sender sender,
      int maxPerSecond,
      Work work,
      Message request,
      int priority,
      ToLongFunction<Message> subscriber,
      boolean offersDoic,
      Arrival arrival) {
    if (arrival.verdict != null) {
      return arrival.verdict;
    }
    Gate gate = gate(work);
    long nowNanos = arrival.readNanos;
    Verdict verdict =
        sender.isWithin(maxPerSecond, arrival)
            ? gate.offer(sender, gate.kind().ordinal(), request, arrival, priority, subscriber)
            : Verdict.REFUSE;
    if (offersDoic) {
      sender.report.count(verdict != Verdict.REFUSE, nowNanos, wallMillis);
      if (sender.report.isInForce()) {
        gate.countRefused(1);
      }
    }
    arrival.verdict = verdict;
    return verdict;
  }

  /** The same, for a request that is relayed, at the gate with this number. */
  public Verdict admitToRoute(
      Sender sender,
      int maxPerSecond,
      int route,
      Work work,
      Message request,
      int drmp,
      Arrival arrival) {
    if (arrival.verdict != null) {
      return arrival.verdict;
    }
    if (!sender.isWithin(maxPerSecond, arrival)) {
      return Verdict.REFUSE;
    }
    // All classes share this gate, and an attach that is under way comes before a new one.
    int lead = work == Work.UPDATE ? UPDATE_LEAD : 0;
    int priority = drmp - lead;
    return routeGate(route).offer(sender, FIRST_ROUTE + route, request, arrival, priority, null);
  }

  /** Joins the other threads of the process. */
  public void share(Repeats.ByHost repeats) {
    this.repeats = repeats;
  }

  public Repeats repeatsOf(Sender sender, long hostKey, long nowNanos) {
    if (sender.repeats == null) {
      sender.repeats = repeats.of(hostKey, nowNanos);
    }
    return sender.repeats;
  }

  public Gate gate(Work work) {
    return byWork[work.ordinal()];
  }

  public LateRefusals lateRefusals() {
    return late;
  }

  public Gate routeGate(int route) {
    while (gates.size() <= FIRST_ROUTE + route) {
      gates.add(new Gate(RequestClass.RELAYED, new Room(routeWindow()), timings, limits, waiters));
    }
    return gates.get(FIRST_ROUTE + route);
  }

  /** Whether a request is likely to wait or be refused, so that reading all of it is a waste. */
  public boolean isInDoubt(Work work, Arrival arrival) {
    return arrival.verdict == null
        ? !gate(work).isOpen() || gate(work).isStale(arrival)
        : arrival.verdict == Verdict.REFUSE;
  }

  /** RFC 7683 5.1.2: every answer to a request that offered DOIC says that we speak it. */
  public static void putFeatures(MessageWriter out) {
    OverloadReport.putFeatures(out);
  }

  /** Adds the overload AVPs to the answer for a request that offered DOIC. */
  public void putReport(MessageWriter out, Sender sender, boolean hostRouted, long nowNanos) {
    sender.report.put(out, hostRouted, nowNanos);
  }

  /** Whether other sites should stop sending their MMEs' attaches on to us. */
  public boolean isFull() {
    return gate(Work.AUTHENTICATION).isFull();
  }

  /** Says whether this thread is full, and every other site too. */
  public void setFullEverywhere(boolean full) {
    gate(Work.AUTHENTICATION).setLastResort(full);
    gate(Work.UPDATE).setLastResort(full);
  }

  public boolean isOverloaded() {
    return gates.stream().anyMatch(Gate::isOverloaded);
  }

  /** Refuses what has waited too long, and starts what there is room for. */
  public void endTurn(long nowNanos) {
    int left = window.endTurn(nowNanos);
    room.beginTurn(nowNanos, window.size(), left);
    for (int i = 0; i < gates.size(); i++) {
      gates.get(i).review(nowNanos);
    }
    late.endTurn(nowNanos);
    startInShares(nowNanos);
    window.probe(nowNanos);
    for (int i = FIRST_ROUTE; i < gates.size(); i++) {
      Gate gate = gates.get(i);
      // The first is that of other applications. They give way while our own requests wait.
      int size =
          i == FIRST_ROUTE && !room.isLeft() ? Math.ceilDiv(routeWindow(), 8) : routeWindow();
      gate.room().beginTurn(nowNanos, routeWindow(), size);
      while (gate.startNext(nowNanos)) {}
    }
  }

  private void startInShares(long nowNanos) {
    for (int idle = 0; idle <= FIRST_ROUTE && room.isLeft(); ) {
      if (servingLeft > 0 && gates.get(serving).startNext(nowNanos)) {
        servingLeft--;
        idle = 0;
      } else {
        serving = (serving + 1) % FIRST_ROUTE;
        servingLeft = gates.get(serving).kind().share;
        idle++;
      }
    }
  }

  private int routeWindow() {
    return Math.ceilDiv(limits.maxInFlight(), ROUTE_WINDOWS);
  }
}
