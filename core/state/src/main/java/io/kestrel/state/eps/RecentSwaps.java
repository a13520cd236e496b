package io.kestrel.state.eps;

import io.kestrel.codec.Encoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SwapStep;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.table.SubscriberTable;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/** The last steps of SIM swaps, by which a backup mends a site's stale copy of the other SIM. */
public final class RecentSwaps {
  private static final int MOST_BYTES = 64 << 10;

  private final EpsPart state;
  private final Queue<SwapStep> steps = new ArrayDeque<>();
  private int bytes;
  private boolean hasForgotten;

  RecentSwaps(EpsPart state) {
    this.state = state;
  }

  /** Applies a put, and remembers it if it is such a step. */
  Answer put(Applying entry, Provision.Put put) {
    int row = put.otherVersion() == 0 ? SubscriberTable.NO_ROW : state.subscribers.find(put.key());
    SwapStep step = row == SubscriberTable.NO_ROW ? null : stepOf(put, row);
    Answer answer = state.provisioner.put(entry, put);
    if (step != null && answer instanceof Answer.Stored) {
      add(step);
    }
    return answer;
  }

  private SwapStep stepOf(Provision.Put put, int row) {
    Subscriber sim = put.subscriber();
    return sim.status() == SimStatus.SWAPPED
        ? new SwapStep(
            sim.imsi(),
            sim.successor(),
            put.otherVersion(),
            state.records.forBackup(row).withKeys(new byte[0]).withSeq(0))
        : new SwapStep(sim.imsi(), sim.reservedFor(), put.otherVersion(), null);
  }

  void add(SwapStep step) {
    if (step.equals(SwapStep.FORGOTTEN)) {
      hasForgotten = true;
      return;
    }
    steps.add(step);
    bytes += Encoder.bytesOf(step).length;
    while (bytes > MOST_BYTES && steps.size() > 1) {
      bytes -= Encoder.bytesOf(steps.remove()).length;
      hasForgotten = true;
    }
  }

  /** History that is lost takes versions back. */
  void onLoss() {
    steps.clear();
    bytes = 0;
  }

  public List<SwapStep> all() {
    return hasForgotten
        ? Stream.concat(Stream.of(SwapStep.FORGOTTEN), steps.stream()).toList()
        : List.copyOf(steps);
  }
}
