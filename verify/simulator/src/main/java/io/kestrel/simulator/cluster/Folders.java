package io.kestrel.simulator.cluster;

import io.kestrel.node.StoredLog;
import io.kestrel.raft.Position;
import io.kestrel.simulator.world.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What an operator could still read from some nodes' data folders. Each method kills the nodes,
 * lets no time pass, and leaves their files as they were.
 */
public record Folders(List<NodeHost> nodes) {
  private static final Pattern ASIDE = Pattern.compile("(aside-\\d+-)(.*)");

  /** The logs that the nodes would start with. */
  public List<StoredLog> logs() {
    return nodes.stream().flatMap(node -> read(node, node.copyDisks())).toList();
  }

  /** Whether some folder, or some set of files that lies aside in one, has this very entry. */
  public boolean have(int partition, Position entry) {
    return Stream.concat(logs().stream(), nodes.stream().flatMap(Folders::logsAside))
        .filter(log -> log.partition() == partition)
        .anyMatch(log -> log.last().term() == entry.term() && log.last().index() >= entry.index());
  }

  private static Stream<StoredLog> logsAside(NodeHost node) {
    List<Disk.Copy> disks = node.copyDisks();
    List<StoredLog> logs = new ArrayList<>();
    for (int shard = 0; shard < disks.size(); shard++) {
      for (Map<String, byte[]> set : setsAside(disks.get(shard)).values()) {
        List<Disk.Copy> others = new ArrayList<>(disks);
        others.set(shard, new Disk.Copy(set));
        read(node, others).forEach(logs::add);
      }
    }
    return logs.stream();
  }

  private static Map<String, Map<String, byte[]>> setsAside(Disk.Copy disk) {
    Map<String, Map<String, byte[]>> sets = new TreeMap<>();
    disk.files()
        .forEach((name, bytes) -> {
          Matcher aside = ASIDE.matcher(name);
          if (aside.matches()) {
            sets.computeIfAbsent(aside.group(1), _ -> new TreeMap<>()).put(aside.group(2), bytes);
          }
        });
    return sets;
  }

  private static Stream<StoredLog> read(NodeHost node, List<Disk.Copy> disks) {
    List<Disk.Copy> found = node.copyDisks();
    node.restoreDisks(disks);
    node.start();
    List<StoredLog> logs = node.storedLogs();
    node.restoreDisks(found);
    return logs.stream();
  }
}
