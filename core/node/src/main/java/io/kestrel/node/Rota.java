package io.kestrel.node;

import io.kestrel.protocol.Timings;

/**
 * Says which partitions run their timers at a tick. A busy shard gives each a turn at every third.
 * Those that rest have theirs together, at every third pulse, so that their heartbeats and probes
 * share its packets. Neither holds if a takeover or a handover may be near. No promise rests on a
 * timer's being prompt.
 */
final class Rota {
  static final int TURNS = 3;

  /** 40,000 a second, which take about a third of a thread. */
  static final int BUSY_CALLS_A_TICK = 400;

  private final long restNanos;
  private long calls;
  private int turn;
  private boolean busy;
  private boolean inTurns;
  private long beatNanos;
  private boolean allowsRest;

  Rota(Timings timings) {
    restNanos = TURNS * timings.pulseNanos();
  }

  void beginTick(long nowNanos, long callsSoFar, boolean urgent) {
    long beat = Timings.beatOf(nowNanos, restNanos);
    busy = callsSoFar - calls >= BUSY_CALLS_A_TICK;
    inTurns = !urgent && busy;
    allowsRest = !urgent && callsSoFar == calls && beat == beatNanos;
    beatNanos = beat;
    calls = callsSoFar;
    turn = (turn + 1) % TURNS;
  }

  boolean isBusy() {
    return busy;
  }

  /** Whether a partition that rests is left alone at this tick. */
  boolean allowsRest() {
    return allowsRest;
  }

  boolean isDue(int partition) {
    return !inTurns || partition % TURNS == turn;
  }
}
