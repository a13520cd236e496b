package io.kestrel.node.lane;

import io.kestrel.codec.Encoder;

/**
 * The records that tell a lane's successor who holds which IND. They come in pieces, each of which
 * can be read by itself, and is made only when it is asked for. It outlives its lane.
 */
public final class OfferedTable implements AutoCloseable {
  /** A successor merges so many in under a millisecond, and they fill little of its ring. */
  static final int ROWS_PER_PIECE = 2048;

  private final IndSlots slots;
  private final LaneRecord.Epoch epoch;
  private final int rows;
  private final Runnable release;

  OfferedTable(IndSlots slots, int rows, LaneRecord.Epoch epoch, Runnable release) {
    this.slots = slots;
    this.rows = rows;
    this.epoch = epoch;
    this.release = release;
  }

  public int pieces() {
    return Math.max(1, Math.ceilDiv(rows, ROWS_PER_PIECE));
  }

  public byte[] piece(int number) {
    Encoder out = new Encoder();
    int first = number * ROWS_PER_PIECE;
    slots.putRecords(out, first, Math.min(first + ROWS_PER_PIECE, rows));
    return out.put(epoch).toBytes();
  }

  @Override
  public void close() {
    release.run();
  }
}
