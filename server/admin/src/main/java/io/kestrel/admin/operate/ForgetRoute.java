package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Request;
import java.util.Map;

/** Drops the notices that are owed to a peer that will never return. */
public final class ForgetRoute {
  private final Cluster cluster;

  public ForgetRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void delete(Context http) {
    String host = http.pathParam("host");
    if (!host.equals(http.queryParam("confirm"))) {
      throw ApiException.invalid(
          "the peer will never get these notices: repeat its name as ?confirm=");
    }
    long dropped =
        cluster
            .askEveryPartition(partition -> new Request.Forget(partition, Hashes.hostKey(host)))
            .stream()
            .mapToLong(answer -> Refusals.expect(answer, Answer.Forgotten.class).notices())
            .sum();
    http.json(Map.of("dropped", dropped));
  }
}
