package io.kestrel.state.part;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Level;
import io.kestrel.store.Rows;
import java.util.List;

/** Collects a snapshot. Each chunk is of modest size, and starts with a byte for its kind. */
public interface Chunks {
  /** The partition's level. A snapshot holds nothing that came with a later one. */
  Level level();

  /** One chunk, which is encoded at once. */
  void add(int kind, Encodable content);

  /** Lists of a few hundred items each. They are encoded later, so they must not change. */
  void addAll(int kind, List<? extends Encodable> items);

  /** The same for a list that may be long. */
  void addAll(int kind, Batches<?> items);

  /** The rows as they are now, a page to a chunk. */
  void addRows(int kind, Rows rows);
}
