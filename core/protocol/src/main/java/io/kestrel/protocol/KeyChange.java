package io.kestrel.protocol;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;

/**
 * A copy of a partition has applied the entry at this index, which replaced or deleted keys.
 *
 * @param generation that copy's, or 0 if it was asking for one
 */
public record KeyChange(int partition, long generation, long index) implements Encodable {
  public static KeyChange decode(Decoder in) {
    return new KeyChange(in.getShort(), in.getLong(), in.getVarLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putShort(partition).putLong(generation).putVarLong(index);
  }
}
