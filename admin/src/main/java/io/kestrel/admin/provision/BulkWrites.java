package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.Cluster;
import io.kestrel.api.Existing;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.client.Provisioning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** The write that a line of a bulk load stands for. */
final class BulkWrites {
  private BulkWrites() {}

  /**
   * The subscriber is the row with its defaults. A CONFLICT means that it was there, and is kept.
   */
  static Cluster.Operation of(
      Cluster cluster, Existing existing, SubscriberWrite row, Subscriber subscriber) {
    return switch (existing) {
      case REPLACE -> done -> cluster.provisioning().putLikelyNew(subscriber, done);
      case KEEP ->
          done -> cluster.provisioning().put(subscriber, OptionalInt.of(Provisioning.ABSENT), done);
      case MERGE -> done -> merge(cluster, row, subscriber, done);
    };
  }

  private static void merge(
      Cluster cluster, SubscriberWrite row, Subscriber fresh, Consumer<Answer> done) {
    Consumer<Answer> againAfterRace =
        answer -> done.accept(Refusal.CONFLICT.matches(answer) ? Refusal.BUSY.answer() : answer);
    cluster
        .call(new Request.Get(fresh.imsi(), true))
        .start(answer -> {
          switch (answer) {
            case Answer.Found(SubscriberState state) ->
                cluster
                    .provisioning()
                    .put(
                        row.over(state.subscriber()),
                        OptionalInt.of(state.version()),
                        againAfterRace);
            case Answer.Missing _ ->
                cluster
                    .provisioning()
                    .put(fresh, OptionalInt.of(Provisioning.ABSENT), againAfterRace);
            default -> done.accept(answer);
          }
        });
  }
}
