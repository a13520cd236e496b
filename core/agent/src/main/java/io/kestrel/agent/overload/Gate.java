package io.kestrel.agent.overload;

import io.kestrel.agent.overload.Admission.Verdict;
import io.kestrel.agent.settings.Limits;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Timings;
import java.util.ArrayDeque;

/**
 * Lets one class of request through to the nodes, no more than they can work on. The rest wait
 * here, and the senders take turns.
 *
 * <p>A stall or a burst leaves a backlog that drains by itself, so a gate is patient at first. Only
 * a backlog that outgrows its time or its memory is an overload, and is then kept short.
 */
public final class Gate {
  /** Time for the backlog of a 2 s stall to drain at four fifths of capacity. */
  private static final long LONGEST_LATE_NANOS = 10_000_000_000L;

  /** The work that a backlog may hold. At nodes of the usual speed, that fills its memory. */
  private static final long BACKLOG_NANOS = 2_000_000_000;

  /** That bound counts only once a request has really waited this long. */
  private static final long FORESIGHT_NANOS = 1_000_000_000;

  /** An overload ends with a period in which under one request in 20 was refused. */
  private static final long PERIOD_NANOS = 600_000_000;

  private static final int STARTED_PER_REFUSAL = 20;

  /** In an overload, the backlogs hold the calls of this many turns. */
  private static final int WAITING_TURNS = 2;

  /** A refusal is this much cheaper than a call, so a turn has time for more of them. */
  private static final int REFUSALS_PER_CALL = 16;

  private static final int GIVING_WAY = 8;
  private static final int CALLS_IN_A_ROW = 8;
  private static final int LEAST_SENDER_CALLS = 32;

  /** A sender may also start a call for each span of this length in the last turn. */
  private static final long SENDER_CALL_NANOS = 50_000;

  private final RequestClass kind;
  private final long patienceNanos;
  private final Admission.Waiters waiters;
  private final CallsInFlight inFlight = new CallsInFlight();
  private final ArrayDeque<WaitingRequests> backlogs = new ArrayDeque<>();
  private final WaitingRequests.Blocks memory = new WaitingRequests.Blocks();
  private final Message request = new Message();
  private final Arrival arrival = new Arrival();
  private Limits limits;
  private int places;

  /** It follows a cut slowly, or a heavy sender's backlog would leave the others no room. */
  private int backlogPlaces;

  private int window;
  private int waiting;
  private long turn;
  private int turnCalls;
  private long turnEndNanos;
  private long senderCalls = LEAST_SENDER_CALLS;

  /** Whether requests wait for room, so that a new one may not pass them. */
  private boolean crowded;

  private boolean givesWay;
  private boolean shedding;
  private boolean late;
  private long longestNanos;
  private long promptNanos;
  private long periodStartNanos;
  private long started;
  private long refused;

  Gate(RequestClass kind, Timings timings, Limits limits, Admission.Waiters waiters) {
    this.kind = kind;
    patienceNanos = kind.patienceNanos(timings);
    this.limits = limits;
    this.waiters = waiters;
    places = limits.maxInFlight();
    backlogPlaces = places;
    window = callsPerTurn();
  }

  void reconfigure(Limits limits) {
    this.limits = limits;
    places = limits.maxInFlight();
    backlogPlaces = places;
  }

  /** Its turns, and its backlog in an overload, are sized for this many places. */
  void resize(int places) {
    this.places = places;
    backlogPlaces = Math.max(places, backlogPlaces - backlogPlaces / 8);
  }

  /** While it gives way, it starts an eighth as many calls in a turn. */
  void giveWay(boolean givesWay) {
    this.givesWay = givesWay;
  }

  boolean isShedding() {
    return shedding;
  }

  /** Whether a request has been waiting here for longer than an overload would let it. */
  boolean isLate() {
    return late && !backlogs.isEmpty();
  }

  boolean isCrowded() {
    return crowded;
  }

  boolean hasSurplus() {
    return inFlight.all() > window;
  }

  /** Begins an overload once slow nodes could not work the backlog off in time. */
  void foresee(Pace pace, long nowNanos) {
    if (isLate()
        && longestNanos > FORESIGHT_NANOS
        && pace.steadyNanos() > FORESIGHT_NANOS / 2
        && pace.lagNanos() > 0
        && waiting > pace.callsIn(BACKLOG_NANOS)) {
      beginShedding(nowNanos);
    }
  }

  /** Starts a request that has just been read, keeps a copy of it, or refuses it. */
  Verdict offer(WaitingRequests backlog, Message request, Arrival arrival, int priority) {
    if (arrival.readNanos - arrival.arrivedNanos > patienceNanos) {
      return Verdict.REFUSE;
    }
    if (mayPass(backlog)) {
      countCall(backlog);
      return Verdict.SERVE;
    }
    if (refuses(backlog, priority, arrival.readNanos)) {
      return Verdict.REFUSE;
    }
    if (backlog.size() == 0) {
      promptNanos = backlogs.isEmpty() ? arrival.readNanos : promptNanos;
      backlogs.add(backlog);
    }
    backlog.add(request, arrival, memory);
    waiting++;
    return Verdict.WAIT;
  }

