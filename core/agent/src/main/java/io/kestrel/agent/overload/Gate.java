package io.kestrel.agent.overload;

import io.kestrel.agent.overload.Admission.Verdict;
import io.kestrel.agent.settings.Limits;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Timings;
import java.util.ArrayDeque;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds the requests of one class for which there is no room yet. The senders take turns.
 *
 * <p>A stall or a burst leaves a backlog that drains by itself, so a gate is patient at first. Only
 * a backlog that outgrows its time or its memory is an overload, and is then kept short.
 *
 * <p>While no other site has room, a gate refuses only as requests arrive. Phones that it refused
 * together would all try again together, and leave it idle in between (journal/comeback.md).
 */
public final class Gate {
  /** A backlog of more work than this would outlast its senders' patience. */
  private static final long BACKLOG_NANOS = 1_500_000_000;

  /** No load makes a turn this long, so the thread has stood still. */
  private static final long PAUSE_NANOS = 1_000_000_000;

  /** Only a backlog this old has shown the pace of the nodes. */
  private static final long PACED_NANOS = 500_000_000;

  /** Time for the backlog of a 2 s stall to drain at four fifths of capacity. */
  private static final long LONGEST_LATE_NANOS = 10_000_000_000L;

  /** An overload ends with a period in which under one request in 20 was refused. */
  private static final long PERIOD_NANOS = 600_000_000;

  private static final int STARTED_PER_REFUSAL = 20;

  /** In an overload, the waiting senders share this many windows. */
  private static final int WAITING_WINDOWS = 2;

  /**
   * While no site has room, so much work is kept for the gaps between waves of phones. It shrinks
   * slowly, since all are refused while it does, and they would return together.
   */
  private static final long FIRST_WAVE_BACKLOG_NANOS = 1_200_000_000;

  private static final long LASTING_WAVE_BACKLOG_NANOS = 500_000_000;
  private static final int NANOS_FOR_EACH_OF_SHRINKING = 17;

  /** So many of a sender's requests may always wait, since they come in bunches. */
  private static final int LEAST_SHARE = 8;

  /** A turn refuses no more of a long backlog than this, since the next site gets the repeats. */
  private static final int REFUSED_WINDOWS = 4;

  /**
   * A sender's calls start in a row, while all that they need is in the cache. Between these
   * bounds, each sender has its turn within half a window.
   */
  private static final int LEAST_IN_A_ROW = 4;

  private static final int MOST_IN_A_ROW = 16;

  /** So many backlogs, as behind relays, are not looked through in every short turn. */
  private static final int MANY_BACKLOGS = 64;

  private static final long LOOK_GAP_NANOS = 4_000_000;

  /** By it, each sender keeps its backlog. */
  private final int index;

  private final RequestClass kind;
  private final Room room;
  private final boolean ofAShard;
  private final long patienceNanos;
  private final Admission.Waiters waiters;
  private final ArrayDeque<WaitingRequests> backlogs = new ArrayDeque<>();
  private final Blocks memory;
  private final byte[] inHand = new byte[Message.MAX_BYTES];
  private final HotSubscribers hotSubscribers = new HotSubscribers();
  private final Message request = new Message();
  private final Arrival arrival = new Arrival();
  private @Nullable Gate updates;
  private int mostInFlight;
  private long mostBytes;
  private long delayNanos;
  private int inFlight;
  private int waiting;
  private int inARow;
  private int longestRow = LEAST_IN_A_ROW;
  private boolean overloaded;
  private boolean late;
  private boolean lastResort;
  private long wavePlaces;
  private long turnNanos;
  private boolean hasTurned;
  private long lookedNanos;
  private long graceNanos;
  private long overloadStartNanos;
  private long promptNanos;
  private long periodStartNanos;
  private long started;
  private long refused;

  /** The gate of a lagging shard shares the memory of the common one that is {@code before} it. */
  Gate(
      int index,
      RequestClass kind,
      Room room,
      @Nullable Gate before,
      Timings timings,
      Limits limits,
      Admission.Waiters waiters) {
    this.index = index;
    ofAShard = before != null;
    memory = before == null ? new Blocks() : before.memory;
    this.kind = kind;
    this.room = room;
    this.waiters = waiters;
    patienceNanos = kind.patienceNanos(timings);
    reconfigure(limits);
  }

  void reconfigure(Limits limits) {
    mostInFlight = kind.mostInFlight(limits.maxInFlight());
    mostBytes = kind.waitingBytes(limits.maxInFlight());
    delayNanos = 1_000_000L * kind.delayFactor * limits.queueDelayMillis();
  }

  void giveWayTo(Gate ofUpdates) {
    updates = ofUpdates;
  }

  boolean isEmpty() {
    return waiting == 0;
  }

