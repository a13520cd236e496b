package io.kestrel.node.state;

import io.kestrel.codec.Encoder;
import io.kestrel.node.context.PeerKeys;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.ServingNode;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import java.util.HashMap;
import java.util.Map;

/** What the states of all of a shard's partitions have in common. */
public final class Commons {
  private static final int MAX_PROFILES = 4096;

  public final Lookahead lookahead;
  final Memory memory;
  final PeerKeys mmeKeys = new PeerKeys();
  final Encoder scratch = new Encoder();
  final Epochs.Rules rules;
  private final Map<ServingNode, ServingNode> mmes = new HashMap<>();

  private final Map<Profile, Profiles.Shared> profiles = new HashMap<>();

  public Commons(Memory memory, Epochs.Rules rules) {
    this.memory = memory;
    lookahead = new Lookahead(memory);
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

  /** The same for a profile. */
  Profiles.Shared share(Profile profile) {
    if (profiles.size() > MAX_PROFILES) {
      profiles.clear();
    }
    return profiles.computeIfAbsent(
        profile, first -> new Profiles.Shared(first, Encoder.bytesOf(first)));
  }
}
