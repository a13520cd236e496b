package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.watch.Differences;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.api.ReplicaComparison;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Likeness;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Request;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Compares a partition's replicas, and rebuilds the odd one out. The nodes decide; this watches.
 */
public final class ReplicaRoutes {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(25);

  /** A replica that lags or has halted is left out after this long. */
  private static final long THIRD_SITE_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Cluster cluster;

  public ReplicaRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void compare(Context http) {
    int partition = partition(http);
    http.json(describe(partition, compare(new Caller(http), partition)));
  }

  public void rebuild(Context http) {
    int partition = partition(http);
    int site = cluster.siteNamed(http.pathParam("site"));
    var caller = new Caller(http);
    Likeness before = compare(caller, partition);
    if (before.oddSite() != site) {
      throw refusal(partition, Differences.explain(before, cluster.siteNames()));
    } else if (before.reportedSites() != Likeness.ALL_SITES) {
      throw refusal(partition, "all three sites must be in touch. See 'hss status'");
    }
    order(caller, new Maintenance.Rebuild(partition, site));
    // The replica begins a comparison once it has the new state.
    Likeness after =
        await(
            partition,
            survey -> !survey.likenesses().get(partition).differs(site),
            "still differs. Its rebuild goes on while all sites serve, unless the fault has struck again");
    http.json(describe(partition, after));
  }

  private Likeness compare(Caller caller, int partition) {
    long before = Survey.take(cluster).likenesses().get(partition).index();
    order(caller, new Maintenance.Compare(partition));
    long lateNanos = cluster.nowNanos() + THIRD_SITE_NANOS;
    return await(
        partition,
        survey -> {
          Likeness now = survey.likenesses().get(partition);
          return now.index() > before
              && Integer.bitCount(now.reportedSites()) > 1
              && ((survey.sitesInTouch(partition) & ~now.reportedSites()) == 0
                  || cluster.nowNanos() - lateNanos > 0);
        },
        "has not been compared in time");
  }

  private void order(Caller caller, Request request) {
    Refusals.expect(cluster.run(caller.whileWaiting(cluster.call(request))), Answer.Done.class);
  }

  private Likeness await(int partition, Predicate<Survey> done, String otherwise) {
    long lapsedNanos = cluster.nowNanos() + PATIENCE_NANOS;
    do {
      LockSupport.parkNanos(POLL_NANOS);
      Survey survey = Survey.take(cluster);
      if (done.test(survey)) {
        return survey.likenesses().get(partition);
      }
    } while (cluster.nowNanos() - lapsedNanos < 0);
    throw new ApiException(
        ApiException.UNAVAILABLE,
        "partition %d %s: see 'hss status'".formatted(partition, otherwise));
  }

  private ReplicaComparison describe(int partition, Likeness likeness) {
    return new ReplicaComparison(
        partition,
        Differences.names(likeness.reportedSites(), cluster.siteNames()),
        likeness.differingPairs() != 0,
        likeness.oddSite() == Likeness.NO_SITE ? null : cluster.siteNames().get(likeness.oddSite()),
        Differences.explain(likeness, cluster.siteNames()));
  }

  private int partition(Context http) {
    cluster.require(Level.V9, "Comparing replicas");
    return QueryParameters.number(
        "partition", http.pathParam("partition"), 0, cluster.topology().partitions() - 1);
  }

  private static ApiException refusal(int partition, String reason) {
    return new ApiException(
        ApiException.CONFLICT, "partition %d was not rebuilt: %s".formatted(partition, reason));
  }
}