  RequestClass kind() {
    return kind;
  }

  Room room() {
    return room;
  }

  boolean isOverloaded() {
    return overloaded;
  }

  /** Whether what another site sent on would only have to wait or be refused here. */
  boolean isFull() {
    return overloaded || late;
  }

  /** Says whether every other site is full, so that a refused request has nowhere to go. */
  void setLastResort(boolean lastResort) {
    this.lastResort = lastResort;
  }

  /** Whether a new request would start at once. An update ends work that is under way. */
  boolean isOpen() {
    return waiting == 0
        && inFlight < mostInFlight
        && (kind == RequestClass.UPDATE ? room.isNearlyLeft() : room.isLeft());
  }

  /** Whether a request is refused because it may have spent its longest wait in our socket. */
  boolean isStale(Arrival arrival) {
    return arrival.readNanos - arrival.arrivedNanos > patienceNanos
        && !servesAnyAge(arrival.readNanos);
  }

  /**
   * After our own pause, a socket's youngest requests look as old as its oldest. Vectors are as
   * good late as early, so all AIRs are served unless that is an overload.
   */
  private boolean servesAnyAge(long nowNanos) {
    return kind == RequestClass.AUTHENTICATION
        && !overloaded
        && (graceNanos > 0 || sinceLastTurn(nowNanos) > PAUSE_NANOS);
  }

  private long sinceLastTurn(long nowNanos) {
    return hasTurned ? nowNanos - turnNanos : 0;
  }

  /**
   * Starts a request that has just been read, keeps a copy of it, or refuses it.
   *
   * @param priority 0 has half as large a share again as 10
   * @param subscriber gives its hash, if a flood for one is to make nobody else late
   */
  Verdict offer(
      Sender sender,
      Message request,
      Arrival arrival,
      int priority,
      @Nullable ToLongFunction<Message> subscriber) {
    if (sender.leaving) {
      return Verdict.REFUSE;
    }
    if (!ofAShard && isStale(arrival)) {
      beginOverload(arrival.readNanos);
      arrival.excess = true;
      refused++;
      return Verdict.REFUSE;
    }
    if (isOpen() && mayStart(sender)) {
      room.take();
      started++;
      return Verdict.SERVE;
    }
    WaitingRequests backlog = sender.backlog(index);
    if (memory.usedBytes() > mostBytes) {
      beginOverload(arrival.readNanos);
    }
    arrival.excess =
        overloaded && (isBeyondShare(backlog, priority) || memory.usedBytes() > 2 * mostBytes);
    if (arrival.excess
        || (overloaded && sender.isSample(request.endToEndId(), arrival.readNanos))
        || (subscriber != null
            && isFull()
            && hotSubscribers.isHot(subscriber.applyAsLong(request), arrival.readNanos))) {
      refused++;
      return Verdict.REFUSE;
    }
    if (backlog.size() == 0) {
      backlog.selfMade = false;
      backlogs.add(backlog);
    }
    backlog.add(request, arrival, memory);
    waiting++;
    return Verdict.WAIT;
  }

  /** Counts requests that were refused along with another, or withheld on our report. */
  public void countRefused(int requests) {
    refused += requests;
  }

  /** Counts a request that is being served, until {@link #leave}. */
  public void enter() {
    inFlight++;
  }

  public void leave() {
    inFlight--;
  }

  /** Decides whether this is an overload, and refuses what has waited too long. */
  void review(long nowNanos) {
    long elapsedNanos = sinceLastTurn(nowNanos);
    graceNanos =
        elapsedNanos > PAUSE_NANOS ? BACKLOG_NANOS : Math.max(0, graceNanos - elapsedNanos);
    hasTurned = true;
    turnNanos = nowNanos;
    if (overloaded && nowNanos - periodStartNanos >= PERIOD_NANOS) {
      overloaded = refused * STARTED_PER_REFUSAL > started;
      beginPeriod(nowNanos);
    }
    long shrunkNanos =
        overloaded ? (nowNanos - overloadStartNanos) / NANOS_FOR_EACH_OF_SHRINKING : 0;
    long waveNanos = Math.max(LASTING_WAVE_BACKLOG_NANOS, FIRST_WAVE_BACKLOG_NANOS - shrunkNanos);
    wavePlaces = lastResort ? room.callsIn(waveNanos) : 0;
    longestRow =
        Math.clamp(room.window() / (2 * backlogs.size() + 1), LEAST_IN_A_ROW, MOST_IN_A_ROW);
    if (backlogs.size() < MANY_BACKLOGS || nowNanos - lookedNanos >= LOOK_GAP_NANOS) {
      lookedNanos = nowNanos;
      reviewBacklogs(nowNanos);
    }
  }

