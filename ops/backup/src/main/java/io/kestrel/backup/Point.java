package io.kestrel.backup;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.time.Instant;

/**
 * Ends each piece of a continuous backup.
 *
 * @param label names its full backup and its place, so that no piece can be moved unnoticed
 * @param time no change in it is later
 * @param whole whether a restore may stop here
 * @param liftSeqs the most by which any partition's bounds have risen since the full backup began
 */
public record Point(String label, Instant time, boolean whole, long liftSeqs) implements Encodable {
  static Point decode(Decoder in) {
    return new Point(
        in.getString(), Instant.ofEpochMilli(in.getLong()), in.getBoolean(), in.getVarLong());
  }

  @Override
  public void encode(Encoder out) {
    out.putString(label).putLong(time.toEpochMilli()).putBoolean(whole).putVarLong(liftSeqs);
  }
}
