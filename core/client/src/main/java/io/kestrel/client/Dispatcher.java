package io.kestrel.client;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CallBounds;
import io.kestrel.protocol.Fate;
import io.kestrel.protocol.Operation;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ReplyHead;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToNode;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes each call through its attempts, waits and deadline to exactly one answer. */
final class Dispatcher {
  static final int MAX_CALLS = 1 << 17;

  private static final int EXPECTED_AT_ONCE = 64;
  private static final long RETRY_NANOS = 10_000_000;

  /** Few enough that unknown IMSIs at a lone site leave the other AIRs their places. */
  private static final int MAX_WAITING_AIRS = 256;

  private static final Answer BUSY = Refusal.BUSY.answer();

  private record Held(long untilNanos, Call call, Answer answer) {}

  private final NodeClient client;
  private final Timings timings;
  private final Function<Call, @Nullable ShardLink> router;
  private final ReplicaMap replicas;
  private final VectorOrder order;
  private final CallRing calls = new CallRing();
  final FlatCalls flat;
  private final Decoder expected = new Decoder();
  private final int[] expectedSlots = new int[EXPECTED_AT_ONCE];
  private final Call[] expectedCalls = new Call[EXPECTED_AT_ONCE];
  private final ArrayDeque<Call> waiting = new ArrayDeque<>();

  /** Answered at the end of the turn, so that a caller is never re-entered. */
  private final ArrayDeque<Call> refused = new ArrayDeque<>();

  /** None is held past its call's deadline. */
  private final PriorityQueue<Held> held =
      new PriorityQueue<>((one, other) -> Long.signum(one.untilNanos - other.untilNanos));

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  private long lastRetryNanos;
  private int waitingAirs;
  private boolean closed;

  Dispatcher(
      NodeClient client,
      int site,
      Function<Call, @Nullable ShardLink> router,
      ReplicaMap replicas) {
    this.client = client;
    this.timings = client.timings();
    this.router = router;
    this.replicas = replicas;
    order = new VectorOrder(site);
    flat = new FlatCalls(client, this, replicas, order, calls);
  }

  void start(Call call, long nowNanos) {
    call.startedNanos = nowNanos;
    call.deadlineNanos = deadlineOf(nowNanos);
    call.passedAtStart = order.passed();
    boolean taken = takesAnother();
    calls.add(call);
    if (!CallBounds.hold(call.request)) {
      // It would close the link under every other call, or stop a node that shares our process.
      held.add(new Held(nowNanos, call, Refusal.OUT_OF_BOUNDS.answer()));
    } else if (!taken) {
      enqueue(refused, call);
    } else {
      attempt(call, nowNanos);
    }
  }

  boolean takesAnother() {
    return !closed && calls.size() < MAX_CALLS;
  }

  long deadlineOf(long startedNanos) {
    return startedNanos + timings.callNanos() + 2 * timings.roundTripNanos();
  }

  /**
   * A call has left the processor's cache when its answer comes. The loads of each loop overlap.
   */
  void expect(Decoder messages) {
    while (messages.remaining() > 0) {
      int slots = 0;
      int objects = 0;
      while (slots + objects < EXPECTED_AT_ONCE && messages.remaining() > 0) {
        long number =
            messages.getSized(expected).takeIf(ReplyHead.TAG)
                ? Call.numberOf(ReplyHead.readId(expected))
                : -1;
        int slot = calls.slotOf(number);
        Call call = slot == CallRing.NO_SLOT ? calls.get(number) : null;
        if (slot != CallRing.NO_SLOT) {
          expectedSlots[slots++] = slot;
        } else if (call != null) {
          expectedCalls[objects++] = call;
        }
      }
      if (slots > 0) {
        flat.expect(expectedSlots, slots);
      }
      long sum = 0;
      for (int i = 0; i < objects; i++) {
        sum += expectedCalls[i].arrivedNanos;
      }
      // Only now a call that depends on a record's class, which is itself a miss.
      for (int i = 0; i < objects; i++) {
        sum += expectedCalls[i].fetch();
      }
      fetched = sum;
    }
  }

  /** The decoder is behind the reply's tag. */
  void onReply(ShardLink from, Decoder reply, long nowNanos) {
    long id = ReplyHead.readId(reply);
    int start = reply.position();
    if (!flat.takes(from, id, reply)) {
      reply.rewind(start);
      onReply(from, id, Answer.decode(reply), ReplyHead.readSuccessor(reply), nowNanos);
    }
  }

