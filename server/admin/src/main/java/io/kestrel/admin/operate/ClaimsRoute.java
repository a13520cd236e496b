package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.NumberClaims;
import io.kestrel.client.Provisioning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Claims the numbers of one partition's subscribers again. A claim lies in its number's partition,
 * which may have lost changes while the subscriber's lost none.
 */
public final class ClaimsRoute {
  private final Cluster cluster;

  public ClaimsRoute(Cluster cluster) {
    this.cluster = cluster;
  }

  public void post(Context http) {
    int partition =
        QueryParameters.number(
            "partition", http.pathParam("partition"), 0, cluster.topology().partitions() - 1);
    var caller = new Caller(http);
    long checked = 0;
    long restored = 0;
    List<NumberClaims.Shared> shared = new ArrayList<>();
    for (int row = 0; row >= 0; ) {
      caller.require();
      var scan = new Provision.Scan(partition, row, Provision.Scan.MAX_ROWS, true, false);
      Answer.Page page = cluster.ask(scan, Answer.Page.class);
      List<Subscriber> numbered =
          page.subscribers().stream()
              .map(SubscriberState::subscriber)
              .filter(each -> each.msisdn() != Digits.NONE)
              .toList();
      List<Subscriber> unclaimed = unclaimed(numbered);
      List<Answer> answers = claim(cluster.provisioning(caller), unclaimed);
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
    http.json(new NumberClaims(checked, restored, shared));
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
