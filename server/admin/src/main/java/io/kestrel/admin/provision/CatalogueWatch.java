package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.CatalogueCalls;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.api.ApiException;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Selection;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Makes the partitions' copies agree after a change that broke off. Each change leaves its mark on
 * the {@link CatalogueLease}, so the copies are compared only once that has changed and then stood
 * still.
 */
public final class CatalogueWatch implements Runnable {
  private static final Duration PAUSE = Duration.ofSeconds(10);

  private final Cluster cluster;
  private Answer.@Nullable Claim seen;
  private Answer.@Nullable Claim checked;

  public CatalogueWatch(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void run() {
    while (!cluster.isClosed()) {
      try {
        look();
      } catch (ApiException _) {
        // The cluster has a fault, and the next look tries again.
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }

  public void look() {
    Answer.Claim lease = CatalogueLease.claimOf(cluster);
    if (lease.equals(seen) && !lease.equals(checked)) {
      if (copiesDiffer()) {
        LoggerFactory.getLogger(CatalogueWatch.class)
            .warn(
                "a change of the catalogue broke off, and this agent has mended {}",
                CatalogueLease.hold(cluster, CatalogueWatch::converge));
      }
      checked = lease;
    }
    seen = lease;
  }

  private boolean copiesDiffer() {
    IntStream all = IntStream.range(0, cluster.topology().partitions());
    return CatalogueCalls.read(cluster::askAll, all, Selection.NOTHING).stream().distinct().count()
        > 1;
  }

  private static List<Item.Ref> converge(CatalogueLease lease) {
    List<Item.Ref> incomplete = lease.readAll().incomplete();
    incomplete.forEach(item -> ItemCopies.converge(lease, item));
    return incomplete;
  }
}
