package io.kestrel.node.state;

import io.kestrel.wire.Decoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What the owner knew of time when it ordered a command, as log indexes. This keeps clocks out of
 * the state machine.
 *
 * @param stragglerIndex a stale request may not undo a registration made after this entry
 * @param retransmissionIndex the same for a retransmitted request, whose true age is unknown
 * @param quietIndex the ULA of an entry up to here can no longer be on its way
 */
record Horizons(long stragglerIndex, long retransmissionIndex, long quietIndex) {
  static final int BYTES = 3 * Long.BYTES;

  static Horizons decode(Decoder in) {
    return new Horizons(in.getLong(), in.getLong(), in.getLong());
  }

  /** Fills the room at the head of a command. */
  void writeInto(byte[] command) {
    ByteBuffer.wrap(command)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putLong(stragglerIndex)
        .putLong(retransmissionIndex)
        .putLong(quietIndex);
  }
}
