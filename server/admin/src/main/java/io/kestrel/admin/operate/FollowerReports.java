package io.kestrel.admin.operate;

import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.BackupPiece;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells the nodes what a continuous backup has on its disk. */
final class FollowerReports {
  private final Cluster cluster;

  FollowerReports(Cluster cluster) {
    this.cluster = cluster;
  }

  /** The id by which the logs know a follower, or 0 if they cannot. */
  int idOf(@Nullable String text) {
    if (text != null && !text.matches("[1-9][0-9]{0,8}")) {
      throw ApiException.invalid(
          "a follower's id is the number in the file 'follower' of its folder");
    }
    return text != null && cluster.level().atLeast(Level.V8) ? Integer.parseInt(text) : 0;
  }

  /** Returns once every partition's log names the follower. */
  void enrol(int follower, List<FeedPosition> stored) {
    for (Answer answer : cluster.askAll(covers(follower, stored))) {
      if (Refusal.CONFLICT.matches(answer)) {
        throw ApiException.invalid(
            "the cluster knows %d followers: end those that are gone, with DELETE %s"
                .formatted(Maintenance.Cover.MAX_FOLLOWERS, BackupPiece.Start.PATH));
      }
      Refusals.expect(answer, Answer.Done.class);
    }
  }

  /** It waits for no answer, so that no slow shard or full disk holds the backup up. */
  void report(int follower, List<FeedPosition> stored, long ageMillis) {
    List<Long> indexes = stored.stream().map(FeedPosition::index).toList();
    var report =
        new Maintenance.BackedUp(indexes, TimeUnit.MILLISECONDS.toNanos(ageMillis), follower);
    List<Cluster.Operation> calls = new ArrayList<>(toEveryShard(report));
    covers(follower, stored).forEach(cover -> calls.add(cluster.call(cover)));
    cluster.reactor().execute(() -> calls.forEach(call -> call.start(_ -> {})));
  }

  /** With 0, it ends every follower. */
  void end(Caller caller, int follower) {
    if (cluster.level().atLeast(Level.V8)) {
      cluster
          .changeEveryPartition(caller, partition -> new Maintenance.EndCover(partition, follower))
          .forEach(answer -> Refusals.expect(answer, Answer.Done.class));
    }
    if (follower == 0) {
      cluster.runAll(toEveryShard(new Maintenance.BackedUp(List.of(), 0, 0)));
    }
  }

  private static List<Maintenance.Cover> covers(int follower, List<FeedPosition> stored) {
    return IntStream.range(0, follower == 0 ? 0 : stored.size())
        .mapToObj(partition -> new Maintenance.Cover(partition, follower, stored.get(partition)))
        .toList();
  }

  private List<Cluster.Operation> toEveryShard(Request request) {
    return cluster.topology().endpoints().stream()
        .map(shard -> cluster.callShard(shard, request))
        .toList();
  }
}
