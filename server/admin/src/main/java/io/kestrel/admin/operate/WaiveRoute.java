package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.watch.Blockage;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.api.NumberClaims;
import io.kestrel.protocol.Maintenance;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives up a site's replicas of the partitions that wait for it. The nodes decide, two sites
 * together; this refuses what cannot work before anything is sent, and then watches the outcome.
 */
public final class WaiveRoute {
  private static final Logger LOG = LoggerFactory.getLogger(WaiveRoute.class);
  private static final String MEND = "run 'hss subscriber mend-numbers'";
  private static final long POLL_NANOS = 200_000_000;

  private final Cluster cluster;

  public WaiveRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void post(Context http) {
    String name = http.pathParam("site");
    int site = cluster.siteNamed(name);
    if (!name.equals(http.queryParam("confirm"))) {
      throw ApiException.invalid(
          "waiving a site gives up changes that only it has: repeat its name as ?confirm=");
    }
    boolean acceptsLoss = "true".equals(http.queryParam("acceptLoss"));
    List<Integer> partitions = waivable(Survey.take(cluster), site, acceptsLoss);
    var caller = new Caller(http);
    caller.require();
    var order = new Maintenance.Waive(site, ThreadLocalRandom.current().nextLong());
    long lapsedNanos = cluster.nowNanos() + 2 * cluster.timings().callNanos();
    cluster.runAll(
        cluster.topology().endpoints().stream()
            .filter(shard -> shard.site() != site)
            .map(shard -> cluster.callShard(shard, order))
            .toList());
    long waived;
    do {
      LockSupport.parkNanos(POLL_NANOS);
      waived = Survey.take(cluster).waived(site).filter(partitions::contains).count();
    } while (waived < partitions.size() && cluster.nowNanos() - lapsedNanos < 0);
    if (waived < partitions.size()) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          ("the waiver holds in %d of %d partitions, and its outcome in the others is unknown. The other"
                      + " two sites agree only if neither hears site %s and one has data: see 'hss status'")
                  .formatted(waived, partitions.size(), name)
              + (acceptsLoss ? ". Once the partitions serve, " + MEND : ""));
    }
    http.json(
        acceptsLoss && !"false".equals(http.queryParam("mend"))
            ? Map.of("waived", name, "partitions", waived, "numbers", mend(name, caller))
            : Map.of("waived", name, "partitions", waived));
  }

  /** The outcome is logged too, since the caller may not have waited for it. */
  private NumberClaims mend(String site, Caller caller) {
    LOG.info("Site {} is waived, and the numbers are being mended", site);
    try {
      NumberClaims numbers = new ClaimsRoute(cluster).mendAll(caller);
      LOG.info("Checked {} numbers, and mended {}", numbers.checked(), numbers.restored());
      if (!numbers.shared().isEmpty()) {
        LOG.warn(
            "{} numbers have two subscribers. To list them, {}", numbers.shared().size(), MEND);
      }
      return numbers;
    } catch (ApiException e) {
      String reason =
          "site %s is waived, but the mending of numbers broke off (%s): %s"
              .formatted(site, e.reason(), MEND);
      LOG.warn("{}", reason);
      throw new ApiException(ApiException.UNAVAILABLE, reason);
    }
  }

  private static List<Integer> waivable(Survey survey, int site, boolean acceptsLoss) {
    List<Blockage> blocked =
        survey.blockages().stream().filter(each -> each.awaited().site() == site).toList();
    if (blocked.isEmpty()) {
      throw refusal(
          survey.isAlive(site)
              ? "that site still answers, and no partition waits for a silent node of it"
              : "no partition waits for that site");
    }
    List<Blockage> waivable = blocked.stream().filter(Blockage::waivable).toList();
    if (waivable.isEmpty()) {
      throw refusal(
          "a waiver needs both other sites to agree, and one of them does not answer this agent");
    }
    List<String> lostDisks = survey.lostDisks(waivable);
    if (!lostDisks.isEmpty() && !acceptsLoss) {
      throw refusal(
          String.join(", ", lostDisks)
              + " lost data, now or before an earlier repair, so that site may have the only copy of acknowledged changes. Bring it"
              + " back or, if its disks are gone for good, add --accept-loss (acceptLoss=true)");
    }
    return waivable.stream().map(Blockage::partition).toList();
  }

  private static ApiException refusal(String reason) {
    return new ApiException(ApiException.CONFLICT, "nothing was waived: " + reason);
  }
}
