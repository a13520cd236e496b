package io.kestrel.client;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Fate;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Operation;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Timings;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request, from the caller's asking to its one answer, over any number of attempts. A caller
 * may extend it with all that it keeps of the request, and use it again.
 */
public abstract class Call {
  private static final Request NONE = new Maintenance.GetStatus();

  Request request = NONE;
  private Operation operation = NONE.operation();
  protected long arrivedNanos;

  /** The only shard that may be asked; null if the partition decides. */
  @Nullable Endpoint target;

  int partition = -1;

  /** A bit for each site that may never be asked. */
  int forbiddenSites;

  /** A bit for each site that has said NOT_HERE since the last wait. */
  int declinedSites;

  /** Whether a PUR that no site could place, or an AIR that ran out of time, has begun anew. */
  boolean secondRound;

  long startedNanos;
  long deadlineNanos;

  /** How long it has waited for a replica. */
  long waitedNanos;

  /** Where the attempt under way went. */
  @Nullable ShardLink shard;

  /** Which of the calls on that link it was. */
  long position;

  long number;
  short attempts;

  /** {@link VectorOrder#passed} as the call began, and as the attempt under way did. */
  long passedAtStart;

  long passedAtAttempt;

  /** Whether an attempt was given up without an answer, or its answer was dropped. */
  boolean abandoned;

  boolean answered;

  /** Whether it is in a queue, which may hold it even once its deadline has answered it. */
  boolean queued;

  /** The node's own word, which {@link #honest} may have withdrawn. NOT_HERE if none took it. */
  protected @Nullable Refusal refusedAs;

  protected boolean timedOut;

  /** The new SIM, if the last reply was about one that is in a swap. */
  long successor;

  static Call answering(Consumer<Answer> done) {
    return new Call() {
      @Override
      protected void onAnswer(Request answered, Answer answer) {
        done.accept(answer);
      }
    };
  }

  protected abstract void onAnswer(Request answered, Answer answer);

  /**
   * Brings this record into the processor's cache, by adding up fields that lie far apart. A
   * subclass adds its own.
   */
  protected long fetch() {
    return arrivedNanos + passedAtAttempt + attempts;
  }

  /** Whether it may carry another request, once it has its answer. */
  public final boolean isReusable() {
    return !queued;
  }

  final Call begin(Request next, long nextArrivedNanos) {
    check(!queued && shard == null, "a call is used again only once nothing holds it");
    carry(next);
    arrivedNanos = nextArrivedNanos;
    declinedSites = 0;
    secondRound = false;
    waitedNanos = 0;
    abandoned = false;
    answered = false;
    refusedAs = null;
    timedOut = false;
    successor = Digits.NONE;
    return this;
  }

  /** Takes the cause of failure from a call that was made in this one's place. */
  public final void failAs(Call other) {
    refusedAs = other.refusedAs;
    timedOut = other.timedOut;
  }

  final void carry(Request next) {
    request = next;
    operation = next.operation();
  }

  /** Gives the caller its answer. A spare record keeps no request alive. */
  final void end(Answer answer) {
    Request answered = request;
    request = NONE;
    onAnswer(answered, answer);
  }

  /** The attempt under way is given up, and another follows. */
  void abandon() {
    abandoned = true;
    if (request instanceof Request.UpdateLocation update) {
      carry(update.repeated());
    } else if (request instanceof ImsRequest.Assign sar) {
      carry(sar.via(0)); // Its answer will be held, so an RTR can overtake it.
    }
  }

  /** Goes on to the second step of an SRR for an absent phone, if the answer asks for that. */
  boolean turnsToStoring(Answer answer) {
    if (!Refusal.CONFLICT.matches(answer) || !(request instanceof Request.RouteSms query)) {
      return false;
    }
    carry(query.storing());
    abandoned = false; // No attempt so far could write.
    return true;
  }

  /**
   * Whether this answer holds even if it comes from an attempt that was given up. A write on a
   * version takes effect once, so a node that was only slow can still tell that it did.
   */
  boolean isSettledBy(Answer answer) {
    return (operation == Operation.PUT || operation == Operation.DELETE)
        && !(answer instanceof Answer.Refused);
  }

  /** Names the attempt under way. */
  long attemptId() {
    return attemptId(number, attempts);
  }

  static long attemptId(long number, int attempts) {
    return number << Short.SIZE | attempts & 0xffff;
  }

  static long numberOf(long attemptId) {
    return attemptId >>> Short.SIZE;
  }

  Operation operation() {
    return operation;
  }

  /**
   * How long an answer must wait, so that no copy of the request that is still on its way can undo
   * what the caller does next.
   */
  long holdNanos(Answer answer, Timings timings, long nowNanos) {
    long untilExpiryNanos = deadlineNanos - nowNanos;
    if (!Refusal.FATE_UNKNOWN.matches(answer)) {
      return mayHappenTwice() && !(answer instanceof Answer.Refused) ? untilExpiryNanos : 0;
    }
    return switch (operation().doubt) {
      case TOLD_AT_ONCE -> 0;
      case TOLD_ONCE_IT_YIELDS ->
          Math.min(arrivedNanos + timings.stragglerNanos() - nowNanos, untilExpiryNanos);
      case TOLD_ONCE_IT_EXPIRES -> untilExpiryNanos;
    };
  }

  /** Withdraws a refusal's claim that nothing happened, if an abandoned attempt may belie it. */
  Answer honest(Answer answer) {
    if (answer instanceof Answer.Refused(Refusal reason)
        && request instanceof Request.UpdateLocation
        && reason.deniesService()) {
      return answer; // Nodes say that to a repeat only if no other attempt has or will have an
      // effect.
    }
    if (!abandoned || !operation.mayWrite()) {
      return answer;
    }
    // The repeat of a Forget cannot count what the first try dropped.
    return answer instanceof Answer.Forgotten
        ? Refusal.FATE_UNKNOWN.answer()
        : Fate.afterAWrite(answer);
  }

  /**
   * Whether a repeat must wait until it is a straggler. The later of the two attempts then yields
   * to any write that has come between them.
   */
  boolean couldUndoAnother(Timings timings, long nowNanos) {
    return mayHappenTwice()
        && operation.doubt == Operation.Doubt.TOLD_ONCE_IT_YIELDS
        && nowNanos - arrivedNanos <= timings.stragglerNanos();
  }

  /** Whether an attempt was abandoned, and nodes cannot tell that it is a copy of this one. */
  private boolean mayHappenTwice() {
    return abandoned && operation().repeat == Operation.Repeat.APPLIES_AGAIN;
  }
}
