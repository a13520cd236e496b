package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Maintenance;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Has the other two sites go on without a site's silent nodes, before the usual wait is over. The
 * nodes decide; this refuses what cannot work, and then watches the outcome.
 */
public final class SuspendRoute {
  private static final long POLL_NANOS = 200_000_000;

  /** In times of a call. No site is suspended before it has been silent for five of them. */
  private static final int PATIENT_CALLS = 8;

  private final Cluster cluster;

  public SuspendRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void post(Context http) {
    String name = http.pathParam("site");
    int site = cluster.siteNamed(name);
    cluster.require(Level.V9, "Suspending a site");
    Survey before = Survey.take(cluster);
    List<Integer> absent = before.absent(site).boxed().toList();
    if (absent.isEmpty()) {
      throw refusal(
          "that site still answers, and would be readmitted at once. Stop the nodes that are at fault");
    }
    if (!before.servedWithout(site).boxed().toList().containsAll(absent)) {
      throw refusal(
          "both other sites must serve those partitions, since every change will need both."
              + " See 'hss status'");
    }
    new Caller(http).require();
    long lapsedNanos = cluster.nowNanos() + PATIENT_CALLS * cluster.timings().callNanos();
    long suspended;
    do {
      // A node heeds the order only while it misses the site, which may just have fallen silent.
      cluster.runAll(
          cluster.topology().endpoints().stream()
              .filter(shard -> shard.site() != site)
              .map(shard -> cluster.callShard(shard, new Maintenance.Suspend(site)))
              .toList());
      LockSupport.parkNanos(POLL_NANOS);
      suspended = Survey.take(cluster).suspended(site).filter(absent::contains).count();
    } while (suspended < absent.size() && cluster.nowNanos() - lapsedNanos < 0);
    if (suspended < absent.size()) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "site %s is suspended in %d of %d partitions. It may have answered meanwhile: see 'hss status'"
              .formatted(name, suspended, absent.size()));
    }
    http.json(Map.of("suspended", name, "partitions", suspended));
  }

  private static ApiException refusal(String reason) {
    return new ApiException(ApiException.CONFLICT, "nothing was suspended: " + reason);
  }
}
