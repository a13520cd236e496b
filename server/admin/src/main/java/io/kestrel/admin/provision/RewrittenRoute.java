package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Rounds;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.Rewritten;
import io.kestrel.api.WithheldImsis;
import io.kestrel.client.Round;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;

/** Gives a {@link Round}, with which an export brings its rows to one moment. */
public final class RewrittenRoute {
  private final Cluster cluster;

  public RewrittenRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) {
    Rounds rounds = Rounds.from(cluster, http.queryParam("cursor"));
    Round round = rounds.next();
    SqnMark mark = cluster.sqnMark();
    Level level = cluster.level();
    http.json(
        new Rewritten(
            round.rows().current().stream().map(state -> mark.view(state, level)).toList(),
            round.rows().deleted().stream().map(each -> Digits.unpack(each.imsi())).toList(),
            rounds.cursor(),
            round.whole(),
            WithheldImsis.of(round.rows().withheld().imsis())));
  }
}
