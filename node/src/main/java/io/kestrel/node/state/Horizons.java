package io.kestrel.node.state;

import io.kestrel.wire.Decoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What the owner knew of time when it ordered a command, as log indexes. This keeps clocks out of
 * the state machine.
 *
 * @param arrivalIndex the entries up to here came before the request reached its agent
 * @param stale whether the request may no longer undo a registration made since then
 * @param retransmissionIndex stands in for the arrival of a retransmitted request, whose true age
 *     is unknown
 * @param quietIndex the ULA of an entry up to here can no longer be on its way
 */
record Horizons(long arrivalIndex, boolean stale, long retransmissionIndex, long quietIndex) {
  static final int BYTES = 3 * Long.BYTES + 1;

  static Horizons decode(Decoder in) {
    return new Horizons(in.getLong(), in.getBoolean(), in.getLong(), in.getLong());
  }

  /** For a request that may be as old as any retransmission. */
  Horizons ofRetransmission() {
    return new Horizons(
        Math.min(arrivalIndex, retransmissionIndex), true, retransmissionIndex, quietIndex);
  }

  /** The request may not undo a registration made after this entry. */
  long stragglerIndex() {
    return stale ? arrivalIndex : Long.MAX_VALUE;
  }

  /** Fills the room at the head of a command. Its proposer may have known the arrival better. */
  void writeInto(byte[] command) {
    ByteBuffer head = ByteBuffer.wrap(command).order(ByteOrder.LITTLE_ENDIAN);
    head.putLong(Math.max(arrivalIndex, head.getLong(0)))
        .put((byte) (stale ? 1 : 0))
        .putLong(retransmissionIndex)
        .putLong(quietIndex);
  }
}
