package io.kestrel.node;

/**
 * Says which partitions run their timers at a tick. A busy shard gives each a turn at every third,
 * unless a takeover or a handover may be near. No promise rests on a timer's being prompt.
 */
final class Rota {
  static final int TURNS = 3;

  /** 40,000 a second, which take about a third of a thread. */
  static final int BUSY_CALLS_A_TICK = 400;

  private long calls;
  private int turn;
  private boolean inTurns;

  void beginTick(long callsSoFar, boolean urgent) {
    inTurns = !urgent && callsSoFar - calls >= BUSY_CALLS_A_TICK;
    calls = callsSoFar;
    turn = (turn + 1) % TURNS;
  }

  boolean isDue(int partition) {
    return !inTurns || partition % TURNS == turn;
  }
}
