package io.kestrel.simulator.world;

import static io.kestrel.simulator.world.World.MICROSECOND;
import static io.kestrel.simulator.world.World.MS;

import io.kestrel.codec.Core;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A thread that runs a {@link Core} in turns: read the clock, take events, write the output. */
public final class Loop implements Executor {
  private static final long TICK_NANOS = 5 * MS;

  /** About 10 ms, if every one misses the cache. */
  private static final long MOST_ROWS_A_TURN = 100_000;

  private final World world;
  private final SimProcess process;
  private final ArrayDeque<Runnable> events = new ArrayDeque<>();
  private final ArrayDeque<Runnable> output = new ArrayDeque<>();
  private @Nullable Core core;
  private LongSupplier touchedRows = () -> 0;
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

  /** Fails the run if one turn raises this count too far. */
  public void bound(LongSupplier touchedRows) {
    this.touchedRows = touchedRows;
  }

  /** A turn without its writes. */
  void work() {
    try {
      long before = touchedRows.getAsLong();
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
      long touched = touchedRows.getAsLong() - before;
      if (touched > MOST_ROWS_A_TURN) {
        throw new IllegalStateException("STALL a turn has touched " + touched + " rows");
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