  private void onReply(ShardLink from, long id, Answer answer, long successor, long nowNanos) {
    if (id == Window.PROBE_ID) {
      from.onTaken(from.probe);
      return;
    }
    Call call = flat.call(Call.numberOf(id));
    if (call != null && call.abandoned && call.isSettledBy(answer)) {
      settle(call, answer);
      return;
    }
    if (call == null || call.shard != from || call.attemptId() != id) {
      // The attempt was abandoned. A late ULA from it might follow its own CLR.
      return;
    }
    from.onTaken(call.position);
    call.successor = successor;
    endAttempt(call, from);
    if (Refusal.NOT_HERE.matches(answer)) {
      call.declinedSites |= 1 << from.link.peer().site();
      attempt(call, nowNanos);
    } else if (call.turnsToStoring(answer) || asksAnotherSite(call, from, answer, nowNanos)) {
      attempt(call, nowNanos);
    } else if (!order.passes(call, answer)) {
      call.abandoned |= Fate.mayHaveWritten(call.request, answer);
      attemptAgain(call, nowNanos);
    } else {
      if (answer instanceof Answer.Refused(Refusal reason)) {
        call.refusedAs = reason;
        if (needsAnotherSite(call)
            && waitingAirs < MAX_WAITING_AIRS
            && waits(call, from, nowNanos)) {
          putOff(call, nowNanos);
          return;
        }
      }
      conclude(call, answer, nowNanos);
    }
  }

  /** Whether it is an AIR that needs another site, as for a new subscriber or a card far ahead. */
  private static boolean needsAnotherSite(Call call) {
    return call.refusedAs == Refusal.VECTORS_UNAVAILABLE
        && call.request instanceof Request.Authenticate;
  }

  /** Ends a call whatever its other attempts have said or will say. */
  private void settle(Call call, Answer answer) {
    if (call.shard != null) {
      endAttempt(call, call.shard);
    }
    held.removeIf(one -> one.call.equals(call));
    finish(call, answer);
  }

  /** The site that took a registration may know its order with a PUR, though no other does. */
  private boolean asksAnotherSite(Call call, ShardLink from, Answer answer, long nowNanos) {
    if (!Refusal.STRAGGLER.matches(answer) || !(call.request instanceof PeerReport.Purge pur)) {
      return false;
    }
    call.declinedSites |= 1 << from.link.peer().site();
    if (!call.secondRound && router.apply(call) == null) {
      // A later ULR may have come meanwhile, and each try bounds the PUR's arrival anew.
      call.secondRound = true;
      call.declinedSites = 0;
    }
    long ageNanos = Math.max(1, nowNanos - call.startedNanos);
    call.carry(new PeerReport.Purge(pur.imsi(), pur.hostKey(), ageNanos));
    return router.apply(call) != null;
  }

  /** Gives up some of the attempts at a shard, and tries their calls elsewhere. */
  void abandon(ShardLink shard, Predicate<Call> which, long nowNanos) {
    if (shard.attempts == 0) {
      return;
    }
    flat.unfoldAllAt(shard);
    for (Call call : calls.matching(call -> call.shard == shard && which.test(call))) {
      endAttempt(call, shard);
      call.abandon();
      attemptAgain(call, nowNanos);
    }
  }

  void endTurn(long nowNanos) {
    if (!waiting.isEmpty() && nowNanos - lastRetryNanos >= RETRY_NANOS) {
      retryWaiting(nowNanos);
    }
    for (int left = refused.size(); left > 0; left--) {
      Call call = dequeue(refused);
      call.refusedAs = Refusal.NOT_HERE;
      conclude(call, BUSY, nowNanos);
    }
    while (!held.isEmpty() && nowNanos - held.element().untilNanos >= 0) {
      Held due = held.remove();
      finish(due.call, due.answer);
    }
    order.forgetBefore(expireLate(nowNanos));
  }

  /** Returns how many vectors had passed when the oldest call that is left began. */
  private long expireLate(long nowNanos) {
    while (calls.size() > 0) {
      long oldest = calls.oldest();
      int slot = calls.slotOf(oldest);
      if (slot != CallRing.NO_SLOT && nowNanos - deadlineOf(flat.startedNanos(slot)) < 0) {
        return flat.passedAtStart(slot);
      }
      Call call = Objects.requireNonNull(flat.call(oldest));
      if (nowNanos - call.deadlineNanos < 0) {
        return call.passedAtStart;
      }
      expire(call, nowNanos);
    }
    var _ = calls.oldest(); // The ring's start moves up.
    return order.passed();
  }

