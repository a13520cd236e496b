package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.access.QueryParameters;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.NumberClaims;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.util.ArrayList;
import java.util.List;

/**
 * Claims the numbers and addresses of one partition's subscribers again, and lists those that two
 * have. It is for a loss that no node can see, since they mend the numbers after any other by
 * themselves.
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
      cluster.restAfter(partition, page);
      if (!page.withheld().unread().isEmpty()) {
        throw new ApiException(
            ApiException.UNAVAILABLE, "a subscriber cannot be read: see 'hss partition faults'");
      }
      List<Subscriber> numbered =
          page.subscribers().stream()
              .map(SubscriberState::subscriber)
              .filter(each -> !each.claimedKeys().isEmpty())
              .toList();
      List<Answer> answers = cluster.repeatAll(numbered.stream().map(cluster::mendNumber).toList());
      for (int i = 0; i < answers.size(); i++) {
        if (answers.get(i) instanceof Answer.Claim holder) {
          shared.add(
              new NumberClaims.Shared(
                  Digits.unpack(numbered.get(i).msisdn()),
                  Digits.unpack(holder.imsi()),
                  Digits.unpack(numbered.get(i).imsi())));
        } else if (!Refusal.CONFLICT.matches(answers.get(i))) {
          Refusals.expect(answers.get(i), Answer.Done.class);
          restored++;
        }
      }
      checked += numbered.stream().filter(each -> each.msisdn() != Digits.NONE).count();
      row = page.nextRow();
    }
    http.json(new NumberClaims(checked, restored, shared));
  }
}
