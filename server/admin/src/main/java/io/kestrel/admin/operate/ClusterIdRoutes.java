package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.ClusterId;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;

/** What tells an import that its rows may be gone, and an operator that a restore has ended. */
public final class ClusterIdRoutes {
  // Each count is the version of a claim on this key of the number directory.
  private static final long UNDOS = Digits.keyOf("undos");
  private static final long RESTORES = Digits.keyOf("ended restores");

  private final Cluster cluster;

  public ClusterIdRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) {
    http.json(new ClusterId(SqnMark.idOf(cluster), count(UNDOS), count(RESTORES) > 0));
  }

  public void countUndo(Context http) {
    raise(http, UNDOS);
  }

  public void countRestore(Context http) {
    raise(http, RESTORES);
  }

  private void raise(Context http, long key) {
    cluster.ask(new Provision.ClaimNumber(key, key, 0), Answer.Claim.class);
    get(http);
  }

  private int count(long key) {
    return cluster.ask(new Request.FindNumber(key, true), Answer.Claim.class).version();
  }
}
