package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.access.Holder;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.api.Fields;
import io.kestrel.api.SubscriberAtSites;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;

/** Shows each site's own copy of a subscriber. No owner is asked, so a lone site can answer. */
public final class CopiesRoutes {
  private final Cluster cluster;

  public CopiesRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void byImsi(Context http) {
    long imsi = Fields.imsi(http.pathParam("imsi"));
    http.json(describe(imsi, copiesOf(imsi)));
  }

  public void byNumber(Context http) {
    long msisdn = Fields.msisdn(http.pathParam("msisdn"));
    byClaims(http, msisdn, claimsOf(msisdn));
  }

  private List<Answer> claimsOf(long msisdn) {
    return cluster.askEverySite(new Request.FindNumber(msisdn, false));
  }

  private void byClaims(Context http, long msisdn, List<Answer> claims) {
    for (Answer answer : claims) {
      if (answer instanceof Answer.Claim claim
          && claim.imsi() != Digits.NONE
          && Holder.of(http).sees(claim.imsi())) {
        List<Answer> copies = copiesOf(claim.imsi());
        // A claim outlives its use, so the record has the last word.
        if (copies.stream()
            .anyMatch(copy ->
                copy instanceof Answer.Found found
                    && found.state().subscriber().msisdn() == msisdn)) {
          AuditLog.noteFound(http, claim.imsi());
          http.json(describe(claim.imsi(), copies));
          return;
        }
      }
    }
    List<Answer> later = claimsOf(msisdn);
    if (later.stream()
        .anyMatch(claim -> claim instanceof Answer.Claim && !claims.contains(claim))) {
      byClaims(http, msisdn, later); // It has moved, as in a swap.
      return;
    }
    throw claims.stream().allMatch(Refusals::isTransient)
        ? Refusals.explain(claims.getFirst())
        : new ApiException(ApiException.NOT_FOUND, "no site that answers has that number");
  }

  private List<Answer> copiesOf(long imsi) {
    return cluster.askEverySite(new Provision.Get(imsi, false));
  }

  private SubscriberAtSites describe(long imsi, List<Answer> answers) {
    SqnMark mark = markIfKnown();
    List<SubscriberAtSites.Copy> copies = new ArrayList<>();
    for (int site = 0; site < answers.size(); site++) {
      String name = cluster.siteNames().get(site);
      copies.add(
          switch (answers.get(site)) {
            case Answer.Found found ->
                new SubscriberAtSites.Copy(name, mark.view(found.state(), cluster.level()), null);
            case Answer.Missing _ -> new SubscriberAtSites.Copy(name, null, "no such subscriber");
            case Answer.Refused(Refusal reason) when reason == Refusal.SET_ASIDE ->
                new SubscriberAtSites.Copy(name, null, "set aside");
            default -> new SubscriberAtSites.Copy(name, null, "no answer");
          });
    }
    int partition = cluster.topology().partitionOf(imsi);
    int owner = Survey.take(cluster).status().owners().get(partition);
    return new SubscriberAtSites(
        Digits.unpack(imsi), partition, owner < 0 ? null : cluster.siteNames().get(owner), copies);
  }

  /** The copies are most wanted when the cluster is in trouble, and any mark gives a true bound. */
  private SqnMark markIfKnown() {
    try {
      return cluster.sqnMark();
    } catch (ApiException _) {
      return new SqnMark(0);
    }
  }
}
