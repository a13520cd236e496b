package io.kestrel.load.workload;

import java.util.Comparator;
import java.util.PriorityQueue;

/** Steps of stories that wait for their time. */
final class Agenda {
  private record Step(long dueNanos, Runnable action) {}

  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::dueNanos));

  void add(long dueNanos, Runnable action) {
    steps.add(new Step(dueNanos, action));
  }

  void run(long nowNanos) {
    while (!steps.isEmpty() && steps.element().dueNanos() <= nowNanos) {
      steps.remove().action().run();
    }
  }
}
