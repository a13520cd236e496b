package io.kestrel.agent;

import io.kestrel.protocol.Hashes;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The agent threads of one process. A relayed request may need a connection that another of them
 * holds, so it is offered to each in turn.
 */
public final class Switchboard {
  /** An agent, and the way onto its thread. */
  public record Line(Agent agent, Executor thread) {}

  private final List<Line> lines;

  public Switchboard(List<Line> lines) {
    this.lines = List.copyOf(lines);
  }

  /** Whether a dialled peer falls to this agent. Each is dialled once a process. */
  boolean dials(Agent agent, String host) {
    return Math.floorMod(Hashes.hostKey(host), lines.size()) == indexOf(agent);
  }

  /**
   * Sends a request to the first of the hosts that any thread can reach, the caller's own first.
   *
   * @param done runs on the caller's thread
   */
  void carry(Agent from, List<String> hosts, byte[] request, Consumer<Relay.Outcome> done) {
    if (!from.relay().send(hosts.getFirst(), request, done)) {
      int home = indexOf(from);
      offer(
          home,
          1,
          hosts,
          request,
          outcome -> lines.get(home).thread.execute(() -> done.accept(outcome)));
    }
  }

  private void offer(
      int home, int attempt, List<String> hosts, byte[] request, Consumer<Relay.Outcome> done) {
    if (attempt == hosts.size() * lines.size()) {
      done.accept(Relay.Unanswered.NO_WAY);
      return;
    }
    Line line = lines.get((home + attempt) % lines.size());
    line.thread.execute(() -> {
      if (!line.agent.relay().send(hosts.get(attempt / lines.size()), request, done)) {
        offer(home, attempt + 1, hosts, request, done);
      }
    });
  }

  private int indexOf(Agent agent) {
    int index = 0;
    while (!lines.get(index).agent.equals(agent)) {
      index++;
    }
    return index;
  }
}
