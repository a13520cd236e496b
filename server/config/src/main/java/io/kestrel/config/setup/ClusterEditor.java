package io.kestrel.config.setup;

import io.kestrel.api.ClusterStatus;
import io.kestrel.config.ClusterConfig;
import io.kestrel.config.ConfigException;
import io.kestrel.config.Member;
import io.kestrel.config.YamlFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.yaml.snakeyaml.nodes.Node;

/** Changes the nodes in a cluster file. A change that would make the file invalid is refused. */
public final class ClusterEditor {
  private final Path file;

  public ClusterEditor(Path file) {
    this.file = file;
  }

  public Member node(String name) {
    return ClusterConfig.read(file)
        .member(name)
        .filter(Member::isNode)
        .orElseThrow(() ->
            new ConfigException(file + " has no node '" + name + "'; name one as SITE-nodeID"));
  }

  public void add(int site, ClusterConfig.Node node) throws IOException {
    Map<String, Object> settings = new LinkedHashMap<>();
    settings.put("id", node.id());
    settings.put("host", node.host());
    settings.put("port", node.port());
    settings.put("shards", node.shards());
    edit(
        site,
        (document, nodes) -> {
          ClusterConfig.InnerAgent agent = node.agent();
          if (agent != null) {
            settings.put("agent", document.plain(agent));
          }
          nodes.add(document.nodeOf(settings));
        });
  }

  /** Has the node give its partitions to its site's other nodes. */
  public void markLeaving(Member node) throws IOException {
    set(node, "leaving", true);
  }

  /**
   * The node keeps its id, and so its partitions. Its agent's addresses on the old host move with
   * it, and the old host is shut out.
   */
  public void move(Member node, String host) throws IOException {
    int index = indexOf(node);
    ClusterConfig.Node old = ClusterConfig.read(file).node(node.site(), node.id());
    ClusterConfig.InnerAgent agent = old.agent();
    edit(
        node.site(),
        (document, nodes) -> {
          document.set(nodes.get(index), "host", host);
          document.set(nodes.get(index), "replacements", old.replacements() + 1);
          if (agent != null) {
            document.set(nodes.get(index), "agent", document.plain(agent.moved(node.host(), host)));
          }
        });
  }

  public void remove(Member node) throws IOException {
    int index = indexOf(node);
    edit(node.site(), (_, nodes) -> nodes.remove(index));
  }

  /**
   * Whether its site does without the node. If that is silent, the site need not serve: a recovery
   * may be waiting for this very removal.
   */
  public static boolean hasLeft(Member node, ClusterStatus status) {
    ClusterStatus.Site site = status.sites().get(node.site());
    return site.servesWithout(node.id())
        || (site.shards().stream()
                .noneMatch(shard ->
                    shard.node() == node.id()
                        ? shard.reachable()
                        : shard.counter("replicas_being_filled") > 0)
            && site.shards().stream().mapToInt(ClusterStatus.Shard::replicas).sum()
                == status.owners().size());
  }

  void addStandbys() throws IOException {
    edit(0, (document, _) -> document.set("standbys", true));
  }

  private void set(Member node, String name, Object value) throws IOException {
    int index = indexOf(node);
    edit(node.site(), (document, nodes) -> document.set(nodes.get(index), name, value));
  }

  private int indexOf(Member node) {
    ClusterConfig cluster = ClusterConfig.read(file);
    return cluster.sites().get(node.site()).nodes().indexOf(cluster.node(node.site(), node.id()));
  }

  private void edit(int site, BiConsumer<YamlDocument, List<Node>> change) throws IOException {
    var document = new YamlDocument(YamlFile.textOf(file));
    change.accept(document, document.list("sites", site, "nodes"));
    String text = document.text();
    ClusterConfig.parse(file, text);
    PrivateFiles.write(file, text);
  }
}
