package io.kestrel.protocol;

import io.kestrel.codec.Endpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The nodes that the operator wants, and so where each replica should live. */
public record Topology(int partitions, List<Node> nodes) {
  public static final int DEFAULT_PARTITIONS = 256;

  /**
   * One node process.
   *
   * @param id unique in its site, and kept for life: placement follows it
   * @param shards threads that own partitions; shard i listens on the node's port + i
   * @param leaving whether it still runs, but gives its partitions to the others
   */
  public record Node(int site, int id, int shards, boolean leaving) {
    public List<Endpoint> endpoints() {
      return IntStream.range(0, shards)
          .mapToObj(shard -> new Endpoint(Endpoint.Role.NODE, site, id, shard))
          .toList();
    }
  }

  /** The partition of a packed IMSI or MSISDN. */
  public int partitionOf(long digits) {
    return (int) (((Hashes.mix(digits) >>> 32) * partitions) >>> 32);
  }

  public List<Endpoint> endpoints() {
    return nodes.stream().flatMap(node -> node.endpoints().stream()).toList();
  }

  public List<Node> nodesAt(int site) {
    return nodes.stream().filter(node -> node.site == site).toList();
  }

  /**
   * Each partition's shard at a site, by rendezvous hashing with equal shares. Few partitions move
   * when a node comes or goes, and sites of one shape get one layout.
   */
  public List<Endpoint> placement(int site) {
    List<Endpoint> shards =
        nodes.stream()
            .filter(node -> node.site == site && !node.leaving)
            .flatMap(node -> node.endpoints().stream())
            .toList();
    record Bid(int partition, Endpoint shard, long weight) {}
    List<Bid> bids = new ArrayList<>();
    for (int partition = 0; partition < partitions; partition++) {
      for (Endpoint shard : shards) {
        long key = (long) partition << 32 | (long) shard.process() << 16 | shard.thread();
        bids.add(new Bid(partition, shard, Hashes.mix(key + 1)));
      }
    }
    bids.sort(Comparator.comparingLong(Bid::weight));
    Map<Integer, Endpoint> placed = new HashMap<>();
    Map<Endpoint, Integer> load = new HashMap<>();
    int share = partitions / shards.size();
    for (int limit = share; limit <= share + 1; limit++) {
      for (Bid bid : bids) {
        if (load.getOrDefault(bid.shard, 0) < limit
            && placed.putIfAbsent(bid.partition, bid.shard) == null) {
          load.merge(bid.shard, 1, Integer::sum);
        }
      }
    }
    return IntStream.range(0, partitions).mapToObj(placed::get).toList();
  }
}
