package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.api.FaultyEntry;
import io.kestrel.api.FaultyEntry.State;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The entries that have made the code throw: lists them, sets one aside, and takes one up. */
public final class FaultRoutes {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Cluster cluster;

  public FaultRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void list(Context http) {
    http.json(new FaultyEntry.All(Survey.take(cluster).faults()));
  }

  public void setAside(Context http) {
    List<FaultyEntry> found = find(http);
    if (found.stream().noneMatch(one -> isSetAside(one) || one.state() == State.AWAITS_ORDER)) {
      throw new ApiException(
          ApiException.CONFLICT,
          "nothing was set aside, since a site may have applied the entry: see 'hss partition faults'");
    }
    new Caller(http).require();
    var order = new Maintenance.SetAside(found.getFirst().partition(), found.getFirst().entry());
    long lapsedNanos = cluster.nowNanos() + PATIENCE_NANOS;
    while (found.stream().noneMatch(FaultRoutes::isSetAside)) {
      if (cluster.nowNanos() - lapsedNanos >= 0) {
        throw new ApiException(
            ApiException.UNAVAILABLE, "it is not set aside yet: see 'hss partition faults'");
      }
      cluster.runAll(
          cluster.topology().endpoints().stream()
              .map(shard -> cluster.callShard(shard, order))
              .toList());
      LockSupport.parkNanos(POLL_NANOS);
      found = find(http);
    }
    http.json(new FaultyEntry.All(found));
  }

  public void resume(Context http) {
    resume(http, false);
  }

  public void discard(Context http) {
    resume(http, true);
  }

  private void resume(Context http, boolean discards) {
    FaultyEntry fault =
        find(http).stream()
            .filter(FaultRoutes::isSetAside)
            .findAny()
            .orElseThrow(
                () -> new ApiException(ApiException.CONFLICT, "that entry is not set aside"));
    var request = new Maintenance.Resume(fault.partition(), fault.entry(), discards);
    var caller = new Caller(http);
    long lapsedNanos = cluster.nowNanos() + PATIENCE_NANOS;
    Answer answer = cluster.run(caller.whileWaiting(cluster.call(request)));
    while (Refusal.NOTICE_IN_FLIGHT.matches(answer) && cluster.nowNanos() - lapsedNanos < 0) {
      LockSupport.parkNanos(POLL_NANOS);
      answer = cluster.run(caller.whileWaiting(cluster.call(request)));
    }
    if (Refusal.NOTICE_IN_FLIGHT.matches(answer)) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          fault.subject() + " stays set aside, until a peer has answered a notice for it");
    }
    if (answer instanceof Answer.Refused && !Refusals.isTransient(answer)) {
      throw new ApiException(
          ApiException.CONFLICT,
          "a write that was kept for %s is refused now (%s). %s"
              .formatted(
                  fault.subject(),
                  Refusals.explain(answer).reason(),
                  cluster.level().atLeast(Level.V10)
                      ? "It stays set aside: remove the cause and resume again, or add --discard"
                      : "Until the upgrade is finalized it cannot be kept, so write it again"));
    }
    if (!(answer instanceof Answer.Done)) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "entry %d of partition %d may still be set aside. If it has thrown again, the partition pauses once more: see 'hss partition faults'"
              .formatted(fault.entry(), fault.partition()));
    }
    http.json(new FaultyEntry.All(List.of()));
  }

  private List<FaultyEntry> find(Context http) {
    cluster.require(Level.V9, "Setting entries aside");
    int partition =
        QueryParameters.number(
            "partition", http.pathParam("partition"), 0, cluster.topology().partitions() - 1);
    String entry = http.pathParam("entry");
    List<FaultyEntry> found =
        Survey.take(cluster).faults().stream()
            .filter(one -> one.partition() == partition && entry.equals("" + one.entry()))
            .toList();
    if (found.isEmpty()) {
      throw new ApiException(
          ApiException.NOT_FOUND, "no replica has halted at that entry, or has set it aside");
    }
    return found;
  }

  private static boolean isSetAside(FaultyEntry fault) {
    return !fault.state().isOfAHalt();
  }
}
