package io.kestrel.state.part;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Request;
import io.kestrel.state.entry.Applying;
import org.jspecify.annotations.Nullable;

/**
 * One application's share of a partition's state. It owns the log's tags for its changes, and the
 * kinds of its chunks in a snapshot. It knows no other part.
 *
 * @param <C> the changes that it applies
 */
public interface Part<C extends Request.Change> {
  /** Reads the changes of one part from the log. */
  interface Reader {
    /** Returns null, and reads nothing, if the tag is another part's. */
    Request.@Nullable Change read(int tag, Decoder in, Level level);
  }

  /** Every replica must reach the same state and answer. */
  Answer apply(Applying entry, C change);

  /**
   * A tombstone is being buried at level 9, and another IMSI may get its row. Every table of that
   * level must be left as if it had never had this one.
   */
  void vacate(Applying entry, int row);

  void save(Chunks out);

  /** Returns false, and reads nothing, if the kind of chunk is another's. */
  boolean load(int kind, Decoder in);

  /** The subscribers' rows from this one on have just been loaded, and are still in the cache. */
  void onRowsLoaded(int firstRow);

  /** What its own tables take off the heap. */
  long bytes();

  /** Frees those tables. */
  void close();
}
