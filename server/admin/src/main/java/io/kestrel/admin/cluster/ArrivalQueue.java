package io.kestrel.admin.cluster;

import io.kestrel.client.Arrival;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Requests in the order of their arrival, whichever thread comes to the queue first. */
public final class ArrivalQueue {
  private final Queue<Arrival> queue =
      new PriorityQueue<>((one, other) -> Long.signum(one.nanos - other.nanos));
  private final Lock lock = new ReentrantLock();
  private final Condition left = lock.newCondition();

  /** Keeps the request in the queue for as long as the work takes. */
  public <T> T with(Arrival request, Supplier<T> work) {
    locked(() -> queue.add(request));
    try {
      return work.get();
    } finally {
      locked(() -> {
        queue.remove(request);
        left.signalAll();
      });
    }
  }

  public void awaitFirstPlace(Arrival request) {
    locked(() -> {
      while (!request.equals(queue.element())) {
        left.awaitUninterruptibly();
      }
    });
  }

  private void locked(Runnable action) {
    lock.lock();
    try {
      action.run();
    } finally {
      lock.unlock();
    }
  }
}
