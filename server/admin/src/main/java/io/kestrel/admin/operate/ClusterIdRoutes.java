package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.ClusterId;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;

/** What tells an import that the rows which it has stored may be gone. */
public final class ClusterIdRoutes {
  /** The count is the version of a claim on this key of the number directory. */
  private static final long KEY = Digits.keyOf("undos");

  private final Cluster cluster;

  public ClusterIdRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) {
    answer(http, new Request.FindNumber(KEY, true));
  }

  public void countUndo(Context http) {
    answer(http, new Provision.ClaimNumber(KEY, KEY, 0));
  }

  private void answer(Context http, Request count) {
    http.json(
        new ClusterId(SqnMark.idOf(cluster), cluster.ask(count, Answer.Claim.class).version()));
  }
}
