package io.kestrel.state.serving;

import io.kestrel.codec.Decoder;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The IMSIs whose keys have ended within the time of a retransmission. A MAR leaves no trace, so a
 * SAR of that time may rest on a vector of the old keys.
 */
final class NewlyRevoked {
  static final int CHUNK = 243;

  /** Beyond this many, the oldest is forgotten early. */
  private static final int MAX = 4096;

  /** The entry that ended each one's keys, oldest first. */
  private final SequencedMap<Long, Long> indexes = new LinkedHashMap<>();

  void add(Applying entry, long imsi) {
    indexes.remove(imsi);
    while (!indexes.isEmpty()
        && (indexes.size() == MAX
            || indexes.firstEntry().getValue() <= entry.retransmissionIndex())) {
      indexes.pollFirstEntry();
    }
    indexes.put(imsi, entry.index());
  }

  boolean has(Applying entry, long imsi) {
    return indexes.getOrDefault(imsi, 0L) > entry.retransmissionIndex();
  }

  void save(Chunks chunks) {
    if (!indexes.isEmpty()) {
      chunks.add(
          CHUNK,
          out -> {
            out.putInt(indexes.size());
            indexes.forEach((imsi, index) -> out.putLong(imsi).putLong(index));
          });
    }
  }

  void load(Decoder in) {
    for (int left = in.getInt(); left > 0; left--) {
      indexes.put(in.getLong(), in.getLong());
    }
  }
}