  /**
   * Whether a request is one too many, and then counts it. A sender may have twice as many waiting
   * as there is room left, so the heaviest are refused first. Priority 0 sees half as much room
   * again as priority 10.
   */
  private boolean refuses(WaitingRequests backlog, int priority, long nowNanos) {
    long fillings = memory.usedBytes() / kind.waitingBytes(limits.maxInFlight());
    if (fillings > 0) {
      beginShedding(nowNanos);
    }
    long room = (long) WAITING_TURNS * callsPerTurn(backlogPlaces) * (30 - priority) / 20 - waiting;
    boolean excess = shedding && (backlog.size() > Math.max(0, 2 * room) || fillings > 1);
    refused += excess ? 1 : 0;
    return excess;
  }

  /** A request that was withheld on our report shows an overload as a refusal does. */
  void countWithheld() {
    refused++;
  }

  /** Takes a place for a request that is to be served, which {@link #leave} gives back. */
  public int enter() {
    started++;
    return inFlight.enter();
  }

  public void leave(int place) {
    inFlight.leave(place);
  }

  /**
   * Refuses what has waited too long, and starts what there is room for.
   *
   * @param window how many calls may be in flight
   * @param stuckNanos after one to two times this, a call waits for a disk or a site and in no
   *     queue, so it leaves the window
   */
  void endTurn(long nowNanos, int window, long stuckNanos) {
    this.window = window;
    inFlight.age(nowNanos, stuckNanos);
    // A flood adds no more to a turn than the other senders bring, so their waits hardly grow.
    senderCalls =
        LEAST_SENDER_CALLS + turnCalls / 2 + Math.abs(nowNanos - turnEndNanos) / SENDER_CALL_NANOS;
    turnEndNanos = nowNanos;
    turnCalls = 0;
    turn++;
    if (shedding && nowNanos - periodStartNanos >= PERIOD_NANOS) {
      shedding = refused * STARTED_PER_REFUSAL > started;
      beginPeriod(nowNanos);
    }
    if (!backlogs.isEmpty()) {
      expire(nowNanos);
      startWaiting();
    }
    crowded = !backlogs.isEmpty() && !hasRoom();
  }

  private void expire(long nowNanos) {
    long limitNanos = 1_000_000L * kind.delayFactor * limits.queueDelayMillis();
    longestNanos = 0;
    int refusals = REFUSALS_PER_CALL * callsPerTurn();
    for (int left = backlogs.size(); left > 0; left--) {
      WaitingRequests backlog = backlogs.remove();
      longestNanos = Math.max(longestNanos, nowNanos - backlog.oldestReadNanos());
      while (shedding
          && backlog.size() > 0
          && nowNanos - backlog.oldestReadNanos() > Math.min(limitNanos, patienceNanos)
          && refusals-- > 0) {
        refused++;
        pass(backlog, Verdict.REFUSE);
      }
      requeue(backlog);
    }
    late = longestNanos > limitNanos;
    promptNanos = late ? promptNanos : nowNanos;
    if (longestNanos > patienceNanos || nowNanos - promptNanos > LONGEST_LATE_NANOS) {
      beginShedding(nowNanos);
    }
  }

  private void startWaiting() {
    for (int idle = 0; idle < backlogs.size() && hasRoom(); ) {
      WaitingRequests backlog = backlogs.remove();
      int calls = 0;
      for (; calls < CALLS_IN_A_ROW && backlog.size() > 0 && mayStart(backlog); calls++) {
        countCall(backlog);
        pass(backlog, Verdict.SERVE);
      }
      idle = calls == 0 ? idle + 1 : 0;
      requeue(backlog);
    }
  }

  private void pass(WaitingRequests backlog, Verdict verdict) {
    backlog.remove(request, arrival, memory);
    waiting--;
    arrival.verdict = verdict;
    waiters.onTurn(backlog.connection, request, arrival);
  }

  private void requeue(WaitingRequests backlog) {
    if (backlog.size() > 0) {
      backlogs.add(backlog);
    }
  }

  private boolean mayPass(WaitingRequests backlog) {
    return !crowded && backlog.size() == 0 && mayStart(backlog);
  }

  private boolean mayStart(WaitingRequests backlog) {
    return hasRoom() && (backlog.turn != turn || backlog.started < senderCalls);
  }

  private boolean hasRoom() {
    return turnCalls < callsPerTurn()
        && inFlight.recent() < window
        && inFlight.all() < limits.maxInFlight();
  }

  private void countCall(WaitingRequests backlog) {
    backlog.started = backlog.turn == turn ? backlog.started + 1 : 1;
    backlog.turn = turn;
    turnCalls++;
  }

  private int callsPerTurn() {
    return callsPerTurn(places);
  }

  private int callsPerTurn(int places) {
    return Math.ceilDiv(kind.callsPerTurn(places), givesWay ? GIVING_WAY : 1);
  }

  private void beginShedding(long nowNanos) {
    if (!shedding) {
      shedding = true;
      beginPeriod(nowNanos);
    }
  }

  private void beginPeriod(long nowNanos) {
    periodStartNanos = nowNanos;
    started = 0;
    refused = 0;
  }
}
