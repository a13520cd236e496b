package io.kestrel.store;

import io.kestrel.codec.Decoder;
import java.util.Iterator;

/**
 * Receives a store's contents: every snapshot, then every batch in order. A decoder's bytes are
 * overwritten as soon as the next is asked for.
 */
public interface Replay {
  /**
   * The snapshot covers the batches up to {@code position}. The iterator may throw {@link
   * DamagedException}: let it through, and keep nothing of that snapshot.
   */
  void snapshot(int partition, long position, Iterator<Decoder> chunks);

  /** Numbers rise, with a gap where a damaged log was cut below a snapshot. */
  void batch(long number, Decoder records);

  /** Whether it has discarded sound records, because they did not join on to what came before. */
  default boolean hasDiscarded() {
    return false;
  }
}
