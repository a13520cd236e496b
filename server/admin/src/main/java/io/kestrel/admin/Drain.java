package io.kestrel.admin;

import io.kestrel.admin.cluster.Cluster;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.eclipse.jetty.server.Connector;

/**
 * The end of the API's service. Requests under way get some time to finish. Then no new call goes
 * to the nodes, so that the rest end with an answer, and in the audit log, within one call's time.
 */
final class Drain {
  private static final Duration GRACE = Duration.ofSeconds(3);
  private static final Duration LAST_ANSWERS = Duration.ofMillis(500);
  private static final long POLL_NANOS = 10_000_000;

  private final Cluster cluster;
  private final Future<Void> connectionsClosed;
  private final long beganNanos = System.nanoTime();

  Drain(Connector connector, Cluster cluster) {
    this.cluster = cluster;
    connectionsClosed = connector.shutdown();
  }

  void await() {
    await(connectionsClosed::isDone, beganNanos + GRACE.toNanos());
    cluster.close();
    // The rows of a load go on after its connection has ended.
    await(cluster::isIdle, System.nanoTime() + 2 * cluster.timings().callNanos());
    await(connectionsClosed::isDone, System.nanoTime() + LAST_ANSWERS.toNanos());
  }

  private static void await(BooleanSupplier condition, long untilNanos) {
    while (!condition.getAsBoolean() && System.nanoTime() - untilNanos < 0) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
