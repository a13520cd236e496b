package io.kestrel.admin.provision;

import io.javalin.http.HttpStatus;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.ApiException;
import io.kestrel.api.Existing;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.client.Provisioning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.security.MessageDigest;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The writes that the lines of one bulk load stand for. They run on the reactor's thread. */
final class BulkWrites {
  private final Cluster cluster;
  private final Existing existing;
  private final SqnMark mark;
  private final AuditLog.Trail audit;

  BulkWrites(Cluster cluster, Existing existing, AuditLog.Trail audit) {
    this.cluster = cluster;
    this.existing = existing;
    this.mark = cluster.sqnMark();
    this.audit = audit;
  }

  /**
   * The subscriber is the row with its defaults. A CONFLICT means that it was there, and is kept;
   * {@link Answer.Found} that it was there with other keys.
   */
  Cluster.Operation of(SubscriberWrite row, Subscriber subscriber) {
    return switch (existing) {
      case REPLACE ->
          mark.isOn(row.sqn(), subscriber.imsi())
              ? done -> update(row, subscriber, _ -> subscriber, done)
              : done ->
                  cluster.provisioning().putLikelyNew(subscriber, audited(subscriber, null, done));
      case KEEP -> done -> add(subscriber, done);
      case RAISE -> done -> update(row, subscriber, sqnOf(row)::over, done);
      case MERGE -> done -> update(row, subscriber, row::over, done);
    };
  }

  private void add(Subscriber fresh, Consumer<Answer> done) {
    put(
        fresh,
        null,
        answer -> {
          if (Refusal.CONFLICT.matches(answer) && fresh.keys().length > 0) {
            read(fresh, stored -> done.accept(compareKeys(fresh, stored)));
          } else {
            done.accept(answer);
          }
        });
  }

  private static Answer compareKeys(Subscriber wanted, Answer stored) {
    if (stored instanceof Answer.Found(SubscriberState state)) {
      return hasOtherKeys(wanted, state) ? stored : Refusal.CONFLICT.answer();
    }
    return stored instanceof Answer.Missing ? Refusal.BUSY.answer() : stored;
  }

  private static boolean hasOtherKeys(Subscriber wanted, SubscriberState stored) {
    return wanted.keys().length > 0
        && !MessageDigest.isEqual(stored.subscriber().keys(), wanted.keys());
  }

  private static SubscriberWrite sqnOf(SubscriberWrite row) {
    return new SubscriberWrite(
        row.imsi(), null, null, null, null, null, row.sqn(), null, null, null, null);
  }

  private void update(
      SubscriberWrite row,
      Subscriber fresh,
      UnaryOperator<Subscriber> change,
      Consumer<Answer> done) {
    Consumer<Answer> againAfterRace =
        answer -> done.accept(Refusal.CONFLICT.matches(answer) ? Refusal.BUSY.answer() : answer);
    read(
        fresh,
        answer -> {
          switch (answer) {
            case Answer.Found(SubscriberState state)
                when existing == Existing.RAISE && hasOtherKeys(fresh, state) ->
                done.accept(answer);
            case Answer.Found(SubscriberState state) -> {
              Subscriber wanted = change.apply(state.subscriber());
              boolean shown = mark.wasShown(row.sqn(), state.subscriber());
              put(shown ? wanted.withSeq(0) : wanted, state, againAfterRace);
            }
            case Answer.Missing _ -> put(fresh, null, againAfterRace);
            default -> done.accept(answer);
          }
        });
  }

  private void read(Subscriber subscriber, Consumer<Answer> done) {
    cluster.call(new Request.Get(subscriber.imsi(), true)).start(done);
  }

  private void put(Subscriber wanted, @Nullable SubscriberState before, Consumer<Answer> done) {
    int version = before == null ? Provisioning.ABSENT : before.version();
    cluster.provisioning().put(wanted, OptionalInt.of(version), audited(wanted, before, done));
  }

  /**
   * Logs each change as it ends, even if the load has broken off by then. New subscribers come in
   * millions, so they are only counted, unless they are barred.
   */
  private Consumer<Answer> audited(
      Subscriber wanted, @Nullable SubscriberState before, Consumer<Answer> done) {
    return answer -> {
      if (Refusal.FATE_UNKNOWN.matches(answer)) {
        audit.add(ApiException.UNAVAILABLE, Change.to(wanted));
      } else if (answer instanceof Answer.Stored(int version, boolean created)) {
        boolean same =
            before != null && version == before.version() && wanted.seq() < before.nextSeq();
        if (created ? wanted.barred() : !same) {
          audit.add((created ? HttpStatus.CREATED : HttpStatus.OK).getCode(), Change.to(wanted));
        }
      }
      done.accept(answer);
    };
  }
}
