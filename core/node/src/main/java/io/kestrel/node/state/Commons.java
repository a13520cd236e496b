package io.kestrel.node.state;

import io.kestrel.protocol.ServingNode;
import io.kestrel.store.Memory;
import java.util.HashMap;
import java.util.Map;

/** What the states of all of a shard's partitions have in common. */
public final class Commons {
  final Memory memory;
  final Epochs.Rules rules;
  private final Map<ServingNode, ServingNode> mmes = new HashMap<>();

  public Commons(Memory memory, Epochs.Rules rules) {
    this.memory = memory;
    this.rules = rules;
  }

  /**
   * One copy of each MME stays in the processor's cache, where one for each partition would not.
   */
  ServingNode share(ServingNode mme) {
    if (mmes.size() > PartitionState.MAX_MMES) {
      mmes.clear();
    }
    return mmes.computeIfAbsent(mme, first -> first);
  }
}
