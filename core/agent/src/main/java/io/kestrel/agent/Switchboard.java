package io.kestrel.agent;

import io.kestrel.agent.border.Evidence;
import io.kestrel.agent.overload.Repeats;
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
  final Repeats.ByHost repeats = new Repeats.ByHost();
  final Evidence evidence = new Evidence();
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
   * Sends a request to its present host by the surest kind of way that anybody has: the caller's
   * own thread first, then the others of the process, and then other agents.
   */
  void carry(Agent from, Relayed relayed) {
    relayed.wayHome = null;
    int home = indexOf(from);
    offer(home, home, 0, relayed);
  }

  /** Whether any thread, or another agent, has a connection of this host's own. */
  boolean reaches(Agent from, long hostKey) {
    for (Line line : lines) {
      if (line.agent.ways().has(Ways.Kind.OWN, hostKey)) {
        return true;
      }
    }
    return from.otherAgents().reach(hostKey);
  }

  /** Runs on the thread {@code here}. */
  private void offer(int home, int here, int firstAttempt, Relayed relayed) {
    int places = lines.size() + 1;
    for (int attempt = firstAttempt; attempt < kindsFor(relayed) * places; attempt++) {
      Ways.Kind kind = KINDS[attempt / places];
      boolean far = attempt % places == lines.size();
      int index = (home + attempt % places) % lines.size();
      Line line = lines.get(index);
      if (!far && !line.agent.ways().has(kind, relayed.hostKey)) {
        continue;
      }
      if (index != here) {
        int next = attempt;
        relayed.wayHome = index == home ? null : lines.get(home).thread;
        line.thread.execute(() -> offer(home, index, next, relayed));
        return;
      }
      if (far
          ? line.agent.otherAgents().send(kind, relayed)
          : line.agent.relay().send(kind, relayed)) {
        return;
      }
    }
    relayed.end(Relayed.Fate.UNSENT, null);
  }

  /** A route's target is reached by its own connections alone, and only an HSS tries any relay. */
  private static int kindsFor(Relayed relayed) {
    return switch (relayed.purpose) {
      case TO_HSS -> 1;
      case APPLICATION -> relayed.itinerary.isHostRouted() && !relayed.detour ? 2 : 1;
      case FROM_HSS -> KINDS.length;
    };
  }

  private int indexOf(Agent agent) {
    int index = 0;
    while (!lines.get(index).agent.equals(agent)) {
      index++;
    }
    return index;
  }
}
