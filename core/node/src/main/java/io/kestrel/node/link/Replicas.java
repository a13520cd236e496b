package io.kestrel.node.link;

import io.kestrel.raft.Heading;
import io.kestrel.raft.Message;

/** Takes what other sites' replicas say to a shard's. */
public interface Replicas {
  /** The message lasts for this call alone. */
  void receive(Neighbour sender, int partition, Heading heading, Message message);
}
