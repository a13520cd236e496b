package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import org.agrona.collections.Long2LongHashMap;

/**
 * The last requests to drop out of their rows, which hold three each. A late copy of one is known
 * by its key, and not by a clock.
 */
public final class EarlierRequests {
  public static final int CAPACITY = 512;

  /** By key, an entry that is no earlier than the request's. */
  private final Long2LongHashMap indexes = new Long2LongHashMap(0);

  /** A ring of the keys, in the order in which they came. */
  private final long[] keys = new long[CAPACITY];

  private int oldest;

  /**
   * No request that was applied after this entry is forgotten. It is 0 until the first of format 6.
   */
  private long lostIndex;

  public long lostIndex() {
    return lostIndex == 0 ? Long.MAX_VALUE : lostIndex;
  }

  /**
   * The entry at {@code index} has pushed out a request that was applied by {@code appliedIndex}.
   */
  public void add(long index, long key, long appliedIndex) {
    if (lostIndex == 0) {
      lostIndex = index - 1; // Earlier formats kept none.
    }
    if (appliedIndex > lostIndex) {
      put(key, appliedIndex);
    }
  }

  /** An entry that is no earlier than this request's, or 0 if it is not here. */
  public long indexOf(long key) {
    return indexes.get(key);
  }

  /** A copy, for a snapshot. */
  public void save(Encoder out) {
    out.putLong(lostIndex).putInt(indexes.size());
    for (int place = 0; place < indexes.size(); place++) {
      long key = keys[(oldest + place) % CAPACITY];
      out.putLong(key).putLong(indexes.get(key));
    }
  }

  public void load(Decoder in) {
    lostIndex = in.getLong();
    for (int left = in.getInt(); left > 0; left--) {
      put(in.getLong(), in.getLong());
    }
  }

  /** A key that is here already keeps its place. */
  private void put(long key, long appliedIndex) {
    if (indexes.put(key, appliedIndex) != 0) {
      return;
    }
    if (indexes.size() > CAPACITY) {
      lostIndex = Math.max(lostIndex, indexes.remove(keys[oldest]));
      oldest = (oldest + 1) % CAPACITY;
    }
    keys[(oldest + indexes.size() - 1) % CAPACITY] = key;
  }
}
