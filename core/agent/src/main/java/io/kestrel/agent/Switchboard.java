package io.kestrel.agent;

import io.kestrel.protocol.Hashes;
import java.util.List;
import java.util.concurrent.Executor;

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
   * Sends a request to the first of its hosts that any thread can reach, the caller's own first.
   * One that its gate has counted joins a long queue if it finds no short one.
   */
  void carry(Agent from, Relayed relayed) {
    relayed.wayHome = null;
    offer(indexOf(from), 0, relayed);
  }

  /** Runs on the thread that this attempt falls to. */
  private void offer(int home, int attempt, Relayed relayed) {
    int ways = relayed.hosts.size() * lines.size();
    Relay relay = lines.get((home + attempt) % lines.size()).agent.relay();
    if (relay.send(relayed.hosts.get(attempt % ways / lines.size()), relayed, attempt >= ways)) {
      return;
    }
    int next = attempt + 1;
    if (next == (relayed.gate == null ? ways : 2 * ways)) {
      relayed.end(null, false);
    } else if (lines.size() == 1) {
      offer(home, next, relayed);
    } else {
      relayed.wayHome = next % lines.size() == 0 ? null : lines.get(home).thread;
      lines.get((home + next) % lines.size()).thread.execute(() -> offer(home, next, relayed));
    }
  }

  private int indexOf(Agent agent) {
    int index = 0;
    while (!lines.get(index).agent.equals(agent)) {
      index++;
    }
    return index;
  }
}
