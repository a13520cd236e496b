package io.kestrel.simulator.cluster;

import static io.kestrel.simulator.world.World.MS;

import io.kestrel.codec.Bulkhead;
import io.kestrel.codec.Release;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import io.kestrel.simulator.world.PlayedBug;
import io.kestrel.simulator.world.SimProcess;
import io.kestrel.simulator.world.World;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine that runs one program. Each method does nothing where it has nothing to act on. */
public abstract sealed class Host permits NodeHost, AgentHost {
  final Mesh mesh;
  final World world;
  private final String name;
  private final int site;
  private final int id;
  private Topology topology;
  private @Nullable SimProcess process;
  private Release installed = Release.CURRENT;
  private Release release = installed;
  private int unstopped;
  private long burstNanos;
  private boolean stalling;
  private boolean mostlyStill;
  private boolean rebooted;

  Host(Mesh mesh, String role, int site, int id, Topology topology) {
    this.mesh = mesh;
    this.world = mesh.world();
    this.name = (char) ('a' + site) + "-" + role + id;
    this.site = site;
    this.id = id;
    this.topology = topology;
  }

  public void start() {
    if (!isUp()) {
      trace("starts");
      release = installed;
      if (process != null) {
        mesh.network().powerUp(process);
      }
      var next = new SimProcess(world, name, site, this::onFailure);
      if (process != null && !rebooted) {
        next.keepClockOf(process);
      }
      next.absences().onStart(longDowntimeNanos(next.absences().endedAlone()));
      process = next;
      rebooted = false;
      try {
        boot();
      } catch (RuntimeException e) {
        onFailure(e);
      }
    }
  }

  public void kill() {
    if (isUp()) {
      trace("ends");
      process().end(false);
    }
  }

  public void restart() {
    kill();
    start();
  }

  public void losePower() {
    trace("loses power");
    rebooted = true;
    if (isUp()) {
      process().end(true);
    }
  }

  /** SIGTERM. The process ends when all its threads have said so. */
  public void stop() {
    if (isUp() && !process().isStopping()) {
      trace("is asked to stop");
      SimProcess asked = process();
      asked.onAskedToStop();
      unstopped =
          askToStop(() -> {
            if (--unstopped == 0) {
              asked.after(MS, this::kill);
            }
          });
    }
  }

  public void pause() {
    if (isUp()) {
      trace("is paused");
      process().pause();
    }
  }

  public void resume() {
    if (isUp() && process().isPaused()) {
      trace("resumes");
      process().resume();
    }
  }

  /** The machine stands still a third of the time, in bursts of this mean. 0 ends that. */
  public void setStalls(long meanNanos) {
    setStalls(meanNanos, false);
  }

  /** The same for nine tenths of the time. */
  public void setLongStalls(long meanNanos) {
    setStalls(meanNanos, true);
  }

  private void setStalls(long meanNanos, boolean mostly) {
    mostlyStill = mostly;
    burstNanos = meanNanos;
    if (meanNanos > 0 && !stalling) {
      trace("is stalled in bursts of " + meanNanos + " ns");
      stall();
    }
  }

  public void jumpClock(long forwardNanos) {
    if (isUp()) {
      trace("has its clock jump by " + forwardNanos + " ns");
      process().jumpClock(forwardNanos);
    }
  }

  /** The cluster file changes on this machine. */
  public void reconfigure(Topology next) {
    topology = next;
    if (isUp()) {
      apply(next);
    }
  }

  /** Its next start runs this release. */
  public void install(Release next) {
    trace("gets release " + next.version());
    installed = next;
  }

  public Release installed() {
    return installed;
  }

  /** That of its latest process. */
  public Release release() {
    return release;
  }

  public boolean isUp() {
    return process != null && process.isAlive();
  }

  public boolean isStopping() {
    return isUp() && process().isStopping();
  }

  /** Whether it is up, and neither paused nor stopping. */
  public boolean isWorking() {
    return isUp() && !process().isStopping() && !process().isPaused();
  }

  public int site() {
    return site;
  }

  public int id() {
    return id;
  }

  /** The latest run of the program. */
  public SimProcess process() {
    return Objects.requireNonNull(process);
  }

  @Override
  public String toString() {
    return name;
  }

  abstract void boot();

  abstract void apply(Topology next);

  /** Returns how often {@code stopped} will run. */
  abstract int askToStop(Runnable stopped);

  /** Whether an injected fault explains the failure. Any other fails the run. */
  abstract boolean isExpected(RuntimeException failure);

  Topology topology() {
    return topology;
  }

  void trace(String what) {
    world.trace(() -> name + " " + what);
  }

  /** Takes a line of the program's log. A bug that it survives is still one. */
  void log(String line) {
    trace(line);
    if (line.startsWith(Bulkhead.PREFIX) && !line.contains(PlayedBug.class.getName())) {
      world.after(
          0,
          () -> {
            throw new IllegalStateException(name + ": " + line);
          });
    }
  }

  /** After this it may soon be suspended or given up. A program measures it from tick to tick. */
  private long longDowntimeNanos(boolean wasCutOff) {
    long nanos = mesh.shape().tuning().suspendNanos();
    if (topology.nodesAt(site).size() > 1 || !wasCutOff) {
      nanos = Math.min(nanos, mesh.shape().tuning().patience().urgentNanos());
    }
    return Math.max(Timings.DEFAULT.callNanos(), nanos / 2) - 5 * Timings.TICK_NANOS;
  }

  private void stall() {
    stalling = burstNanos > 0;
    if (stalling) {
      long nanos = world.random().nextLong(2 * burstNanos);
      if (isUp() && !process().isPaused()) {
        process().pause();
        world.after(nanos, process()::resume);
      }
      long mostRunNanos = mostlyStill ? burstNanos / 5 : 4 * burstNanos;
      world.after(nanos + world.random().nextLong(mostRunNanos), this::stall);
    }
  }

  private void onFailure(RuntimeException failure) {
    if (!isExpected(failure)) {
      throw failure;
    }
    trace("fails: " + failure.getMessage());
    kill();
  }
}
