package io.kestrel.admin.operate;

import static java.util.Objects.requireNonNullElse;

import io.javalin.http.Context;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.provision.Bodies;
import io.kestrel.aka.Sqn;
import io.kestrel.api.ApiException;
import io.kestrel.api.BackupPiece;
import io.kestrel.api.Fields;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Surcharge;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Shows, raises and ends the {@link Surcharge}, of which each partition has its own. */
public final class SurchargeRoutes {
  private static final long MAX_SEQS = 1024 * Sqn.DELTA;
  private static final int WAITS_FOR_FOLLOWERS = 20;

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

  /** It raises every card, so each continuous backup must first know of it. */
  public void raise(Context http) throws InterruptedException {
    Least body = Bodies.parse(http, Least.class);
    AuditLog.announce(http, body);
    long total =
        Fields.inRange("totalSeqs", requireNonNullElse(body.totalSeqs(), -1L), 0, MAX_SEQS);
    var least =
        new Surcharge(
            Fields.inRange("seqs", requireNonNullElse(body.seqs(), -1L), 0, total), total);
    int notedBy = new FollowerReports(cluster).idOf(http.header(BackupPiece.FOLLOWER));
    boolean announces = cluster.level().atLeast(Level.V8);
    if (announces) {
      requireDone(
          change(http, partition -> new Maintenance.AnnounceSurcharge(partition, least, notedBy)));
    }
    // What a cluster holds before it is open has come back early, and rises at any level.
    IntFunction<Request> raise =
        partition ->
            new Maintenance.RaiseSurcharge(partition, least, announces || cluster.isRestoring());
    List<Answer> answers = change(http, raise);
    for (int waits = 0; answers.stream().anyMatch(Refusal.CONFLICT::matches); waits++) {
      if (waits == WAITS_FOR_FOLLOWERS) {
        throw new ApiException(
            ApiException.CONFLICT,
            "a continuous backup is behind, so a later restore from its folder would repeat SQNs. Start its follower, which 'hss status' names once it is 30 s behind, or give its folder up with DELETE "
                + BackupPiece.Start.PATH
                + "?follower=NUMBER. Then try again");
      }
      Thread.sleep(FollowRoutes.PERIOD_MILLIS);
      answers = change(http, raise);
    }
    requireDone(answers);
    get(http);
  }

  public void end(Context http) {
    requireDone(change(http, Maintenance.EndSurcharge::new));
    get(http);
  }

  Surcharge highest() {
    return each().stream().reduce(Surcharge.NONE, Surcharge::max);
  }

  List<Surcharge> each() {
    return cluster.askEveryPartition(Maintenance.GetSurcharge::new).stream()
        .map(answer -> Refusals.expect(answer, Answer.Surcharged.class).surcharge())
        .toList();
  }

  private List<Answer> change(Context http, IntFunction<Request> change) {
    return cluster.changeEveryPartition(new Caller(http), change);
  }

  private static void requireDone(List<Answer> answers) {
    if (!answers.stream().allMatch(Answer.DONE::equals)) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "the surcharge may have changed in only some partitions: try again");
    }
  }
}
