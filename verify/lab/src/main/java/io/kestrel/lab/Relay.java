package io.kestrel.lab;

import io.kestrel.agent.settings.Role;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.DiameterConfig;
import io.kestrel.config.Member;
import io.kestrel.lab.process.ProcessStat;
import io.kestrel.load.Target;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One agent of a cluster that has no running node, with a route to a lab for the lab's realm. */
public final class Relay {
  private static final String AGENT = "a-agent1";

  private final Lab own;
  private final int threads;

  /** Its files go in an empty lab of its own. */
  public Relay(Lab own, int threads) {
    this.own = own;
    this.threads = threads;
  }

  /**
   * Starts it on the ports above the HSS's, and returns the way to that HSS through it.
   *
   * @param cores none stand for any
   * @param launcher another release's, to run it
   */
  public Target start(Lab hss, List<Integer> cores, @Nullable String launcher)
      throws IOException, InterruptedException, GeneralSecurityException {
    LabShape hssShape = hss.folder().shape();
    var shape =
        new LabShape(
            0, 0, 1, 1, 1, threads, 1, 0, hssShape.basePort() + hssShape.ports(), false, false);
    ClusterConfig cluster = routing(shape.cluster(), hss.folder().cluster());
    // Its agent keeps dialling the nodes' ports, so they must be no one else's.
    cluster.members().forEach(member -> Ports.requireFree(Ports.of(cluster, member)));
    own.folder().create(shape, cluster);
    own.folder().writeHosting(new Hosting(cores.size(), cores, launcher));
    List<Member> agent = own.processes().named(AGENT);
    own.processes().start(agent);
    var site = new Target.Site("a", List.of(firstAgent(cluster).diameterAddress().resolve()));
    return Target.ofLab(hss.folder().root()).through(List.of(site));
  }

  public double cpuSeconds() throws IOException {
    own.processes().requireRunning(own.processes().named(AGENT));
    return own.folder().daemon(AGENT).stat().map(ProcessStat::cpuSeconds).orElseThrow();
  }

  private static ClusterConfig routing(ClusterConfig plain, ClusterConfig hss) {
    DiameterConfig clients = plain.diameter();
    DiameterConfig server = DiameterConfig.admitting(hss.hssHost(), Role.HSS);
    var diameter =
        new DiameterConfig(
            Stream.concat(server.peers().stream(), clients.peers().stream()).toList(),
            List.of(
                new DiameterConfig.DialEntry(
                    hss.hssHost(), List.of(firstAgent(hss).diameterAddress()), false, false)),
            // Without the range, it would ask its own nodes about the IMSI of each CLR.
            List.of(route(hss, hss.realm(), "", ""), route(hss, "", "0", "9")),
            List.of(),
            List.of(),
            clients.limits(),
            null);
    String host = "relay." + hss.realm();
    return new ClusterConfig(
        host,
        host,
        plain.partitions(),
        plain.roundTripMillis(),
        plain.suspendAfterSeconds(),
        plain.rebuildAfterSeconds(),
        plain.standbys(),
        plain.trustDisks(),
        plain.leaveIndsToHlr(),
        plain.sites(),
        diameter,
        null);
  }

  private static DiameterConfig.RouteEntry route(
      ClusterConfig hss, String realm, String firstImsi, String lastImsi) {
    var via = List.of(DiameterConfig.TargetEntry.named(hss.hssHost()));
    return new DiameterConfig.RouteEntry(
        "", realm, firstImsi, lastImsi, "", "", via, null, null, null);
  }

  private static ClusterConfig.Agent firstAgent(ClusterConfig cluster) {
    return cluster.sites().getFirst().allAgents().getFirst();
  }
}
