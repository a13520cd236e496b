package io.kestrel.simulator.world;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/** A thread whose jobs block on a {@link Disk}. The end of the process may cut one short. */
public final class IoThread implements Executor {
  private static final int MAX_STEPS_OF_A_JOB = 9;

  private final SimProcess process;
  private final Disk disk;
  private final ArrayDeque<Runnable> jobs = new ArrayDeque<>();
  private final ArrayDeque<Runnable> watchers = new ArrayDeque<>();

  public IoThread(World world, SimProcess process, Disk disk) {
    this.process = process;
    this.disk = disk;
    process.onEnd(_ -> {
      if (!jobs.isEmpty()) {
        disk.interrupt(world.between(0, world.between(1, MAX_STEPS_OF_A_JOB)), jobs.remove());
      }
    });
  }

  @Override
  public void execute(Runnable job) {
    jobs.add(job);
    if (jobs.size() == 1) {
      process.after(disk.jobNanos(), this::finishJob);
    }
  }

  /** Runs the action as soon as no job is left. */
  public void whenIdle(Runnable action) {
    if (jobs.isEmpty()) {
      action.run();
    } else {
      watchers.add(action);
    }
  }

  private void finishJob() {
    if (disk.isHung()) {
      process.after(10 * World.MS, this::finishJob);
      return;
    }
    jobs.remove().run();
    for (int left = jobs.isEmpty() ? watchers.size() : 0; left > 0; left--) {
      watchers.remove().run();
    }
    if (!jobs.isEmpty()) {
      process.after(disk.jobNanos(), this::finishJob);
    }
  }
}
