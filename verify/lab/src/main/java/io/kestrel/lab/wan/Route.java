package io.kestrel.lab.wan;

import io.kestrel.codec.Endpoint;
import io.kestrel.config.Address;
import io.kestrel.config.ClusterConfig;
import java.util.ArrayList;
import java.util.List;

/**
 * The way from one site to one shard of another. The entrance has the shard's port, on a loopback
 * address that tells which site is calling.
 */
public record Route(Link link, Address entrance, Address target) {

  /** The host that a site's processes dial to reach the other sites. */
  public static String gatewayOf(int site) {
    return "127.0.1." + (site + 1);
  }

  public static List<Route> of(ClusterConfig cluster) {
    List<Route> routes = new ArrayList<>();
    for (Endpoint shard : cluster.topology().endpoints()) {
      Address target = cluster.node(shard.site(), shard.process()).address(shard.thread());
      for (int caller = 0; caller < Endpoint.SITES; caller++) {
        if (caller != shard.site()) {
          var entrance = new Address(gatewayOf(caller), target.port());
          routes.add(new Route(Link.between(caller, shard.site()), entrance, target));
        }
      }
    }
    return routes;
  }
}
