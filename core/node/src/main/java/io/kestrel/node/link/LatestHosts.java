package io.kestrel.node.link;

import static io.kestrel.codec.Endpoint.SITES;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The node on which this process has seen each replica's highest generation, even if it is down.
 */
public final class LatestHosts {
  private final int partitions;

  // By site, then partition.
  private final long[] generations;
  private final int[] nodes;

  private boolean changed;

  LatestHosts(int partitions) {
    this.partitions = partitions;
    generations = new long[SITES * partitions];
    nodes = new int[SITES * partitions];
  }

  void onHosting(Neighbour from, ToShard.Hosting hosting) {
    int at = from.endpoint().site() * partitions + hosting.partition();
    if (hosting.generation() > generations[at]) {
      changed |= generations[at] == 0 || nodes[at] != from.endpoint().process();
      generations[at] = hosting.generation();
      nodes[at] = from.endpoint().process();
    }
  }

  /** Whether a replica has come to another node since the last call. */
  public boolean takeChange() {
    boolean was = changed;
    changed = false;
    return was;
  }

  public List<Integer> at(int site) {
    return IntStream.range(site * partitions, (site + 1) * partitions)
        .filter(at -> generations[at] > 0)
        .mapToObj(at -> nodes[at])
        .distinct()
        .toList();
  }
}
