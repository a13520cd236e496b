package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.NumberClaims;
import io.kestrel.client.Provisioning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Claims the numbers of one partition's subscribers again. A claim lies in its number's partition,
 * which may have lost changes while the subscriber's lost none.
 */
public final class ClaimsRoute {
  private static final int PARTITIONS_AT_ONCE = 8;

  /** A waived partition answers once its second site has been rebuilt. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Cluster cluster;

  public ClaimsRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void post(Context http) {
    int partition =
        QueryParameters.number(
            "partition", http.pathParam("partition"), 0, cluster.topology().partitions() - 1);
    var caller = new Caller(http);
    http.json(mend(partition, cluster.provisioning(caller), caller::require));
  }

  /**
   * Mends every partition, also if the caller goes away: a late claim changes no record, and takes
   * no number from a subscriber that has it.
   */
  NumberClaims mendAll(Caller caller) {
    List<NumberClaims> results =
        IntStream.range(0, cluster.topology().partitions())
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    PARTITIONS_AT_ONCE,
                    partition -> mendOnceServed(partition, cluster.provisioning(caller))))
            .toList();
    return new NumberClaims(
        results.stream().mapToLong(NumberClaims::checked).sum(),
        results.stream().mapToLong(NumberClaims::restored).sum(),
        results.stream().flatMap(result -> result.shared().stream()).toList());
  }

  private NumberClaims mendOnceServed(int partition, Provisioning provisioning) {
    for (long deadlineNanos = cluster.nowNanos() + PATIENCE.toNanos(); ; ) {
      try {
        return mend(partition, provisioning, () -> {});
      } catch (ApiException e) {
        if (e.status() != ApiException.UNAVAILABLE
            || cluster.isClosed()
            || Thread.currentThread().isInterrupted()
            || cluster.nowNanos() - deadlineNanos > 0) {
          throw e;
        }
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private NumberClaims mend(int partition, Provisioning provisioning, Runnable beforeEachPage) {
    long checked = 0;
    long restored = 0;
    List<NumberClaims.Shared> shared = new ArrayList<>();
    for (int row = 0; row >= 0; ) {
      beforeEachPage.run();
      var scan = new Provision.Scan(partition, row, Provision.Scan.MAX_ROWS, true, false);
      Answer.Page page = cluster.ask(scan, Answer.Page.class);
      List<Subscriber> numbered =
          page.subscribers().stream()
              .map(SubscriberState::subscriber)
              .filter(each -> each.msisdn() != Digits.NONE)
              .toList();
      List<Subscriber> unclaimed = unclaimed(numbered);
      List<Answer> answers = claim(provisioning, unclaimed);
      for (int i = 0; i < answers.size(); i++) {
        Subscriber subscriber = unclaimed.get(i);
        if (!(answers.get(i) instanceof Answer.Claim holder)) {
          Refusals.expect(answers.get(i), Answer.Done.class);
          restored++;
        } else if (stillHasItsNumber(subscriber)) {
          shared.add(
              new NumberClaims.Shared(
                  Digits.unpack(subscriber.msisdn()),
                  Digits.unpack(holder.imsi()),
                  Digits.unpack(subscriber.imsi())));
        }
      }
      checked += numbered.size();
      row = page.nextRow();
    }
    return new NumberClaims(checked, restored, shared);
  }

  private List<Subscriber> unclaimed(List<Subscriber> numbered) {
    List<Answer> claims =
        cluster.askAll(
            numbered.stream().map(each -> new Request.FindNumber(each.msisdn(), true)).toList());
    return IntStream.range(0, numbered.size())
        .filter(i ->
            Refusals.expect(claims.get(i), Answer.Claim.class).imsi() != numbered.get(i).imsi())
        .mapToObj(numbered::get)
        .toList();
  }

  private List<Answer> claim(Provisioning provisioning, List<Subscriber> unclaimed) {
    return cluster.repeatAll(
        unclaimed.stream()
            .<Cluster.Operation>map(each -> done -> provisioning.claimNumber(each, done))
            .toList());
  }

  /** It may rightly have given it up since the scan. */
  private boolean stillHasItsNumber(Subscriber scanned) {
    Answer answer = cluster.askAll(List.of(new Provision.Get(scanned.imsi(), true))).getFirst();
    return !(answer instanceof Answer.Missing)
        && Refusals.expect(answer, Answer.Found.class).state().subscriber().msisdn()
            == scanned.msisdn();
  }
}
