package io.kestrel.node.procedure;

import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Answer;
import io.kestrel.state.entry.Command;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/** Moves subscribers' windows up through the log, so that every site goes on from there. */
final class Raises {
  /** Beyond this, a card that a lone site has followed resynchronises at each other site too. */
  private static final int MAX_UNTOLD = 4096;

  private final Context context;
  private final PartitionLog log;

  /** By IMSI, the SEQs that the log must still hear of. */
  private final Map<Long, Long> untold = new HashMap<>();

  /** Those whose last try failed, as in a split. Each of the others is under way. */
  private final SequencedSet<Long> failed = new LinkedHashSet<>();

  private long retriedNanos;

  Raises(Context context, PartitionLog log) {
    this.context = context;
    this.log = log;
  }

  void raise(long imsi, long seq, long bornNanos, Consumer<Answer> done) {
    log.submit(
        new Command.RaiseOffset(imsi, seq),
        bornNanos,
        answer -> {
          context.count(Stat.OFFSETS_RAISED, answer instanceof Answer.Done ? 1 : 0);
          done.accept(answer);
        });
  }

  /** Raises a window with nobody waiting, and tries until that succeeds. */
  void raiseSoon(long imsi, long seq) {
    if (untold.containsKey(imsi)) {
      untold.merge(imsi, seq, Math::max);
    } else if (untold.size() < MAX_UNTOLD) {
      untold.put(imsi, seq);
      tell(imsi);
    }
  }

  void tick() {
    if (failed.isEmpty()) {
      retriedNanos = context.nowNanos();
    } else if (context.nanosSince(retriedNanos) >= context.timings.heartbeatNanos()) {
      retriedNanos = context.nowNanos();
      tell(failed.removeFirst());
    }
  }

  private void tell(long imsi) {
    long seq = untold.getOrDefault(imsi, 0L);
    raise(
        imsi,
        seq,
        context.nowNanos(),
        answer -> {
          if (!(answer instanceof Answer.Done) || !untold.remove(imsi, seq)) {
            failed.add(imsi);
          } else if (!failed.isEmpty()) {
            tell(failed.removeFirst()); // The log is back, so the list need not wait for ticks.
          }
        });
  }
}
