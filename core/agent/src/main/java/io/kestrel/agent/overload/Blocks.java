package io.kestrel.agent.overload;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** Memory off the heap that is used again, so that a queue gives the collector nothing to copy. */
final class Blocks {
  private static final int BLOCK_BYTES = 8 << 10;
  private static final int BLOCKS_AT_ONCE = 32;

  private final ArrayDeque<ByteBuffer> spare = new ArrayDeque<>();
  private long usedBytes;

  long usedBytes() {
    return usedBytes;
  }

  /** An empty block with room for so many bytes at least. */
  ByteBuffer take(int bytes) {
    if (spare.isEmpty()) {
      ByteBuffer all = ByteBuffer.allocateDirect(BLOCKS_AT_ONCE * BLOCK_BYTES);
      for (int at = 0; at < all.capacity(); at += BLOCK_BYTES) {
        spare.push(all.slice(at, BLOCK_BYTES));
      }
    }
    ByteBuffer block = bytes > BLOCK_BYTES ? ByteBuffer.allocate(bytes) : spare.pop().clear();
    usedBytes += block.capacity();
    return block;
  }

  void give(ByteBuffer block) {
    usedBytes -= block.capacity();
    if (block.capacity() == BLOCK_BYTES) {
      spare.push(block);
    }
  }
}
