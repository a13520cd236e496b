package io.kestrel.agent;

import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import java.util.BitSet;
import java.util.List;

/**
 * Tells every partition of a reload that has changed homePlmns. Each agent does, so the last to
 * reload corrects what it had registered meanwhile. A start tells nothing: its file may be stale.
 */
final class HomeChanges {
  private final NodeClient client;
  private BitSet untold = new BitSet();
  private List<Long> plmns = List.of();
  private long changedNanos;
  private long dueNanos;

  HomeChanges(NodeClient client) {
    this.client = client;
  }

  void onChanged(List<String> homePlmns) {
    plmns = homePlmns.stream().map(Digits::pack).toList();
    untold = new BitSet();
    untold.set(0, client.topology().partitions());
    changedNanos = client.nowNanos();
    dueNanos = changedNanos;
  }

  void poll(long nowNanos) {
    if (untold.isEmpty() || nowNanos - dueNanos < 0 || !client.level().atLeast(Level.V8)) {
      return;
    }
    dueNanos = nowNanos + client.timings().answerNanos();
    // Until then, a ULR that was judged by the former list may still take effect.
    boolean counts = nowNanos - changedNanos >= client.timings().answerNanos();
    BitSet left = untold;
    for (int partition : left.stream().toArray()) {
      client.call(
          new Maintenance.ChangeHome(partition, plmns),
          nowNanos,
          answer -> {
            if (counts && answer instanceof Answer.Done) {
              left.clear(partition);
            }
          });
    }
  }
}
