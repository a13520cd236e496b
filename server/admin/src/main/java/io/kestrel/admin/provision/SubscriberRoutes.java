package io.kestrel.admin.provision;

import static java.util.Objects.requireNonNull;

import io.javalin.http.Context;
import io.javalin.http.Handler;
import io.javalin.http.HandlerType;
import io.javalin.http.HttpStatus;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.access.Holder;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.RowErrors;
import io.kestrel.api.ServiceRules;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.Tombstone;
import io.kestrel.api.Written;
import io.kestrel.client.Provisioning;
import io.kestrel.client.Writer;
import io.kestrel.protocol.AccessToken;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.KeptFields;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads and changes one subscriber. */
public final class SubscriberRoutes {
  private final Cluster cluster;

  public SubscriberRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) {
    get(http, imsi(http));
  }

  public void get(Context http, long imsi) {
    show(http, read(imsi));
  }

  public void getByNumber(Context http) {
    show(http, holderOf(http, Fields.msisdn(http.pathParam("msisdn"))));
  }

  private SubscriberState holderOf(Context http, long msisdn) {
    SubscriberState state =
        Claimants.of(cluster, List.of(msisdn), imsi -> new Provision.Get(imsi, true)).get(msisdn);
    if (state == null || !Holder.of(http).sees(state.subscriber().imsi())) {
      cluster.requireSoundNumbers();
      throw Refusals.explain(Refusal.USER_UNKNOWN.answer());
    }
    // The new SIM of a swap serves before the claim passes to it.
    SubscriberState next =
        state.subscriber().status() == SimStatus.SWAPPING
            ? find(state.subscriber().successor(), true)
            : null;
    return next != null
            && next.subscriber().msisdn() == msisdn
            && Holder.of(http).sees(next.subscriber().imsi())
        ? next
        : state;
  }

  /** Later writes of its subscriber wait for this one, also while its body is read. */
  public Handler inTurn(Consumer<Context> write) {
    return http -> cluster.holding(imsi(http), new Caller(http), () -> write.accept(http));
  }

  public void put(Context http) {
    SubscriberWrite body = Bodies.parseSubscriber(http, true);
    Subscriber wanted = body.toSubscriber(imsi(http));
    answer(http, change(http, body, _ -> wanted));
  }

  public void patch(Context http) {
    SubscriberWrite changes = Bodies.parseSubscriber(http, false);
    if (Holder.of(http).is(AccessToken.Role.CARE) && !changes.setsOnlyTheBar()) {
      throw Holder.of(http).mayNot("change any field but barred");
    }
    answer(http, change(http, changes, stored -> changes.over(requireNonNull(stored))));
  }

  private Answer change(
      Context http, SubscriberWrite body, Function<@Nullable Subscriber, Subscriber> over) {
    // Only the owner can say that a swap had ended before this request, which may outwait it.
    CompletableFuture<Answer> onArrival =
        WriteIntent.dependsOnItsArrival(body)
            ? cluster.begin(new Provision.Get(imsi(http), true))
            : null;
    return onStored(
        http,
        stored -> {
          Subscriber sim = stored == null ? null : stored.subscriber();
          Subscriber wanted = over.apply(sim);
          if (sim != null) {
            WriteIntent.checkSwapped(
                body, wanted, sim, () -> onArrival != null && !lacksService(onArrival.join()));
          }
          return plan(http, body, wanted, stored);
        });
  }

  private static boolean lacksService(Answer read) {
    return read instanceof Answer.Found found && !found.state().subscriber().status().hasService();
  }

  public void delete(Context http) {
    long imsi = imsi(http);
    Answer answer =
        Condition.of(http).isEmpty()
            ? delete(http, Provisioning.ALWAYS)
            : onStored(http, stored -> () -> delete(http, Provisioning.asRead(stored)));
    Refusals.expect(answer, Answer.Done.class);
    http.json(Map.of("deleted", Digits.unpack(imsi)));
  }

  public void putTombstone(Context http) {
    long imsi = imsi(http);
    Tombstone tombstone = Bodies.parse(http, Tombstone.class);
    long seq = tombstone.seq();
    if (!BulkRoute.isVerbatim(http)) {
      ServiceRules.checkSeq(seq);
    }
    AuditLog.announce(http, tombstone);
    Provisioning provisioning = provisioning(http);
    Cluster.Operation bury =
        new Caller(http).whilePermitted(done -> provisioning.bury(imsi, seq, done));
    Refusals.expect(cluster.repeatAll(List.of(bury)).getFirst(), Answer.Done.class);
    http.json(Map.of("deleted", Digits.unpack(imsi)));
  }

  private Answer delete(Context http, Provisioning.Condition condition) {
    long imsi = imsi(http);
    Provisioning provisioning = provisioning(http);
    return cluster.run(
        new Caller(http).whilePermitted(done -> provisioning.delete(imsi, condition, done)));
  }

  /**
   * Holds the request's condition against the record, and writes on the very version that was read.
   * If another writer comes between, it starts again. The first try reads the nearest copy, which
   * saves a round trip. That copy may be stale, so no refusal rests on it.
   */
  private Answer onStored(
      Context http, Function<@Nullable SubscriberState, Supplier<Answer>> plan) {
    long imsi = imsi(http);
    Condition condition = Condition.of(http);
    Provisioning provisioning = provisioning(http);
    cluster.runAll(List.of(done -> provisioning.awaitTurn(imsi, () -> done.accept(Answer.DONE))));
    long beganNanos = System.nanoTime();
    for (boolean fresh = false;
        System.nanoTime() - beganNanos < Writer.PATIENCE_NANOS;
        fresh = true) {
      SubscriberState stored = find(imsi, fresh);
      Supplier<Answer> checked;
      try {
        require(http, condition, stored);
        checked = plan.apply(stored);
      } catch (ApiException refusal) {
        if (fresh) {
          throw refusal;
        }
        continue;
      }
      Answer answer = checked.get();
      if (!Refusal.CONFLICT.matches(answer)) {
        return answer;
      }
    }
    throw new ApiException(
        ApiException.UNAVAILABLE, "others keep changing this subscriber: send it again");
  }

  private static void require(Context http, Condition condition, @Nullable SubscriberState stored) {
    if (stored == null && http.method() == HandlerType.PATCH) {
      throw Refusals.explain(Refusal.USER_UNKNOWN.answer());
    }
    if (condition.holdsFor(stored == null ? null : ETags.of(stored))) {
      return;
    }
    throw stored != null && Integer.toString(stored.version()).equals(condition.match())
        ? new ApiException(
            ApiException.PRECONDITION_FAILED,
            "a version is no ETag: read the subscriber again, and give its ETag header in If-Match")
        : Refusals.explain(Refusal.CONFLICT.answer());
  }

  private Subscriber withoutShownSqn(
      SubscriberWrite body, Subscriber wanted, @Nullable SubscriberState stored) {
    if (!SqnMark.mayBeOn(body.sqn())) {
      return wanted;
    }
    if (stored != null) {
      return cluster.sqnMark().wasShown(body.sqn(), stored.subscriber())
          ? wanted.withSeq(0)
          : wanted;
    }
    return cluster.sqnMark().isOn(body.sqn(), wanted.imsi())
            && cluster.askAll(List.of(new Provision.Get(wanted.imsi(), true))).getFirst()
                instanceof Answer.Missing deleted
        ? cluster.sqnMark().toAdd(wanted, body.sqn(), deleted)
        : wanted;
  }

  private void check(Subscriber wanted, @Nullable Subscriber stored) {
    ItemRoutes.requireLevel(cluster, wanted.level());
    ServiceRules.check(wanted, stored, item -> ItemCopies.find(cluster, wanted.imsi(), item));
  }

  /** Checks a write against the record that was read, and returns the step that makes it. */
  private Supplier<Answer> plan(
      Context http, SubscriberWrite body, Subscriber wanted, @Nullable SubscriberState stored) {
    if (wanted.successor() != Digits.NONE) {
      Holder.of(http).requireOwn(wanted.successor()); // The end of a swap writes to it.
    }
    if (stored != null) {
      WriteIntent.checkStatus(body, wanted, stored.subscriber());
      WriteIntent.checkState(body, stored.ims());
    } else if (wanted.status() == SimStatus.SWAPPING) {
      throw ApiException.invalid(RowErrors.NO_SWAP);
    }
    Holder.of(http).requireOwn(wanted.imsData());
    Holder.of(http).grants().require(wanted, stored == null ? null : stored.subscriber());
    Subscriber subscriber = withoutShownSqn(body, wanted, stored);
    check(subscriber, stored == null ? null : stored.subscriber().withImsData(stored.ims()));
    KeptFields kept = http.method() == HandlerType.PATCH ? body.absentFields() : KeptFields.NONE;
    return () -> replace(http, subscriber, stored, kept);
  }

  private Answer replace(
      Context http, Subscriber subscriber, @Nullable SubscriberState stored, KeptFields kept) {
    Answer answer = write(http, subscriber, stored, kept);
    if (answer instanceof Answer.Stored now) {
      Subscriber record =
          stored != null && subscriber.keys().length == 0
              ? subscriber.withKeys(stored.subscriber().keys())
              : subscriber;
      tag(http, ETags.of(record, now.version()));
    }
    return answer;
  }

  private Answer write(
      Context http, Subscriber subscriber, @Nullable SubscriberState stored, KeptFields kept) {
    AuditLog.announce(http, Change.to(subscriber));
    Provisioning provisioning = provisioning(http);
    Cluster.Operation put =
        new Caller(http)
            .whilePermitted(done -> provisioning.putOver(stored, subscriber, kept, done));
    Answer answer = cluster.run(put);
    while (Refusal.UNKNOWN_PROFILE.matches(answer)) {
      for (Item.Ref item : subscriber.plan().references()) {
        if (!ItemCopies.mend(cluster, item)) {
          throw ApiException.invalid(RowErrors.lacks(item));
        }
      }
      answer = cluster.run(put);
    }
    return answer;
  }

  /** One serves all attempts of a request, since it keeps their date. */
  private Provisioning provisioning(Context http) {
    return requireNonNull(
        http.attributeOrCompute("provisioning", _ -> cluster.provisioning(new Caller(http))));
  }

  private static void answer(Context http, Answer answer) {
    Holder.of(http).hideStranger(answer);
    Answer.Stored stored = Refusals.expect(answer, Answer.Stored.class);
    http.status(stored.created() ? HttpStatus.CREATED : HttpStatus.OK)
        .json(new Written(Digits.unpack(imsi(http)), stored.version(), stored.created()));
  }

  private SubscriberState read(long imsi) {
    return cluster.ask(new Provision.Get(imsi, true), Answer.Found.class).state();
  }

  private @Nullable SubscriberState find(long imsi, boolean fresh) {
    Answer answer = cluster.askAll(List.of(new Provision.Get(imsi, fresh))).getFirst();
    return answer instanceof Answer.Missing
        ? null
        : Refusals.expect(answer, Answer.Found.class).state();
  }

  private void show(Context http, SubscriberState state) {
    AuditLog.noteFound(http, state.subscriber().imsi());
    tag(http, ETags.of(state)).json(cluster.sqnMark().view(state, cluster.level()));
  }

  private static Context tag(Context http, String etag) {
    return http.header("ETag", "\"" + etag + "\"");
  }

  private static long imsi(Context http) {
    return Fields.imsi(http.pathParam("imsi"));
  }
}
