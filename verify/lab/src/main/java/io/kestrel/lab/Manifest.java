package io.kestrel.lab;

import io.kestrel.config.ClusterConfig;
import java.util.List;

/** The contents of lab.json, through which outside tools find the lab. */
public record Manifest(
    String realm,
    String adminToken,
    int subscribers,
    long seed,
    long wanDelayMicros,
    List<Integer> loadCores,
    List<Site> sites,
    List<Entry> processes) {

  /**
   * A site: every agent's Diameter address, its first agent's admin API, the others', and any UDMs.
   */
  public record Site(
      String name,
      List<String> diameter,
      String admin,
      List<String> otherAdmins,
      List<String> udm) {}

  /** A node or an agent. */
  public record Entry(String name, String site, String role, String dataDir) {}

  static Manifest of(LabFolder folder) {
    ClusterConfig cluster = folder.cluster();
    LabShape shape = folder.shape();
    return new Manifest(
        cluster.realm(),
        folder.deployment().adminToken(),
        shape.subscribers(),
        shape.seed(),
        shape.wanDelayMicros(),
        folder.hosting().toolCores(),
        cluster.sites().stream().map(Manifest::describe).toList(),
        cluster.members().stream()
            .map(m -> new Entry(m.name(), m.siteName(), m.roleName(), "" + folder.dataDir(m)))
            .toList());
  }

  private static Site describe(ClusterConfig.Site site) {
    List<String> admins =
        site.allAgents().stream().map(agent -> "http://" + agent.admin()).toList();
    return new Site(
        site.name(),
        site.allAgents().stream().map(agent -> agent.diameterAddress().toString()).toList(),
        admins.getFirst(),
        admins.subList(1, admins.size()),
        site.allAgents().stream()
            .filter(agent -> agent.udm() != null)
            .map(agent -> "http://" + agent.udm())
            .toList());
  }
}
