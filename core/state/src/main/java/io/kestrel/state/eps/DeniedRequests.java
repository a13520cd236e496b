package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.LinkedHashMap;

/**
 * The ULRs that were denied service while their agent had another attempt under way. That must not
 * register the phone, even if the subscription has changed by the time that it comes. So are those
 * that may be of a replaced SIM.
 */
final class DeniedRequests {
  static final int CAPACITY = 4096;

  /** By key, the entry that denied it. */
  private final LinkedHashMap<Long, Long> indexes = new LinkedHashMap<>();

  /** Returns false if there is no room. */
  boolean add(long key, long index) {
    if (indexes.size() == CAPACITY) {
      return false;
    }
    indexes.putIfAbsent(key, index);
    return true;
  }

  /** Every attempt has expired by the time that its entry is quiet. */
  boolean contains(long key, long quietIndex) {
    while (!indexes.isEmpty() && indexes.firstEntry().getValue() <= quietIndex) {
      indexes.pollFirstEntry();
    }
    return !indexes.isEmpty() && indexes.containsKey(key);
  }

  /** A copy, for a snapshot. */
  void save(Encoder out) {
    out.putAll(indexes.entrySet(), one -> out.putLong(one.getKey()).putLong(one.getValue()));
  }

  void load(Decoder in) {
    for (int left = in.getInt(); left > 0; left--) {
      indexes.put(in.getLong(), in.getLong());
    }
  }
}
