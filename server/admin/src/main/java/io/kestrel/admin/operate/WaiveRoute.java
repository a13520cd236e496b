package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.watch.Blockage;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.protocol.Maintenance;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Gives up what a site's silent nodes or lost disks held, in the partitions that wait for them. The
 * nodes decide; this refuses what cannot work before anything is sent, and then watches the
 * outcome.
 */
public final class WaiveRoute {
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
    Survey before = Survey.take(cluster);
    List<Integer> lost = before.unvouched(site).boxed().toList();
    List<Integer> silent = waivable(before, site, !lost.isEmpty());
    if (!"true".equals(http.queryParam("acceptLoss"))) {
      throw refusal(
          "any waiver may lose acknowledged changes, and no node can tell whether this one would."
              + " If what that site has lost cannot be brought back, add --accept-loss"
              + " (acceptLoss=true)");
    }
    new Caller(http).require();
    var order = new Maintenance.Waive(site, ThreadLocalRandom.current().nextLong());
    long lapsedNanos = cluster.nowNanos() + 2 * cluster.timings().callNanos();
    cluster.runAll(
        cluster.topology().endpoints().stream()
            .filter(shard -> shard.site() == site ? !lost.isEmpty() : !silent.isEmpty())
            .map(shard -> cluster.callShard(shard, order))
            .toList());
    int partitions = lost.size() + silent.size();
    long waived;
    do {
      LockSupport.parkNanos(POLL_NANOS);
      Survey after = Survey.take(cluster);
      waived =
          Stream.concat(
                  after.waived(site).boxed().filter(silent::contains),
                  after.awaitingNothing(site).boxed().filter(lost::contains))
              .count();
    } while (waived < partitions && cluster.nowNanos() - lapsedNanos < 0);
    if (waived < partitions) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          ("the waiver holds in %d of %d partitions, and its outcome in the others is unknown. The other"
                  + " two sites agree only if neither hears site %s and one has data: see 'hss status'")
              .formatted(waived, partitions, name));
    }
    http.json(
        Map.of(
            "waived",
            name,
            "partitions",
            waived,
            "ofSilentNodes",
            silent.size(),
            "mendsNumbers",
            before.mendsNumbers()));
  }

  /** The partitions that wait for silent nodes of the site, and can do without them. */
  private static List<Integer> waivable(Survey survey, int site, boolean mayBeNone) {
    List<Blockage> blocked =
        survey.blockages().stream().filter(each -> each.awaited().site() == site).toList();
    List<Integer> waivable =
        blocked.stream().filter(Blockage::waivable).map(Blockage::partition).toList();
    if (mayBeNone || !waivable.isEmpty()) {
      return waivable;
    }
    if (blocked.isEmpty()) {
      throw refusal(
          survey.isAlive(site)
              ? "that site still answers, and no partition waits for a silent node of it"
              : "no partition waits for that site");
    }
    throw refusal(
        "a waiver needs both other sites to agree, and one of them does not answer this agent");
  }

  private static ApiException refusal(String reason) {
    return new ApiException(ApiException.CONFLICT, "nothing was waived: " + reason);
  }
}
