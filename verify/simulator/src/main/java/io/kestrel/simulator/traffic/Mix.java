package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.codec.Endpoint;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Random traffic. Each run draws its own mix, and leaves some kinds out altogether. */
public abstract sealed class Mix permits Workload, CustomerWorkload, MistakenOperator {
  final World world;
  final Clients clients;
  private final List<Runnable> actions = new ArrayList<>();
  private final long meanGapNanos;
  private boolean stopped;

  Mix(World world, Clients clients, long meanGapNanos) {
    this.world = world;
    this.clients = clients;
    this.meanGapNanos = meanGapNanos;
    next();
  }

  public void stop() {
    stopped = true;
  }

  void always(Runnable action) {
    actions.add(action);
  }

  void include(int maxWeight, Runnable action) {
    if (world.chance(0.6)) {
      actions.addAll(Collections.nCopies(world.between(1, maxWeight), action));
    }
  }

  void later(long delayNanos, Runnable action) {
    world.after(
        delayNanos,
        () -> {
          if (!stopped) {
            action.run();
          }
        });
  }

  /**
   * One of so many subscribers. Beliefs are judged at the end, so a later attach hides a wrong one.
   * Traffic therefore drifts through them, and leaves each as it was at some moment of the faults.
   */
  int drifting(int count, long driftNanos) {
    return (int) ((world.nowNanos() / driftNanos + world.between(0, 1)) % count);
  }

  /** Some MMEs give up early, and retransmit through {@link #sites}. */
  long timeoutNanos() {
    return world.chance(0.3) ? world.roughly(10 * MS, SECOND) : Mme.PATIENT_NANOS;
  }

  List<Integer> sites(Mme mme) {
    return Stream.generate(() -> site(mme)).limit(world.between(1, 3)).toList();
  }

  Mme mme() {
    return world.pick(clients.mmes());
  }

  int site() {
    return world.between(0, Endpoint.SITES - 1);
  }

  int site(Mme mme) {
    return world.pick(mme.port().sites());
  }

  private void next() {
    later(
        world.random().nextLong(2 * meanGapNanos),
        () -> {
          world.pick(actions).run();
          next();
        });
  }
}
