package io.kestrel.transport.link;

import io.kestrel.codec.Decoder;
import org.jspecify.annotations.Nullable;

/** A trunk's latest pieces, in a ring, so that one can be sent again. */
final class SentPieces {
  private static final int RING_BYTES = 2 << 20;
  private static final int RING_PIECES = 2048;

  private final byte[] ring = new byte[RING_BYTES];

  /** By a piece's number. Positions count from the first, and do not wrap. */
  private final long[] starts = new long[RING_PIECES];

  private final int[] lengths = new int[RING_PIECES];
  private final long first;
  private long next;
  private long end;

  SentPieces(long first) {
    this.first = first;
    next = first;
  }

  void add(byte[] piece, int length) {
    int left = RING_BYTES - (int) (end % RING_BYTES);
    end += length > left ? left : 0;
    int slot = (int) (next++ % RING_PIECES);
    starts[slot] = end;
    lengths[slot] = length;
    System.arraycopy(piece, 0, ring, (int) (end % RING_BYTES), length);
    end += length;
  }

  /** Null unless it is still kept. */
  @Nullable Decoder get(long number) {
    if (number < Math.max(first, next - RING_PIECES) || number >= next) {
      return null;
    }
    int slot = (int) (number % RING_PIECES);
    return end - starts[slot] > RING_BYTES
        ? null
        : new Decoder(ring, (int) (starts[slot] % RING_BYTES), lengths[slot]);
  }
}
