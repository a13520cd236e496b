package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.SwapStep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Mends one site's copy, whose partitions may have stopped at different times. Where a SIM shows a
 * step of a swap and the other SIM lacks the one before, the {@link SwapStep} supplies it.
 */
public final class HalfSwaps {
  private final Map<Long, SwapStep> lastByOtherSim = new TreeMap<>();
  private final Set<Long> found = new HashSet<>();

  public HalfSwaps(List<SwapStep> steps) {
    for (SwapStep step : steps) {
      lastByOtherSim.merge(step.otherImsi(), step, BinaryOperator.maxBy(SwapStep.ORDER));
    }
  }

  /** Takes each row of the copy. */
  public Subscriber mend(SubscriberState row) {
    Subscriber sim = row.subscriber();
    SwapStep step = lastByOtherSim.get(sim.imsi());
    if (step == null) {
      return sim;
    }
    found.add(sim.imsi());
    if (row.version() >= step.wholeVersion() || step.isOfLineage()) {
      return sim;
    }
    Subscriber mended =
        step.givenUp() == null
            ? sim.retired(step.imsi())
            : sim.withServiceOf(step.givenUp()).becoming(SimStatus.ACTIVE, Digits.NONE);
    return mended.withKeys(sim.keys()).withSeq(sim.seq());
  }

  /**
   * After the last row: the old SIMs whose new ones the copy lacks altogether, put back into their
   * swaps. One that has been deleted gets keys that no card has.
   */
  public List<Subscriber> reopened(LongFunction<Answer> read, Supplier<byte[]> randomKeys) {
    List<Subscriber> rows = new ArrayList<>();
    for (SwapStep step : lastByOtherSim.values()) {
      Subscriber open = step.givenUp();
      if (open != null
          && !step.isOfLineage()
          && !found.contains(step.otherImsi())
          && read.apply(step.otherImsi()) instanceof Answer.Missing next
          && next.version() < step.otherVersion()) {
        Answer old = read.apply(step.imsi());
        if (old instanceof Answer.Missing(_, long seq)) {
          rows.add(open.withKeys(randomKeys.get()).withSeq(seq));
        } else if (old instanceof Answer.Found(SubscriberState now)
            && now.subscriber().successor() == step.otherImsi()) {
          rows.add(open.withKeys(now.subscriber().keys()).withSeq(now.subscriber().seq()));
        }
      }
    }
    return rows;
  }
}
