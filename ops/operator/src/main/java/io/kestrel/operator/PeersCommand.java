package io.kestrel.operator;

import io.kestrel.api.AdminClient;
import io.kestrel.api.PeerList;
import io.kestrel.api.RouteStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hss peers}. */
@Command(
    name = "peers",
    description = "Lists the Diameter peers of every site, those that have gone, and the routes.")
public final class PeersCommand extends ApiCommand {
  @Option(names = "--json", description = "Print the peers as JSON.")
  boolean json;

  @Override
  protected void run(AdminClient api) {
    PeerList list = api.call("GET", "/v1/peers", null, PeerList.class);
    if (json) {
      sayJson(list);
      return;
    }
    List<List<Object>> rows = new ArrayList<>();
    rows.add(List.of("PEER", "STATE", "SINCE", "CONNECTED AT", "USES"));
    for (PeerList.Peer peer : list.peers()) {
      rows.add(
          List.of(
              peer.host(),
              peer.state().name().toLowerCase(Locale.ROOT),
              peer.since(),
              listed(peer.sites(), "-"),
              listed(peer.uses(), "-")));
    }
    if (list.peers().isEmpty()) {
      say("No peer is connected.");
    } else {
      sayTable(rows);
    }
    sayRoutes(this, api.status().routes());
  }

  static void sayRoutes(ApiCommand out, List<RouteStatus> routes) {
    List<List<Object>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "ROUTE",
            "TARGET",
            "PRIORITY",
            "WEIGHT",
            "UP AT",
            "ANSWERED",
            "FAILED",
            "WAIT ms",
            "REDUCED"));
    for (RouteStatus route : routes) {
      for (RouteStatus.Target target : route.targets()) {
        rows.add(
            List.of(
                route.name(),
                target.host(),
                target.priority(),
                target.weight(),
                listed(target.sites(), "DOWN"),
                target.answered(),
                target.failed(),
                target.waitMillis(),
                target.reductionPercent() + "%"));
      }
    }
    if (!routes.isEmpty()) {
      out.sayTable(rows);
    }
  }

  private static String listed(List<String> names, String none) {
    return names.isEmpty() ? none : String.join(",", names);
  }
}
