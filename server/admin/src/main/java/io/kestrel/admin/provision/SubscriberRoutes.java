package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.javalin.http.HttpStatus;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.ServiceRules;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.api.Written;
import io.kestrel.client.Provisioning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads and changes one subscriber. The ETag is the record's version. */
public final class SubscriberRoutes {
  private static final Pattern ETAG = Pattern.compile("\"?([0-9]{1,9})\"?");
  private static final int PATCH_ATTEMPTS = 5;

  private final Cluster cluster;

  public SubscriberRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void get(Context http) {
    show(http, read(imsi(http)));
  }

  public void getByNumber(Context http) {
    long msisdn = Fields.msisdn(http.pathParam("msisdn"));
    long imsi = cluster.ask(new Request.FindNumber(msisdn, true), Answer.Claim.class).imsi();
    // A claim outlives its use, so the record has the last word.
    SubscriberState state = imsi == Digits.NONE ? null : read(imsi);
    if (state == null || state.subscriber().msisdn() != msisdn) {
      throw Refusals.explain(Refusal.USER_UNKNOWN.answer());
    }
    show(http, state);
  }

  public void put(Context http) {
    SubscriberWrite body = body(http);
    Subscriber subscriber = body.toSubscriber(imsi(http));
    Subscriber before = null;
    if (SqnMark.mayBeOn(body.sqn())) {
      Answer stored =
          cluster.askAll(List.of(new Provision.Get(subscriber.imsi(), true))).getFirst();
      if (!(stored instanceof Answer.Missing)) {
        SubscriberState state = Refusals.expect(stored, Answer.Found.class).state();
        before = state.subscriber();
        subscriber = withoutShownSqn(body, subscriber, state);
      }
    }
    check(subscriber, before);
    OptionalInt ifVersion =
        "*".equals(http.header("If-None-Match"))
            ? OptionalInt.of(Provisioning.ABSENT)
            : ifMatch(http);
    answer(http, subscriber, write(subscriber, ifVersion));
  }

  public void patch(Context http) {
    SubscriberWrite changes = body(http);
    OptionalInt ifVersion = ifMatch(http);
    for (int attempt = 1; ; attempt++) {
      SubscriberState stored = read(imsi(http));
      Subscriber subscriber = withoutShownSqn(changes, changes.over(stored.subscriber()), stored);
      check(subscriber, stored.subscriber());
      Answer answer = write(subscriber, OptionalInt.of(ifVersion.orElse(stored.version())));
      if (!Refusal.CONFLICT.matches(answer) || ifVersion.isPresent() || attempt == PATCH_ATTEMPTS) {
        answer(http, subscriber, answer);
        return;
      }
    }
  }

  public void delete(Context http) {
    long imsi = imsi(http);
    OptionalInt ifVersion = ifMatch(http);
    Answer answer = cluster.run(done -> cluster.provisioning().delete(imsi, ifVersion, done));

    Refusals.expect(answer, Answer.Done.class);
    http.json(Map.of("deleted", Digits.unpack(imsi)));
  }

  private Subscriber withoutShownSqn(
      SubscriberWrite body, Subscriber wanted, SubscriberState stored) {
    return SqnMark.mayBeOn(body.sqn())
            && cluster.sqnMark().wasShown(body.sqn(), stored.subscriber())
        ? wanted.withSeq(0)
        : wanted;
  }

  private void check(Subscriber wanted, @Nullable Subscriber stored) {
    ServiceRules.check(
        wanted, stored, name -> ProfileRoutes.byName(cluster, wanted.imsi()).get(name));
  }

  private Answer write(Subscriber subscriber, OptionalInt ifVersion) {
    return cluster.run(done -> cluster.provisioning().put(subscriber, ifVersion, done));
  }

  private void answer(Context http, Subscriber subscriber, Answer answer) {
    AuditLog.note(http, Change.to(subscriber));
    Answer.Stored stored = Refusals.expect(answer, Answer.Stored.class);
    tag(http, stored.version())
        .status(stored.created() ? HttpStatus.CREATED : HttpStatus.OK)
        .json(new Written(Digits.unpack(subscriber.imsi()), stored.version(), stored.created()));
  }

  private SubscriberState read(long imsi) {
    return cluster.ask(new Provision.Get(imsi, true), Answer.Found.class).state();
  }

  private OptionalInt ifMatch(Context http) {
    String header = http.header("If-Match");
    if (header == null) {
      return OptionalInt.empty();
    }
    if (header.equals("*")) {
      return OptionalInt.of(read(imsi(http)).version());
    }
    Matcher etag = ETAG.matcher(header);
    if (!etag.matches()) {
      throw ApiException.invalid("If-Match must be one ETag from this API");
    }
    return OptionalInt.of(Integer.parseInt(etag.group(1)));
  }

  private void show(Context http, SubscriberState state) {
    tag(http, state.version()).json(cluster.sqnMark().view(state));
  }

  private static Context tag(Context http, int version) {
    return http.header("ETag", "\"" + version + "\"");
  }

  private static long imsi(Context http) {
    return Fields.imsi(http.pathParam("imsi"));
  }

  private static SubscriberWrite body(Context http) {
    return Bodies.parse(http, SubscriberWrite.class);
  }
}
