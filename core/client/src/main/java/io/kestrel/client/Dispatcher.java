package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.util.ArrayDeque;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes each call through its attempts, waits and deadline to exactly one answer. */
final class Dispatcher {
  static final int MAX_CALLS = 1 << 17;

  private static final long RETRY_NANOS = 10_000_000;
  private static final Answer BUSY = Refusal.BUSY.answer();

  private final Timings timings;
  private final Function<Call, @Nullable ShardLink> router;
  private final CallRing calls = new CallRing();
  private final ArrayDeque<Call> waiting = new ArrayDeque<>();

  /** Answered at the end of the turn, so that a caller is never re-entered. */
  private final ArrayDeque<Call> refused = new ArrayDeque<>();

  private long lastRetryNanos;

  Dispatcher(Timings timings, Function<Call, @Nullable ShardLink> router) {
    this.timings = timings;
    this.router = router;
  }

  void start(Call call, long nowNanos) {
    call.deadlineNanos = nowNanos + timings.callNanos() + 2 * timings.roundTripNanos();
    calls.add(call);
    if (calls.size() > MAX_CALLS) {
      enqueue(refused, call);
    } else {
      attempt(call, nowNanos);
    }
  }

  void onReply(ShardLink from, ToAgent.Reply reply, long nowNanos) {
    Call call = calls.get(Call.numberOf(reply.id()));
    if (call == null || call.shard != from || call.attemptId() != reply.id()) {
      // The attempt was abandoned. A late ULA from it might follow its own CLR.
      return;
    }
    endAttempt(call, from);
    if (Refusal.NOT_HERE.matches(reply.answer())) {
      call.declinedSites |= 1 << from.link.peer().site();
      attempt(call, nowNanos);
    } else if (call.mayHappenTwice() && !(reply.answer() instanceof Answer.Refused)) {
      // By the deadline the abandoned copy has expired, and cannot undo the caller's next change.
      call.heldAnswer = reply.answer();
    } else {
      finish(call, reply.answer());
    }
  }

  /** Gives up some of the attempts at a shard, and tries their calls elsewhere. */
  void abandon(ShardLink shard, Predicate<Call> which, long nowNanos) {
    if (shard.attempts == 0) {
      return;
    }
    for (Call call : calls.matching(call -> call.shard == shard && which.test(call))) {
      endAttempt(call, shard);
      call.abandoned = true;
      attempt(call, nowNanos);
    }
  }

  void endTurn(long nowNanos) {
    if (!waiting.isEmpty() && nowNanos - lastRetryNanos >= RETRY_NANOS) {
      retryWaiting(nowNanos);
    }
    for (int left = refused.size(); left > 0; left--) {
      finish(dequeue(refused), BUSY);
    }
    Call late;
    while ((late = calls.oldest()) != null && nowNanos - late.deadlineNanos >= 0) {
      if (late.shard != null) {
        endAttempt(late, late.shard);
        late.abandoned = true;
      }
      finish(late, late.heldAnswer != null ? late.heldAnswer : BUSY);
    }
  }

  int inFlight() {
    return calls.size();
  }

  private void retryWaiting(long nowNanos) {
    long elapsedNanos = nowNanos - lastRetryNanos;
    for (int left = waiting.size(); left > 0; left--) {
      Call call = dequeue(waiting);
      if (!call.answered) {
        call.waitedNanos += elapsedNanos;
        call.declinedSites = 0;
        attempt(call, nowNanos);
      }
    }
    lastRetryNanos = nowNanos;
  }

  private void attempt(Call call, long nowNanos) {
    ShardLink shard = router.apply(call);
    boolean stale = nowNanos - call.arrivedNanos >= timings.callNanos();
    if (shard != null && !stale && !shard.link.isFull()) {
      call.shard = shard;
      call.attempts++;
      shard.attempts++;

      long arrivedNanos = shard.clock.toPeer(call.arrivedNanos);
      shard.link.send(new ToNode.Call(call.attemptId(), arrivedNanos, call.request));
    } else if (shard == null && !stale && call.waitedNanos < timings.suspectNanos()) {
      if (waiting.isEmpty()) {
        lastRetryNanos = nowNanos;
      }
      enqueue(waiting, call);
    } else {
      // A full link is overload. Spilling it to another site would only spread that.
      enqueue(refused, call);
    }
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

  private void finish(Call call, Answer answer) {
    if (!call.answered) {
      call.answered = true;
      calls.remove(call);
      call.end(answer);
    }
  }
}
