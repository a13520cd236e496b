package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import java.util.Arrays;
import java.util.BitSet;

/** A set of rows in a snapshot. */
final class RowSets {
  private RowSets() {}

  static void put(BitSet rows, Encoder out) {
    out.putAll(Arrays.stream(rows.toLongArray()).boxed().toList(), out::putLong);
  }

  static BitSet rowsIn(Decoder in) {
    return BitSet.valueOf(in.getAll(Decoder::getLong).stream().mapToLong(bits -> bits).toArray());
  }
}
