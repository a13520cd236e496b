package io.kestrel.simulator.world;

import static io.kestrel.simulator.world.World.MICROSECOND;
import static io.kestrel.simulator.world.World.MS;

import io.kestrel.codec.Core;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A thread that runs a {@link Core} in turns: read the clock, take events, write the output. */
public final class Loop implements Executor {
  private static final long TICK_NANOS = 5 * MS;

  private final World world;
  private final SimProcess process;
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();
  private final ArrayDeque<Runnable> output = new ArrayDeque<>();
  private @Nullable Core core;
  private boolean woken;

  Loop(World world, SimProcess process) {
    this.world = world;
    this.process = process;
  }

  public void start(Core core) {
    this.core = core;
    process.after(world.random().nextLong(TICK_NANOS), this::tick);
  }

  @Override
  public void execute(Runnable event) {
    events.add(event);
    if (!woken) {
      woken = true;
      process.after(world.random().nextLong(200 * MICROSECOND), this::wake);
    }
  }

  public SimProcess process() {
    return process;
  }

  private Core core() {
    return Objects.requireNonNull(core);
  }

  /** Runs at the end of the turn, unless the process ends first. */
  public void write(Runnable action) {
    output.add(action);
  }

  /** A turn without its writes. */
  void work() {
    try {
      core().setTime(process.clockNanos());
      for (int left = events.size(); left > 0 && process.isAlive(); left--) {
        events.remove().run();
        if (world.writesEarly && process.isAlive() && world.chance(0.3)) {
          core().startWrites();
        }
      }
      if (process.isAlive()) {
        core().endTurn();
      }
    } catch (RuntimeException e) {
      process.fail(e);
    }
  }

  private void tick() {
    turn();
    process.after(TICK_NANOS, this::tick);
  }

  private void wake() {
    woken = false;
    turn();
  }

  private void turn() {
    work();
    while (process.isAlive() && !output.isEmpty()) {
      output.remove().run();
    }
  }
}
