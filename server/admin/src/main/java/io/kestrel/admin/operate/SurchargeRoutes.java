package io.kestrel.admin.operate;

import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.provision.Bodies;
import io.kestrel.aka.Sqn;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Surcharge;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Shows, raises and ends the {@link Surcharge}, of which each partition has its own. */
public final class SurchargeRoutes {
  private static final long MAX_SEQS = 1024 * Sqn.DELTA;

  /** An absent number must not pass for 0. */
  private record Least(@Nullable Long seqs, @Nullable Long totalSeqs) {}

  private final Cluster cluster;

  public SurchargeRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) {
    http.json(highest());
  }

  public void getEach(Context http) {
    http.json(each());
  }

  /** A cluster that is not open yet has issued nothing, so what it holds has come back early. */
  public void raise(Context http) {
    Least body = Bodies.parse(http, Least.class);
    long total =
        Fields.inRange("totalSeqs", requireNonNullElse(body.totalSeqs(), -1L), 0, MAX_SEQS);
    var least =
        new Surcharge(
            Fields.inRange("seqs", requireNonNullElse(body.seqs(), -1L), 0, total), total);
    change(
        http, partition -> new Maintenance.RaiseSurcharge(partition, least, cluster.isRestoring()));
  }

  public void end(Context http) {
    change(http, Maintenance.EndSurcharge::new);
  }

  Surcharge highest() {
    return each().stream().reduce(Surcharge.NONE, Surcharge::max);
  }

  List<Surcharge> each() {
    return cluster.askEveryPartition(Maintenance.GetSurcharge::new).stream()
        .map(answer -> Refusals.expect(answer, Answer.Surcharged.class).surcharge())
        .toList();
  }

  private void change(Context http, IntFunction<Request> change) {
    if (!cluster.changeEveryPartition(new Caller(http), change).stream()
        .allMatch(Answer.DONE::equals)) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "the surcharge may have changed in only some partitions: try again");
    }
    get(http);
  }
}
