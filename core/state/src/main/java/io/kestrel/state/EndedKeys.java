package io.kestrel.state;

import java.util.Arrays;
import org.agrona.collections.Hashing;

/**
 * For each IMSI, an entry after which none has ended its keys. IMSIs share a fixed number of
 * places, which can only make that entry later. No rule may read it, since replicas differ in it.
 */
final class EndedKeys {
  private final long[] indexes = new long[1024];

  long indexOf(long imsi) {
    return indexes[placeOf(imsi)];
  }

  void note(long imsi, long index) {
    indexes[placeOf(imsi)] = index;
  }

  /** A checkpoint does not say whose keys its last change has ended. */
  void noteForAll(long index) {
    Arrays.fill(indexes, index);
  }

  private int placeOf(long imsi) {
    return Hashing.hash(imsi, indexes.length - 1);
  }
}
