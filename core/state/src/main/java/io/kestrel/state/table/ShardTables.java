package io.kestrel.state.table;

import io.kestrel.codec.Bulkhead;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.tariff.Tariffs;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the states of all of a shard's partitions have in common. */
public final class ShardTables {
  /** Is told of each entry before and after it changes the state, and may throw as a bug would. */
  public interface Tripwire {
    void cross(long index, Command command, boolean applied);

    /** The same for other work. The IMSI is 0 unless it reads a record. */
    default void pass(Spot spot, long imsi) {}
  }

  /** Where a {@link Tripwire} lies, beside the entries. */
  public enum Spot {
    RECORD,
    TIMEOUT,
    SNAPSHOT,
    DIGEST
  }

  /** As many as one partition can name. */
  public static final int MAX_MMES = 8192;

  public final Lookahead lookahead;
  public final Memory memory;
  public final PeerKeys mmeKeys = new PeerKeys();
  public final PeerKeys centreKeys = new PeerKeys();
  public final Tariffs tariffs = new Tariffs();
  public final Epochs.Rules rules;

  /** The ULR that is being applied. */
  public final UlrEntry ulr = new UlrEntry();

  /** Set it before any partition is made. */
  public SubscriberTable.Raises raises = (_, _, _) -> {};

  /** Takes what a snapshot throws. */
  public Bulkhead bulkhead = Bulkhead.none();

  /** Null but in a simulation. */
  public @Nullable Tripwire tripwire;

  /** How many ULRs' cancels have needed a row among the notices. */
  public long ulrsOffFlatPath;

  private final Map<ServingNode, ServingNode> mmes = new HashMap<>();

  public ShardTables(Memory memory, Epochs.Rules rules) {
    this.memory = memory;
    lookahead = new Lookahead(memory);
    this.rules = rules;
  }

  public void trip(Spot spot, long imsi) {
    if (tripwire != null) {
      tripwire.pass(spot, imsi);
    }
  }

  /**
   * One copy of each MME stays in the processor's cache, where one for each partition would not.
   */
  public ServingNode share(ServingNode mme) {
    if (mmes.size() > MAX_MMES) {
      mmes.clear();
    }
    return mmes.computeIfAbsent(mme, first -> first);
  }
}
