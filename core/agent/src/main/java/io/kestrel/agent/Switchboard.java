package io.kestrel.agent;

import io.kestrel.agent.border.Evidence;
import io.kestrel.agent.overload.Repeats;
import io.kestrel.agent.peers.Ways;
import io.kestrel.agent.roster.Roster;
import io.kestrel.agent.routing.Reach;
import io.kestrel.protocol.Hashes;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The agent threads of one process. A relayed request may need a connection that another of them
 * holds. It goes straight to that thread, as answers do, so that both keep their order.
 */
public final class Switchboard {
  /** An agent, and the way onto its thread. */
  public record Line(Agent agent, Executor thread) {}

  /** What one agent reaches, through the switchboard that it has at the time. */
  record View(Agent from, Supplier<Switchboard> board) implements Reach {
    @Override
    public boolean hasPeer(long hostKey, int application) {
      return board.get().count(from, Ways.Kind.OWN, hostKey)
          > board.get().count(from, Ways.asLacking(hostKey, application));
    }

    @Override
    public boolean hasRelay(long hostKey) {
      return board.get().hasRelay(from, hostKey);
    }

    @Override
    public int waysTo(long hostKey, int routeRelays) {
      return board.get().count(from, Ways.Kind.OWN, hostKey)
          + Math.max(routeRelays, board.get().count(from, Ways.Kind.SEEN_BEHIND, hostKey));
    }
  }

  private static final List<Ways.Kind> TO_TARGET = List.of(Ways.Kind.OWN);
  private static final List<Ways.Kind> TO_KNOWN_HOST =
      List.of(Ways.Kind.OWN, Ways.Kind.SEEN_BEHIND, Ways.Kind.CROWDED_RELAY);
  private static final List<Ways.Kind> TO_ANY_HOST =
      List.of(Ways.Kind.OWN, Ways.Kind.SEEN_BEHIND, Ways.Kind.ANY_RELAY);

  final LastRelays lastRelays = new LastRelays();
  final Repeats.ByHost repeats = new Repeats.ByHost();
  final Evidence evidence = new Evidence();
  private final List<Line> lines;

  public Switchboard(List<Line> lines) {
    this.lines = List.copyOf(lines);
  }

  /** It is the first thread's, which answers other agents even before the threads have joined. */
  Roster roster() {
    return lines.getFirst().agent.roster;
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

  /** How many such ways the threads and the other agents have. */
  private int count(Agent from, Ways.Kind kind, long hostKey) {
    return count(from, Ways.code(kind, hostKey));
  }

  private int count(Agent from, long code) {
    int count = from.otherAgents().count(code);
    for (int i = 0; i < lines.size(); i++) {
      count += lines.get(i).agent.ways().count(code);
    }
    return count;
  }

  private boolean hasRelay(Agent from, long hostKey) {
    for (int i = 0; i < lines.size(); i++) {
      if (lines.get(i).agent.ways().hasRelay(hostKey)) {
        return true;
      }
    }
    return from.otherAgents().count(Directory.asRelay(hostKey)) > 0;
  }

  /** Runs on the thread {@code here}. */
  private void offer(int home, int here, int firstAttempt, Relayed relayed) {
    int places = lines.size() + 1;
    List<Ways.Kind> kinds = kindsFor(relayed);
    for (int attempt = firstAttempt; attempt < kinds.size() * places; attempt++) {
      Ways.Kind kind = kinds.get(attempt / places);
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
  private static List<Ways.Kind> kindsFor(Relayed relayed) {
    return switch (relayed.purpose) {
      case TO_HSS -> TO_TARGET;
      case APPLICATION ->
          relayed.itinerary.isHostRouted() && !relayed.detour ? TO_KNOWN_HOST : TO_TARGET;
      case FROM_HSS -> TO_ANY_HOST;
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
