package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.LinkedHashMap;

/**
 * The last ULRs to drop out of their rows, which hold three each. A late copy of one is known by
 * its key, and not by a clock.
 */
final class EarlierRequests {
  static final int CAPACITY = 512;

  /** By key, an entry that is no earlier than the ULR's. */
  private final LinkedHashMap<Long, Long> indexes = new LinkedHashMap<>();

  /** No ULR that was applied after this entry is forgotten. It is 0 until the first of format 6. */
  private long lostIndex;

  long lostIndex() {
    return lostIndex == 0 ? Long.MAX_VALUE : lostIndex;
  }

  /** The entry at {@code index} has pushed out a ULR that was applied by {@code appliedIndex}. */
  void add(long index, long key, long appliedIndex) {
    if (lostIndex == 0) {
      lostIndex = index - 1; // Earlier formats kept none.
    }
    if (appliedIndex > lostIndex) {
      indexes.put(key, appliedIndex);
      if (indexes.size() > CAPACITY) {
        lostIndex = Math.max(lostIndex, indexes.pollFirstEntry().getValue());
      }
    }
  }

  /** An entry that is no earlier than this ULR's, or 0 if it is not here. */
  long indexOf(long key) {
    return indexes.getOrDefault(key, 0L);
  }

  /** A copy, for a snapshot. */
  void save(Encoder out) {
    out.putLong(lostIndex)
        .putAll(indexes.entrySet(), one -> out.putLong(one.getKey()).putLong(one.getValue()));
  }

  void load(Decoder in) {
    lostIndex = in.getLong();
    for (int left = in.getInt(); left > 0; left--) {
      indexes.put(in.getLong(), in.getLong());
    }
  }
}
