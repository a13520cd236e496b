package io.kestrel.admin.operate;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.watch.Survey;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Topology;
import java.util.List;
import java.util.Map;

/** Drains nodes. */
public final class NodeRoutes {
  private final Cluster cluster;

  public NodeRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void drain(Context http) {
    Topology.Node node = node(http);
    List<Integer> others =
        cluster.topology().nodesAt(node.site()).stream()
            .filter(one -> !one.equals(node) && !one.leaving())
            .map(Topology.Node::id)
            .toList();
    List<ClusterStatus.Site> sites = Survey.take(cluster).status().sites();
    if (sites.stream().anyMatch(site -> !site.answers())
        && sites.stream()
            .filter(site -> !site.equals(sites.get(node.site())))
            .allMatch(site -> !site.answers() || site.drained())) {
      throw new ApiException(
          ApiException.CONFLICT,
          "no other site answers and is undrained, so none could own the partitions while they move");
    }
    if (sites.get(node.site()).shards().stream()
        .noneMatch(
            one -> others.contains(one.node()) && one.reachable() && one.counter("drained") == 0)) {
      throw new ApiException(
          ApiException.CONFLICT,
          "no other node of that site is running and undrained, so none could take over");
    }
    setDrained(http, node, true);
  }

  public void undrain(Context http) {
    setDrained(http, node(http), false);
  }

  private void setDrained(Context http, Topology.Node node, boolean drained) {
    cluster.require(Level.V7, "Draining a node");
    new Caller(http).require();
    var order = new Maintenance.DrainNode(drained);
    List<Answer> answers =
        cluster.runAll(
            node.endpoints().stream().map(one -> cluster.callShard(one, order)).toList());
    if (!answers.stream().allMatch(Answer.Done.class::isInstance)) {
      throw new ApiException(
          ApiException.UNAVAILABLE,
          "not all shards of that node have answered: see 'hss status', and try again");
    }
    http.json(
        Map.of(
            "drained", drained, "site", cluster.siteNames().get(node.site()), "node", node.id()));
  }

  private Topology.Node node(Context http) {
    return cluster.topology().nodes().stream()
        .filter(one ->
            http.pathParam("node").equals(cluster.siteNames().get(one.site()) + "-node" + one.id()))
        .findFirst()
        .orElseThrow(() ->
            new ApiException(
                ApiException.NOT_FOUND, "there is no such node: name one such as a-node2"));
  }
}
