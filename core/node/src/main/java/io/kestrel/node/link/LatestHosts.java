package io.kestrel.node.link;

import static io.kestrel.codec.Endpoint.SITES;

import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Readiness;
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

  /** Of replicas that had recovered. One that has not may yet give way to its predecessor. */
  private final long[] wholeGenerations;

  /** What the other nodes of our site have seen. It is not passed on, so that restarts end it. */
  private final long[] toldGenerations;

  private boolean changed;

  LatestHosts(int partitions) {
    this.partitions = partitions;
    generations = new long[SITES * partitions];
    wholeGenerations = new long[SITES * partitions];
    nodes = new int[SITES * partitions];
    toldGenerations = new long[SITES * partitions];
  }

  void onHosting(Neighbour from, ToShard.Hosting hosting) {
    int at = from.endpoint().site() * partitions + hosting.partition();
    if (hosting.readiness().compareTo(Readiness.ISOLATED) >= 0) {
      wholeGenerations[at] = Math.max(wholeGenerations[at], hosting.generation());
    }
    if (hosting.generation() > generations[at]) {
      changed |= generations[at] == 0 || nodes[at] != from.endpoint().process();
      generations[at] = hosting.generation();
      nodes[at] = from.endpoint().process();
    }
  }

  /** A sibling remembers this, or a replica that has retired here. */
  public void onSeen(ToShard.Seen seen) {
    if (seen.site() >= SITES || seen.partition() >= partitions) {
      throw MalformedException.unknown("replica in partition", seen.partition());
    }
    int at = seen.site() * partitions + seen.partition();
    toldGenerations[at] = Math.max(toldGenerations[at], seen.generation());
  }

  /** Tells another node of our site, which may have lost its memory with its disk. */
  public void tell(Neighbour sibling) {
    for (int at = 0; at < generations.length; at++) {
      if (wholeGenerations[at] > 0) {
        sibling.send(new ToShard.Seen(at / partitions, at % partitions, wholeGenerations[at]));
      }
    }
  }

  /** The highest generation of a site's replica that a node of ours has seen. */
  public long generation(int site, int partition) {
    int at = site * partitions + partition;
    return Math.max(wholeGenerations[at], toldGenerations[at]);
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
