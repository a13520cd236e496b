package io.kestrel.agent;

import io.kestrel.agent.border.RealmRights;
import io.kestrel.agent.peers.Ways;
import io.kestrel.protocol.Hashes;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The agent threads of one process. A relayed request may need a connection that another of them
 * holds. It goes straight to that thread, as answers do, so that both keep their order.
 */
public final class Switchboard {
  /** An agent, and the way onto its thread. */
  public record Line(Agent agent, Executor thread) {}

  private static final Ways.Kind[] KINDS = Ways.Kind.values();

  final LastRelays lastRelays = new LastRelays();
  final RealmRights realms = new RealmRights();
  private final List<Line> lines;

  public Switchboard(List<Line> lines) {
    this.lines = List.copyOf(lines);
  }

  /** Whether a dialled peer falls to this agent. Each is dialled once a process. */
  boolean dials(Agent agent, String host) {
    return Math.floorMod(Hashes.hostKey(host), lines.size()) == indexOf(agent);
  }

  /** Whether every thread is stopping, and has no sender of routed requests left. */
  boolean isDrained() {
    return lines.stream().allMatch(line -> line.agent.isDrained());
  }

  /**
   * Sends a request to the first of its hosts that any thread can reach, the caller's own first.
   * One that its gate has counted joins a long queue if it finds no short one. Another HSS's takes
   * any relay if it finds no favoured one.
   */
  void carry(Agent from, Relayed relayed) {
    relayed.wayHome = null;
    int home = indexOf(from);
    offer(home, home, 0, relayed);
  }

  /** Runs on the thread {@code here}. A route's target is reached by its own connections alone. */
  private void offer(int home, int here, int firstAttempt, Relayed relayed) {
    int kinds = relayed.fromHss ? KINDS.length : 1;
    int ways = relayed.hosts.size() * kinds * lines.size();
    for (int attempt = firstAttempt;
        attempt < (relayed.gate == null && !relayed.fromHss ? 1 : 2) * ways;
        attempt++) {
      int index = (home + attempt) % lines.size();
      int choice = attempt % ways / lines.size();
      String host = relayed.hosts.get(choice / kinds);
      Ways.Kind kind = KINDS[choice % kinds];
      Line line = lines.get(index);
      if (!line.agent.ways().has(kind, Hashes.hostKey(host))) {
        continue;
      }
      if (index != here) {
        int next = attempt;
        relayed.wayHome = index == home ? null : lines.get(home).thread;
        line.thread.execute(() -> offer(home, index, next, relayed));
        return;
      }
      if (line.agent.relay().send(kind, host, relayed, attempt >= ways)) {
        return;
      }
    }
    relayed.end(null, false);
  }

  private int indexOf(Agent agent) {
    int index = 0;
    while (!lines.get(index).agent.equals(agent)) {
      index++;
    }
    return index;
  }
}
