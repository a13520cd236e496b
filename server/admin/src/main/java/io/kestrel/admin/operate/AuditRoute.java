package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Compares the sites' copies of one partition. */
public final class AuditRoute {
  private static final Duration RECHECK_PAUSE = Duration.ofMillis(150);

  private final Cluster cluster;

  public AuditRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) {
    int partition =
        QueryParameters.number(
            "partition", http.pathParam("partition"), 0, cluster.topology().partitions() - 1);
    http.json(new Comparison(cluster.siteNames(), this::askEverySite, RECHECK_PAUSE).of(partition));
  }

  private List<Answer> askEverySite(Request request) {
    List<Answer> answers = cluster.askEverySite(request);
    if (answers.stream().anyMatch(Refusals::isTransient)) {
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
      answers = cluster.askEverySite(request);
    }
    List<String> silent = new ArrayList<>();
    for (int site = 0; site < answers.size(); site++) {
      if (answers.get(site) instanceof Answer.Refused) {
        silent.add(cluster.siteNames().get(site));
      }
    }
    if (!silent.isEmpty()) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "an audit needs all three sites, but these do not serve: " + String.join(", ", silent));
    }
    if (request instanceof Provision.Scan scan) {
      cluster.restAfter(scan.partition(), (Answer.Page) answers.getFirst());
    }
    return answers;
  }
}
