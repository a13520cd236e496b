package io.kestrel.node;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;

/**
 * A seal, as the disk has it.
 *
 * @param id random, and given to the holder once at most
 * @param epoch nobody has used the sealed half of the INDs above this
 * @param restarts the count of restarts that selects the sealed half
 */
record SealRecord(
    long id, Endpoint holder, long generation, long appliedIndex, long epoch, int restarts)
    implements Encodable {
  private static final long LOST = 0;

  /** What is left of a seal that did not come back. Its taker may have gone up to the ceiling. */
  SealRecord lost(long ceiling) {
    return new SealRecord(LOST, holder, generation, appliedIndex, ceiling, restarts);
  }

  boolean isLost() {
    return id == LOST;
  }

  static SealRecord decode(Decoder in) {
    return new SealRecord(
        in.getLong(), Endpoint.decode(in), in.getLong(), in.getLong(), in.getLong(), in.getInt());
  }

  @Override
  public void encode(Encoder out) {
    out.putLong(id)
        .put(holder)
        .putLong(generation)
        .putLong(appliedIndex)
        .putLong(epoch)
        .putInt(restarts);
  }
}
