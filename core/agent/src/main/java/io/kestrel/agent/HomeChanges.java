package io.kestrel.agent;

import io.kestrel.agent.roster.Roster;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import java.util.BitSet;
import java.util.List;

/**
 * Tells every partition of homePlmns, after a start or a change. It waits until the agents agree,
 * so that one stale or mistaken file cancels nobody.
 */
final class HomeChanges {
  private final NodeClient client;
  private final Roster roster;
  private BitSet untold = new BitSet();
  private List<Long> plmns = List.of();
  private boolean anew;
  private boolean agreed;
  private long agreedNanos;
  private long dueNanos;

  HomeChanges(NodeClient client, Roster roster, List<String> homePlmns) {
    this.client = client;
    this.roster = roster;
    take(homePlmns);
    begin(false);
  }

  void onChanged(List<String> homePlmns) {
    take(homePlmns);
    begin(true);
  }

  private void take(List<String> homePlmns) {
    plmns = homePlmns.stream().map(Digits::pack).distinct().sorted().toList();
    roster.onHome(plmns);
  }

  private void begin(boolean anotherWasInUse) {
    anew = anotherWasInUse;
    agreed = false;
    untold = new BitSet();
    untold.set(0, client.topology().partitions());
  }

  void poll(long nowNanos) {
    if (roster.isHomeDisputed()) {
      begin(true);
    }
    if (untold.isEmpty() || !client.level().atLeast(Level.V8) || !roster.isHomeAgreed()) {
      return;
    }
    if (!agreed) {
      agreed = true;
      agreedNanos = nowNanos;
    } else if (nowNanos - dueNanos < 0) {
      return;
    }
    dueNanos = nowNanos + client.timings().answerNanos();
    // Until then, a ULR that was judged by the former list may still take effect.
    boolean counts = nowNanos - agreedNanos >= client.timings().answerNanos();
    BitSet left = untold;
    for (int partition : left.stream().toArray()) {
      client.call(
          new Maintenance.ChangeHome(partition, plmns, anew),
          nowNanos,
          answer -> {
            if (counts && answer instanceof Answer.Done) {
              left.clear(partition);
            }
          });
    }
  }
}
