package io.kestrel.simulator.traffic;

import io.kestrel.check.Outcome;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * The calls that can make a notice owed, and when they can have done so, as their callers saw it.
 */
final class Causes {
  static final int NO_MME = -1;

  enum Notice {
    CANCEL,
    UPDATE,
    ALERT
  }

  /** A sort of call, and the notices that it can make owed. */
  enum Kind {
    ULR(Notice.CANCEL, Notice.ALERT),
    NOR(Notice.ALERT),

    /** An SRR or RDR. A place on a waiting list is dropped and counted as an alert is. */
    WAIT(Notice.ALERT),
    SUBSCRIBER_CHANGE(Notice.CANCEL, Notice.UPDATE, Notice.ALERT),
    PROFILE_CHANGE(Notice.CANCEL, Notice.UPDATE),
    REJECTED_CHANGE(Notice.CANCEL, Notice.UPDATE);

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    private final Set<Notice> owes;

    Kind(Notice... owes) {
      this.owes = Set.of(owes);
    }
  }

  private static final class Cause {
    final Kind kind;
    final IntPredicate subscribers;
    final int mme;
    final long firstNanos;
    long lastNanos = Long.MAX_VALUE;

    Cause(Kind kind, IntPredicate subscribers, int mme, long firstNanos) {
      this.kind = kind;
      this.subscribers = subscribers;
      this.mme = mme;
      this.firstNanos = firstNanos;
    }
  }

  private final World world;
  private final List<Cause> causes = new ArrayList<>();

  Causes(World world) {
    this.world = world;
  }

  /** Follows a call that has just been sent, by this MME or by none. */
  Reply follow(Kind kind, IntPredicate subscribers, int mme, Reply reply) {
    var cause = new Cause(kind, subscribers, mme, world.nowNanos());
    causes.add(cause);
    reply.then(_ ->
        cause.lastNanos =
            reply.outcome() == Outcome.REFUSED
                ? Long.MIN_VALUE
                : world.nowNanos()
                    + (reply.outcome() == Outcome.IN_DOUBT ? Timings.DEFAULT.answerNanos() : 0));
    return reply;
  }

  /** Whether a call of anyone but this MME can have made the notice owed between the two times. */
  boolean any(Notice notice, int subscriber, int mme, long fromNanos, long toNanos) {
    return causes.stream()
        .anyMatch(cause ->
            cause.kind.owes.contains(notice)
                && cause.firstNanos <= toNanos
                && cause.lastNanos >= fromNanos
                && (cause.mme != mme || mme == NO_MME)
                && cause.subscribers.test(subscriber));
  }
}
