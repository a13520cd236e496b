package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.cluster.SqnMark;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.Fields;
import io.kestrel.api.SubscriberAtSites;
import io.kestrel.codec.Endpoint;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Drains sites, and shows a subscriber at each. */
public final class SiteRoutes {
  private final Cluster cluster;

  public SiteRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void drain(Context http) {
    int site = site(http);
    ClusterStatus status = Survey.take(cluster).status();
    if (IntStream.range(0, Endpoint.SITES)
        .filter(other -> other != site)
        .mapToObj(status.sites()::get)
        .noneMatch(other -> !other.drained() && other.state() == ClusterStatus.State.SERVING)) {
      throw new ApiException(
          ApiException.CONFLICT, "no other site is serving and undrained, so none could take over");
    }
    setDrained(http, true);
  }

  public void undrain(Context http) {
    setDrained(http, false);
  }

  public void waive(Context http) {
    new WaiveRoute(cluster).post(http);
  }

  public void showSubscriber(Context http) {
    long imsi = Fields.imsi(http.pathParam("imsi"));
    List<Answer> answers = cluster.askEverySite(new Request.Get(imsi, false));
    SqnMark mark = markIfKnown();
    List<SubscriberAtSites.Copy> copies = new ArrayList<>();
    for (int site = 0; site < answers.size(); site++) {
      String name = cluster.siteNames().get(site);
      copies.add(
          switch (answers.get(site)) {
            case Answer.Found found ->
                new SubscriberAtSites.Copy(name, mark.view(found.state()), null);
            case Answer.Missing _ -> new SubscriberAtSites.Copy(name, null, "no such subscriber");
            default -> new SubscriberAtSites.Copy(name, null, "no answer");
          });
    }
    int partition = cluster.topology().partitionOf(imsi);
    int owner = Survey.take(cluster).status().owners().get(partition);
    http.json(
        new SubscriberAtSites(
            Digits.unpack(imsi),
            partition,
            owner < 0 ? null : cluster.siteNames().get(owner),
            copies));
  }

  /** The copies are most wanted when the cluster is in trouble, and any mark gives a true bound. */
  private SqnMark markIfKnown() {
    try {
      return cluster.sqnMark();
    } catch (ApiException _) {
      return new SqnMark(0);
    }
  }

  private void setDrained(Context http, boolean drained) {
    int site = site(http);
    Refusals.expectEverywhere(
        cluster.askEveryPartition(partition -> new Request.Drain(partition, site, drained)));
    http.json(Map.of("drained", drained));
  }

  private int site(Context http) {
    return cluster.siteNamed(http.pathParam("site"));
  }
}
