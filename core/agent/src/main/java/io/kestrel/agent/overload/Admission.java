package io.kestrel.agent.overload;

import io.kestrel.agent.app.Handler.Work;
import io.kestrel.agent.settings.Limits;
import io.kestrel.client.NodeClient;
import io.kestrel.client.ShardWindow;
import io.kestrel.client.Window;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Timings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides for each request, before anybody works on it, whether it is served now, waits or is
 * refused. The classes that our nodes serve share their {@link Window}. Each route has its own.
 *
 * <p>A request for a shard that lags then passes a second gate, in that shard's own window. So it
 * holds up no request for another shard, and the same rules apply to it.
 */
public final class Admission {
  /** The largest windows, as parts of {@code maxInFlight}. */
  private static final int NODE_WINDOWS = 16;

  private static final int ROUTE_WINDOWS = 8;

  private static final int UPDATE_LEAD = 20;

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
  private final Gates common;

  /** By the number of a {@link ShardWindow}. */
  private final List<Gates> ofShards = new ArrayList<>();

  private final List<Gate> ofRoutes = new ArrayList<>();
  private final Waiters waiters;
  private final NodeClient client;
  private final Window window;
  private final LateRefusals late;
  private final Timings timings;
  private final LongSupplier wallMillis;
  private Limits limits;
  private Repeats.ByHost repeats = new Repeats.ByHost();

  public Admission(
      Timings timings,
      Limits limits,
      LongSupplier wallMillis,
      NodeClient client,
      Waiters waiters,
      LateRefusals.Sink refusals) {
    this.waiters = waiters;
    this.timings = timings;
    this.limits = limits;
    this.wallMillis = wallMillis;
    this.client = client;
    window = client.window();
    late = new LateRefusals(refusals);
    reconfigure(limits);
    common = new Gates(window.size(), (kind, room) -> newGate(kind, room, null));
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
            ? gate.offer(sender, request, arrival, priority, subscriber)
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

  /** Judges a request that {@link #admit} would serve, once its IMSI or number has been read. */
  public Verdict admitToShard(
      Sender sender, Work work, Message request, int priority, long key, Arrival arrival) {
    ShardWindow laggard =
        window.laggards().isEmpty() || arrival.atShard || key == Digits.NONE
            ? null
            : client.windowOf(key);
    if (laggard == null) {
      return Verdict.SERVE;
    }
    Verdict verdict = gatesOf(laggard).of(work).offer(sender, request, arrival, priority, _ -> key);
    arrival.atShard = true;
    arrival.excess = false; // The next request may be for another shard.
    arrival.verdict = verdict;
    return verdict;
  }

  /** As {@link #admit}, for a request that is relayed, at the gate with this number. */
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
    return routeGate(route).offer(sender, request, arrival, priority, null);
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
    return common.of(work);
  }

  public LateRefusals lateRefusals() {
    return late;
  }

  public Gate routeGate(int route) {
    while (ofRoutes.size() <= route) {
      ofRoutes.add(newGate(RequestClass.RELAYED, new Room(routeWindow()), null));
    }
    return ofRoutes.get(route);
  }

  /** Whether a request is likely to wait or be refused, so that reading all of it is a waste. */
  public boolean isInDoubt(Work work, Arrival arrival) {
    return arrival.verdict == null
        ? !gate(work).isOpen() || gate(work).isStale(arrival)
        : arrival.verdict == Verdict.REFUSE;
  }

  /** Whether a request may have to wait though its common gate is open. */
  public boolean mayHoldBack(Sender sender) {
    return !sender.hasRoomForAnswers() || !window.laggards().isEmpty();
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
    common.setLastResort(full);
    ofShards.forEach(each -> each.setLastResort(full));
  }

  public boolean isOverloaded() {
    return gates.stream().anyMatch(Gate::isOverloaded);
  }

  /** Refuses what has waited too long, and starts what there is room for. */
  public void endTurn(long nowNanos) {
    int left = window.endTurn(nowNanos);
    common.room.beginTurn(nowNanos, window.size(), left);
    List<ShardWindow> laggards = window.laggards();
    for (int i = 0; i < laggards.size(); i++) {
      ShardWindow laggard = laggards.get(i);
      gatesOf(laggard).room.beginTurn(nowNanos, laggard.size(), laggard.room());
    }
    for (int i = 0; i < gates.size(); i++) {
      gates.get(i).review(nowNanos);
    }
    late.endTurn(nowNanos);
    for (int i = laggards.size() - 1; i >= 0; i--) {
      Gates ofShard = gatesOf(laggards.get(i));
      ofShard.startInShares(nowNanos);
      if (ofShard.areEmpty()) {
        window.rejoin(laggards.get(i), nowNanos);
      }
    }
    common.startInShares(nowNanos);
    window.probe(nowNanos);
    for (int i = 0; i < ofRoutes.size(); i++) {
      Gate gate = ofRoutes.get(i);
      // The first is that of other applications. They give way while our own requests wait.
      int size = i == 0 && !common.room.isLeft() ? Math.ceilDiv(routeWindow(), 8) : routeWindow();
      gate.room().beginTurn(nowNanos, routeWindow(), size);
      while (gate.startNext(nowNanos)) {}
    }
  }

  private Gates gatesOf(ShardWindow laggard) {
    while (ofShards.size() <= laggard.number()) {
      ofShards.add(new Gates(laggard.size(), (kind, room) -> newGate(kind, room, common.of(kind))));
    }
    return ofShards.get(laggard.number());
  }

  private Gate newGate(RequestClass kind, Room room, @Nullable Gate before) {
    gates.add(new Gate(gates.size(), kind, room, before, timings, limits, waiters));
    return gates.getLast();
  }

  private int routeWindow() {
    return Math.ceilDiv(limits.maxInFlight(), ROUTE_WINDOWS);
  }
}
