package io.kestrel.lab;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.Finalized;
import io.kestrel.codec.Endpoint;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.Member;
import io.kestrel.config.setup.ClusterEditor;
import io.kestrel.config.setup.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Grows, shrinks and restarts a running lab, by the steps that an operator takes. */
public final class Maintenance {
  private static final Duration MOVE_LIMIT = Duration.ofMinutes(30);
  private static final Duration HEALING_LIMIT = Duration.ofMinutes(2);

  private final Lab lab;
  private final LabFolder folder;
  private final ClusterEditor editor;

  public Maintenance(Lab lab) {
    this.lab = lab;
    folder = lab.folder();
    editor = new ClusterEditor(folder.clusterFile());
  }

  /** Adds a node to the site and starts it. Its partitions then move in by themselves. */
  public Member addNode(String site)
      throws IOException, InterruptedException, GeneralSecurityException {
    lab.network().requireRunning();
    ClusterConfig cluster = folder.cluster();
    int index = cluster.siteIndex(site);
    LabShape shape = folder.shape();
    int port =
        cluster.members().stream()
            .flatMap(member -> Ports.of(cluster, member).stream())
            .mapToInt(address -> address.port() + 1)
            .max()
            .orElseThrow();
    if (!Ports.areFree(port, shape.nodePorts())) {
      port = Ports.findFree(shape.nodePorts());
    }
    int id = folder.deployment().nextNodeId(site);
    editor.add(index, shape.node(id, port));
    List<Member> added = publish();
    lab.processes().start(added);
    return added.getFirst();
  }

  /** Has the site's newest node give up its partitions. */
  public Member beginRemoval(String site)
      throws IOException, InterruptedException, GeneralSecurityException {
    lab.network().requireRunning();
    List<Member> nodes = lab.processes().named(site).stream().filter(Member::isNode).toList();
    if (nodes.size() == 1) {
      throw new LabException("site " + site + " has one node, which it must keep");
    }
    editor.markLeaving(nodes.getLast());
    publish();
    return nodes.getLast();
  }

  /** Waits until the node hosts nothing, then stops it and deletes its data. */
  public void finishRemoval(Member node)
      throws IOException, InterruptedException, GeneralSecurityException {
    awaitPlacement();
    Waiting.until(
        node.name() + " to give up its partitions",
        MOVE_LIMIT,
        () -> lab.status().filter(status -> ClusterEditor.hasLeft(node, status)).isPresent());
    lab.processes().stop(List.of(node));
    editor.remove(node);
    publish();
    FileTrees.delete(folder.dataDir(node));
    FileTrees.delete(folder.witnessDir(node));
  }

  /** Waits until every shard hosts as many partitions as the cluster file gives it, and serves. */
  public void awaitPlacement() throws IOException, InterruptedException {
    ClusterConfig cluster = folder.cluster();
    Waiting.until(
        "the partitions to move",
        MOVE_LIMIT,
        () -> {
          lab.processes().requireRunning(cluster.members());
          return lab.status().filter(status -> isPlaced(cluster, status)).isPresent();
        });
    lab.awaitServing();
  }

  /** One step of a rolling restart: the next may begin when it returns. */
  public void restart(Member member) throws IOException, InterruptedException {
    lab.processes().stop(List.of(member));
    lab.processes().start(List.of(member));
    lab.awaitServing();
  }

  /** Returns once the node has no partitions. */
  public void drain(Member node) throws IOException, InterruptedException {
    Member agent =
        lab.agents().stream().filter(one -> one.site() == node.site()).findFirst().orElseThrow();
    try (AdminClient admin = lab.admin(agent)) {
      admin.call("PUT", "/v1/nodes/" + node.name() + "/drain", null, JsonNode.class);
    }
    awaitServingWithout(node);
  }

  public void awaitServingWithout(Member node) throws IOException, InterruptedException {
    await(
        "the other nodes to have the partitions of " + node.name(),
        status -> status.sites().get(node.site()).servesWithout(node.id()));
  }

  public void awaitHomecoming(int site) throws IOException, InterruptedException {
    await(
        "the partitions to come home",
        status ->
            status.sites().get(site).state() == ClusterStatus.State.SERVING
                && status.shards().stream()
                    .allMatch(one -> one.counter("replicas_standing_in") == 0));
  }

  public void awaitSuspension(String site) throws IOException, InterruptedException {
    String all = "its replicas of " + folder.cluster().partitions() + " partitions";
    await(
        "site " + site + " to be suspended",
        status -> status.alarms().stream().anyMatch(alarm -> alarm.detail().startsWith(all)));
  }

  /** Has processes start from another release's {@code bin/hss} from now on, or null for this. */
  public void useRelease(@Nullable Path launcher) throws IOException {
    if (launcher != null && !Files.isExecutable(launcher)) {
      throw new LabException("--launcher needs a release's bin/hss");
    }
    String program = launcher == null ? null : launcher.toAbsolutePath().toString();
    folder.writeHosting(folder.hosting().withLauncher(program));
  }

  /** Ends an upgrade, and returns the level. */
  public int finalizeUpgrade() {
    try (AdminClient admin = lab.admin(lab.agents().getFirst())) {
      return Finalized.request(admin, List.of()).level();
    }
  }

  private void await(String what, Predicate<ClusterStatus> condition)
      throws IOException, InterruptedException {
    Duration limit = HEALING_LIMIT.plus(folder.cluster().suspendAfter());
    Waiting.until(what, limit, () -> lab.status().filter(condition).isPresent());
  }

  private List<Member> publish()
      throws IOException, InterruptedException, GeneralSecurityException {
    List<Member> added = folder.deploy();
    lab.network().reload();
    folder.writeManifest();
    return added;
  }

  private static boolean isPlaced(ClusterConfig cluster, ClusterStatus status) {
    for (int site = 0; site < Endpoint.SITES; site++) {
      List<Endpoint> placement = cluster.topology().placement(site);
      for (ClusterStatus.Shard shard : status.sites().get(site).shards()) {
        var endpoint = new Endpoint(Endpoint.Role.NODE, site, shard.node(), shard.shard());
        if (shard.replicas() != Collections.frequency(placement, endpoint)) {
          return false;
        }
      }
    }
    return true;
  }
}