  private void expire(Call call, long nowNanos) {
    ShardLink shard = call.shard;
    if (shard != null) {
      endAttempt(call, shard);
      call.abandoned = true;
    }
    if (shard != null && !call.secondRound && mayBeAskingForKeys(shard, call)) {
      calls.remove(call.number);
      call.secondRound = true;
      call.arrivedNanos += timings.keyLeaseNanos();
      start(call, nowNanos);
    } else {
      call.timedOut |= call.refusedAs == null;
      finish(call, call.honest(BUSY));
    }
  }

  /** After a pause, a lone node holds AIRs for a lease. Vectors are as good that much later. */
  private boolean mayBeAskingForKeys(ShardLink shard, Call call) {
    return call.operation() == Operation.AIR
        && shard.isUsable()
        && replicas.isCutOff(call.partition, shard.link.peer().site());
  }

  void close() {
    closed = true;
  }

  long forEachCallSince(long mark, Consumer<Call> ofCall, FlatCalls.Visitor ofSlot) {
    return calls.forEachFrom(mark, ofCall, ofSlot);
  }

  int inFlight() {
    return calls.size();
  }

  private void retryWaiting(long nowNanos) {
    long elapsedNanos = nowNanos - lastRetryNanos;
    waitingAirs = 0; // Those that go on waiting are counted again.
    for (int left = waiting.size(); left > 0; left--) {
      Call call = dequeue(waiting);
      if (!call.answered) {
        call.waitedNanos += elapsedNanos;
        call.declinedSites = 0;
        attemptAgain(call, nowNanos);
      }
    }
    lastRetryNanos = nowNanos;
  }

  private void attemptAgain(Call call, long nowNanos) {
    if (call.couldUndoAnother(timings, nowNanos)) {
      putOff(call, nowNanos);
    } else {
      attempt(call, nowNanos);
    }
  }

  private void putOff(Call call, long nowNanos) {
    if (waiting.isEmpty()) {
      lastRetryNanos = nowNanos;
    }
    waitingAirs += needsAnotherSite(call) ? 1 : 0;
    enqueue(waiting, call);
  }

  void attempt(Call call, long nowNanos) {
    ShardLink shard = router.apply(call);
    boolean stale = nowNanos - call.arrivedNanos >= timings.callNanos();
    if (!stale && waits(call, shard, nowNanos)) {
      putOff(call, nowNanos);
    } else if (shard != null && !stale && !shard.link.isFull()) {
      call.shard = shard;
      call.attempts++;
      call.passedAtAttempt = order.passed();
      call.position = shard.onAttempt();
      long arrivedNanos = shard.clock.toPeer(call.arrivedNanos);
      try {
        shard.link.send(new ToNode.Call(call.attemptId(), arrivedNanos, call.request));
      } catch (RuntimeException | StackOverflowError fault) {
        client.bulkhead().contain(fault, "a call was not sent");
        endAttempt(call, shard);
        enqueue(refused, call);
      }
    } else {
      // A full link is overload. Spilling it to another site would only spread that.
      call.timedOut = stale;
      enqueue(refused, call);
    }
  }

  private boolean waits(Call call, @Nullable ShardLink shard, long nowNanos) {
    if (shard == null) {
      return call.waitedNanos < timings.suspectNanos();
    }
    // A replica that is cut off refuses at once, and learns only later that its links are back.
    return (call.operation().failover.awaitsLinks || needsAnotherSite(call))
        && call.target == null
        && nowNanos - call.arrivedNanos < timings.electionNanos()
        && replicas.isCutOff(call.partition, shard.link.peer().site());
  }

  private static void enqueue(ArrayDeque<Call> queue, Call call) {
    call.queued = true;
    queue.add(call);
  }

  private static Call dequeue(ArrayDeque<Call> queue) {
    Call call = queue.remove();
    call.queued = false;
    return call;
  }

  private void endAttempt(Call call, ShardLink shard) {

    shard.attempts--;
    call.shard = null;
  }

  private void conclude(Call call, Answer outcome, long nowNanos) {
    if (call.answered) {
      return;
    }
    Answer answer = call.honest(outcome);
    long holdNanos = call.holdNanos(answer, timings, nowNanos);
    if (holdNanos > 0) {
      held.add(new Held(nowNanos + holdNanos, call, answer));
    } else {
      finish(call, answer);
    }
  }

  private void finish(Call call, Answer answer) {
    call.answered = true;
    calls.remove(call.number);
    try {
      call.end(answer);
    } catch (RuntimeException | StackOverflowError fault) {
      client.bulkhead().contain(fault, "an answer is lost");
    }
  }
}
