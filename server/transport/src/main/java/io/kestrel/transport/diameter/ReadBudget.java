package io.kestrel.transport.diameter;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;
import java.nio.ByteBuffer;

/** Has Netty read each socket as far as the thread's {@link ReadShares} allow. */
final class ReadBudget {
  static final int READ_BYTES = 32 << 10;

  private final ReadShares shares = new ReadShares();

  /** Takes every usual read, and so stays in the cache. Only TLS may keep it beyond a read. */
  private final ByteBuf shared = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(READ_BYTES));

  /** What a dialled peer sends is mostly answers, which finish work, so it never gives way. */
  RecvByteBufAllocator forConnection(boolean accepted) {
    ReadShares.Share share = shares.new Share();
    return new DefaultMaxMessagesRecvByteBufAllocator(Integer.MAX_VALUE) {
      @Override
      @SuppressWarnings("deprecation") // Netty's own interface still returns this type.
      public Handle newHandle() {
        return new MaxMessageHandle() {
          @Override
          public ByteBuf allocate(ByteBufAllocator allocator) {
            return guess() == READ_BYTES && shared.refCnt() == 1
                ? shared.clear().retain()
                : super.allocate(allocator);
          }

          @Override
          public int guess() {
            return Math.clamp(leftBytes(), ReadShares.LEAST_BYTES, READ_BYTES);
          }

          @Override
          public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
            boolean more = super.continueReading(mayHaveMore);
            if (accepted) {
              share.count(lastBytesRead(), more);
            }
            return more && leftBytes() > 0;
          }

          private int leftBytes() {
            return accepted ? share.leftBytes() : ReadShares.MOST_BYTES - totalBytesRead();
          }
        };
      }
    };
  }

  /** Counts the time that the messages of one read have taken. */
  void spend(long nanos) {
    shares.spend(nanos);
  }

  void endTurn() {
    shares.endTurn();
  }
}