  private void reviewBacklogs(long nowNanos) {
    long longestNanos = 0;
    int waitingForUs = 0;
    int refusals = REFUSED_WINDOWS * room.window();
    for (int left = backlogs.size(); left > 0; left--) {
      WaitingRequests backlog = backlogs.remove();
      backlog.selfMade |= !mayStart(backlog.sender) && backlog.sender.isBehind();
      while (backlog.sender.leaving && backlog.size() > 0) {
        pass(backlog, Verdict.REFUSE);
      }
      long waitNanos = backlog.waitNanos(nowNanos);
      int before = backlog.size();
      for (; refusals > 0 && hasExpired(backlog, nowNanos); refusals--) {
        pass(backlog, Verdict.REFUSE);
      }
      if (!backlog.selfMade) {
        longestNanos = Math.max(longestNanos, waitNanos);
        refused += before - backlog.size();
        waitingForUs += backlog.size();
      }
      if (backlog.size() > 0) {
        backlogs.add(backlog);
      }
    }
    late = longestNanos > delayNanos;
    promptNanos = late ? promptNanos : nowNanos;
    if (longestNanos > patienceNanos
        || (longestNanos > PACED_NANOS && waitingForUs > room.callsIn(BACKLOG_NANOS))
        || nowNanos - promptNanos > LONGEST_LATE_NANOS) {
      beginOverload(nowNanos);
    }
  }

  /** Starts the next sender's oldest request, if there is one and it has room. */
  boolean startNext(long nowNanos) {
    if (waiting == 0 || !hasRoom() || !turnToOneThatMayStart()) {
      return false;
    }
    WaitingRequests backlog = backlogs.getFirst();
    if (backlog.size() == 1 || ++inARow >= longestRow) {
      inARow = 0;
      backlogs.remove();
      if (backlog.size() > 1) {
        backlogs.add(backlog);
      }
    }
    room.take();
    pass(backlog, isGivenUp(backlog, nowNanos) ? Verdict.REFUSE : Verdict.SERVE);
    return true;
  }

  private boolean turnToOneThatMayStart() {
    for (int left = backlogs.size(); left > 0; left--) {
      if (mayStart(backlogs.getFirst().sender) && !givesWay(backlogs.getFirst())) {
        return true;
      }
      backlogs.add(backlogs.remove());
      inARow = 0;
    }
    return false;
  }

  /**
   * Each attach that begins adds an update, which costs several times as much. So a host whose
   * updates are waiting ends those attaches before it begins more.
   */
  private boolean givesWay(WaitingRequests backlog) {
    return updates != null
        && isFull()
        && backlog.size() > LEAST_SHARE
        && backlog.sender.backlog(updates.index).size() > 0;
  }

  private boolean mayStart(Sender sender) {
    return kind == RequestClass.RELAYED || sender.hasRoomForAnswers();
  }

  /** The memory is shared as the places are, since all are refused once it is full. */
  private boolean isBeyondShare(WaitingRequests backlog, int priority) {
    long places = Math.max((long) WAITING_WINDOWS * room.window(), wavePlaces);
    long allShares = Math.max((long) LEAST_SHARE * backlogs.size(), places);
    long parts = 20L * backlogs.size();
    return parts * backlog.size() > allShares * (30 - priority)
        || (backlog.size() > LEAST_SHARE
            && parts * backlog.usedBytes() > mostBytes * (30 - priority));
  }

  private boolean hasExpired(WaitingRequests backlog, long nowNanos) {
    boolean sentOn = overloaded && !lastResort && backlog.size() > LEAST_SHARE;
    return (sentOn && backlog.waitNanos(nowNanos) > delayNanos) || isGivenUp(backlog, nowNanos);
  }

  /** An overload has no time for a request whose sender may have stopped waiting. */
  private boolean isGivenUp(WaitingRequests backlog, long nowNanos) {
    return (overloaded ? backlog.ageNanos(nowNanos) : backlog.waitNanos(nowNanos)) > patienceNanos;
  }

  private void pass(WaitingRequests backlog, Verdict verdict) {
    backlog.remove(request, inHand, arrival, memory);
    waiting--;
    started += verdict == Verdict.SERVE ? 1 : 0;
    arrival.waited = true;
    arrival.atShard = ofAShard;
    arrival.verdict = verdict;
    waiters.onTurn(backlog.sender.connection, request, arrival);
  }

  private boolean hasRoom() {
    return room.isLeft() && inFlight < mostInFlight;
  }

  private void beginOverload(long nowNanos) {
    if (!overloaded) {
      overloaded = true;
      overloadStartNanos = nowNanos;
      beginPeriod(nowNanos);
    }
  }

  private void beginPeriod(long nowNanos) {
    periodStartNanos = nowNanos;
    started = 0;
    refused = 0;
  }
}
