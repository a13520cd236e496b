package io.kestrel.simulator.traffic;

import io.kestrel.check.Outcome;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The calls that can make a notice owed, and when they can have done so, as their callers saw it.
 */
final class Causes {
  static final int NO_MME = -1;

  private static final class Cause {
    final IntPredicate subscribers;
    final int mme;
    final long firstNanos;
    long lastNanos = Long.MAX_VALUE;

    Cause(IntPredicate subscribers, int mme, long firstNanos) {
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
  Reply follow(IntPredicate subscribers, int mme, Reply reply) {
    var cause = new Cause(subscribers, mme, world.nowNanos());
    causes.add(cause);
    reply.then(_ ->
        cause.lastNanos =
            reply.outcome() == Outcome.REFUSED
                ? Long.MIN_VALUE
                : world.nowNanos()
                    + (reply.outcome() == Outcome.IN_DOUBT ? Timings.DEFAULT.answerNanos() : 0));
    return reply;
  }

  /** Whether a call of anyone but this MME can have taken effect between the two times. */
  boolean any(int subscriber, int mme, long fromNanos, long toNanos) {
    return causes.stream()
        .anyMatch(cause ->
            cause.firstNanos <= toNanos
                && cause.lastNanos >= fromNanos
                && (cause.mme != mme || mme == NO_MME)
                && cause.subscribers.test(subscriber));
  }
}
