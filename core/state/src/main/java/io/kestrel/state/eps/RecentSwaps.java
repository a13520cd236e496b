package io.kestrel.state.eps;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SwapIntent;
import io.kestrel.protocol.SwapStep;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.store.Memory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SequencedCollection;
import java.util.stream.Stream;

/**
 * The last steps of SIM swaps, by which a backup mends a site's stale copy of the other SIM. It
 * asks {@link KeptSwaps} too, but only these have the service of a SIM that is deleted.
 */
public final class RecentSwaps {
  private static final int MOST_BYTES = 64 << 10;
  private static final int MOST_INHERITED = 16;

  private final EpsPart state;
  private final Deque<SwapStep> steps = new ArrayDeque<>();
  private int bytes;
  private boolean hasForgotten;

  final KeptSwaps kept;

  RecentSwaps(EpsPart state, Memory memory) {
    this.state = state;
    kept = new KeptSwaps(memory);
  }

  /** Applies a put, and remembers it if it is such a step. */
  Answer put(Applying entry, Provision.Put put) {
    int row = put.otherVersion() == 0 ? SubscriberTable.NO_ROW : state.subscribers.find(put.key());
    SwapStep step = row == SubscriberTable.NO_ROW ? null : stepOf(put, row);
    Answer answer = state.provisioner.put(entry, put);
    if (answer instanceof Answer.Stored && put.subscriber().status() != SimStatus.SWAPPED) {
      kept.dropService(put.key());
    }
    if (step != null && answer instanceof Answer.Stored) {
      add(step);
      keep(entry, step.imsi(), List.of(step));
    }
    return answer;
  }

  Answer delete(Applying entry, Provision.Delete delete) {
    Answer answer = state.provisioner.delete(entry, delete);
    if (answer instanceof Answer.Done) {
      kept.dropService(delete.imsi());
    }
    return answer;
  }

  private void keep(Applying entry, long imsi, List<SwapStep> later) {
    if (entry.since(Level.V10)) {
      kept.add(imsi, later);
    }
  }

  public Answer.KeptSteps kept(int from) {
    return state.isAt(Level.V10) ? kept.page(from) : new Answer.KeptSteps(List.of(), -1, false);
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

  /**
   * The steps by which a SIM got its service, from the first SIM on. Its successor keeps them too,
   * so a copy that has missed a whole chain of swaps can be mended from its last SIM.
   */
  List<SwapStep> lineageOf(long imsi) {
    Deque<SwapStep> lineage = new ArrayDeque<>();
    List<SwapStep> own = kept.of(imsi);
    SequencedCollection<SwapStep> known = own.isEmpty() ? steps : own;
    long taker = imsi;
    for (SwapStep step : known.reversed()) {
      boolean took = step.givenUp() == null && step.imsi() == taker;
      if (took && lineage.size() < MOST_INHERITED) {
        lineage.addFirst(step);
        known.reversed().stream()
            .filter(gave -> gave.givenUp() != null)
            .filter(gave -> gave.imsi() == step.otherImsi() && gave.otherImsi() == step.imsi())
            .findFirst()
            .ifPresent(gave ->
                lineage.addFirst(
                    SwapStep.ofLineage(gave.imsi(), step.imsi(), gave.otherVersion())));
        taker = step.otherImsi();
      }
    }
    return List.copyOf(lineage);
  }

  /** For the new SIM, whose own step has just been added. */
  void inherit(Applying entry, List<SwapStep> lineage, SwapIntent intent, int takenVersion) {
    SwapStep own = steps.removeLast();
    bytes -= Encoder.bytesOf(own).length;
    List<SwapStep> all = new ArrayList<>(lineage);
    all.add(SwapStep.ofLineage(intent.oldImsi(), intent.newImsi(), takenVersion));
    all.add(own);
    all.forEach(this::add);
    keep(entry, intent.newImsi(), all);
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
    kept.clear();
    steps.clear();
    bytes = 0;
  }

  public List<SwapStep> all() {
    return hasForgotten
        ? Stream.concat(Stream.of(SwapStep.FORGOTTEN), steps.stream()).toList()
        : List.copyOf(steps);
  }
}
