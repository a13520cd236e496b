package io.kestrel.transport.diameter;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * How much of each socket a thread reads in one turn. It empties them if it can, since ULRs and
 * answers lie behind the AIRs. But reading may not make a turn long enough to look like a death, so
 * the busiest connections then get an equal quota, and every other is still read.
 */
final class ReadBudget {
  static final int READ_BYTES = 32 << 10;
  static final long READING_NANOS = 30_000_000;

  private static final int LEAST_BYTES = 4 << 10;

  /** The connection of a relay carries as much as all the others together. */
  private static final int MOST_BYTES = 2 << 20;

  private int quotaBytes = MOST_BYTES;
  private int largestBytes;
  private long spentNanos;

  /** What a dialled peer sends is mostly answers, which finish work, so it never gives way. */
  RecvByteBufAllocator forConnection(boolean accepted) {
    return new DefaultMaxMessagesRecvByteBufAllocator(Integer.MAX_VALUE) {
      @Override
      @SuppressWarnings("deprecation") // Netty's own interface still returns this type.
      public Handle newHandle() {
        return new MaxMessageHandle() {
          @Override
          public int guess() {
            return Math.min(READ_BYTES, allowedBytes(accepted));
          }

          @Override
          public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
            largestBytes = Math.max(largestBytes, accepted ? totalBytesRead() : 0);
            return totalBytesRead() < allowedBytes(accepted) && super.continueReading(mayHaveMore);
          }
        };
      }
    };
  }

  /** Counts the time that the messages of one read have taken. */
  void spend(long nanos) {
    spentNanos += nanos;
  }

  void endTurn() {
    int next =
        spentNanos > READING_NANOS
            ? Math.min(quotaBytes, largestBytes) / 2
            : quotaBytes + quotaBytes / 4;
    quotaBytes = Math.clamp(next, LEAST_BYTES, MOST_BYTES);
    largestBytes = 0;
    spentNanos = 0;
  }

  private int allowedBytes(boolean accepted) {
    if (!accepted) {
      return MOST_BYTES;
    }
    return spentNanos > READING_NANOS ? LEAST_BYTES : quotaBytes;
  }
}
