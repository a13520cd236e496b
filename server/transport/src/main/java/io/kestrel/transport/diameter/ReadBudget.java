package io.kestrel.transport.diameter;

import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;

/**
 * How much of each socket a thread reads in one turn. An equal share would starve the connection of
 * a relay, which carries as much as all the others together. No limit would make the turn after a
 * stall long enough to look like a death.
 */
final class ReadBudget {
  static final int READ_BYTES = 32 << 10;

  private static final int OWN_READS = 4;
  private static final int SHARED_READS = 64;

  private final FixedRecvByteBufAllocator accepted = allocator();
  private final FixedRecvByteBufAllocator dialled = allocator();
  private int sharedReads;

  /** What a dialled peer sends is mostly answers, which finish work, so it never gives way. */
  RecvByteBufAllocator forConnection(boolean wasAccepted) {
    return wasAccepted ? accepted : dialled;
  }

  /** Counts the reads that one accepted connection had in this turn. */
  void count(int reads) {
    sharedReads += Math.max(0, reads - OWN_READS);
    if (sharedReads >= SHARED_READS) {
      accepted.maxMessagesPerRead(OWN_READS);
    }
  }

  void endTurn() {
    if (sharedReads >= SHARED_READS) {
      accepted.maxMessagesPerRead(OWN_READS + SHARED_READS);
    }
    sharedReads = 0;
  }

  private static FixedRecvByteBufAllocator allocator() {
    var allocator = new FixedRecvByteBufAllocator(READ_BYTES);
    allocator.maxMessagesPerRead(OWN_READS + SHARED_READS);
    return allocator;
  }
}
