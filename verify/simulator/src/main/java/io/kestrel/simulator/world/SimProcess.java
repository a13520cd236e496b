package io.kestrel.simulator.world;

import io.kestrel.codec.Core;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One run of a program. A restart is a new process. */
public final class SimProcess {
  private final World world;
  private final String name;
  private final int site;
  private final Consumer<RuntimeException> onFailure;
  private final List<Loop> loops = new ArrayList<>();
  private final List<Runnable> onResume = new ArrayList<>();
  private final List<Consumer<Boolean>> onEnd = new ArrayList<>();
  private final long startedNanos;
  private Absences absences;
  private long clockOffsetNanos;
  private long steadySinceNanos = Long.MIN_VALUE;
  private boolean alive = true;
  private boolean paused;
  private boolean stopping;
  private boolean dark;

  /** {@code onFailure} gets whatever escapes one of the process's loops. */
  public SimProcess(World world, String name, int site, Consumer<RuntimeException> onFailure) {
    this.world = world;
    this.name = name;
    this.site = site;
    this.onFailure = onFailure;
    startedNanos = world.nowNanos();
    absences = new Absences(world);
    // A monotonic clock may have any origin, a negative one too.
    clockOffsetNanos = world.random().nextLong(-1L << 55, 1L << 55);
  }

  /** Adds a thread, which does nothing until it is given its {@link Core}. */
  public Loop newLoop() {
    Loop loop = new Loop(world, this);
    loops.add(loop);
    return loop;
  }

  /** A machine's monotonic clock runs on from one process to the next. */
  public void keepClockOf(SimProcess earlier) {
    clockOffsetNanos = earlier.clockOffsetNanos;
    absences = earlier.absences;
  }

  public Absences absences() {
    return absences;
  }

  public long clockNanos() {
    return world.nowNanos() + clockOffsetNanos;
  }

  /** The true time at which this process's clock will show {@code clockNanos}. */
  public long trueNanos(long clockNanos) {
    return clockNanos - clockOffsetNanos;
  }

  public void jumpClock(long forwardNanos) {
    clockOffsetNanos += forwardNanos;
    absences.onClockJump(forwardNanos);
    steadySinceNanos = world.nowNanos();
  }

  /** Freezes every thread, some of them between reading the clock and writing their output. */
  public void pause() {
    if (alive && !paused) {
      paused = true;
      absences.onPause();
      loops.stream().filter(_ -> world.chance(0.5)).forEach(Loop::work);
    }
  }

  public void resume() {
    if (alive) {
      absences.onResume();
    }
    paused = false;
    steadySinceNanos = world.nowNanos();
    List<Runnable> waiting = List.copyOf(onResume);
    onResume.clear();
    waiting.forEach(action -> after(world.roughly(World.MICROSECOND, World.MS), action));
  }

  /** Ends the process. With the power, its peers are not told. */
  public void end(boolean powerLost) {
    if (alive) {
      alive = false;
      absences.onHalt();
      dark = powerLost;
      onEnd.forEach(listener -> listener.accept(powerLost));
    }
  }

  public boolean isAlive() {
    return alive;
  }

  public void onAskedToStop() {
    stopping = true;
  }

  public boolean isStopping() {
    return stopping;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Whether it has had no pause, and no jump of its clock, in that time. */
  public boolean hasRunSteadilyFor(long nanos) {
    return steadySinceNanos < world.nowNanos() - nanos;
  }

  /** Whether it runs, and has run steadily for all of that time. */
  public boolean hasWorkedFor(long nanos) {
    return alive && !paused && startedNanos < world.nowNanos() - nanos && hasRunSteadilyFor(nanos);
  }

  public boolean hasRunWithin(long nanos) {
    return absences.stillNanos() < nanos;
  }

  public int site() {
    return site;
  }

  /** Runs the action after the delay and any pause, unless the process has ended by then. */
  public void after(long delayNanos, Runnable action) {
    world.after(delayNanos, () -> run(action));
  }

  /** The listener is told whether the power was lost. */
  public void onEnd(Consumer<Boolean> listener) {
    onEnd.add(listener);
  }

  @Override
  public String toString() {
    return name;
  }

  /** Whether its machine has lost power, and is not yet back. */
  boolean isDark() {
    return dark;
  }

  void powerUp() {
    dark = false;
  }

  void fail(RuntimeException failure) {
    onFailure.accept(failure);
  }

  private void run(Runnable action) {
    if (alive && paused) {
      onResume.add(action);
    } else if (alive) {
      action.run();
    }
  }
}
