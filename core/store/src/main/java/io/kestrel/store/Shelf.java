package io.kestrel.store;

/** Keeps blocks of bytes off the heap, for as long as this object is reachable. */
public final class Shelf {
  public static final int MAX_BYTES = 64 << 10;

  private static final int STEP_BYTES = 1 << 10;

  /** A block that is on the shelf. */
  public static final class Block {
    private final long address;
    private final int length;

    private Block(long address, int length) {
      this.address = address;
      this.length = length;
    }
  }

  private final Memory memory = new Memory();
  private long heldBytes;

  /** What its blocks take. */
  public long bytes() {
    return heldBytes;
  }

  /** See {@link Memory#giveBack}. */
  public void giveBack(long nowNanos) {
    memory.giveBack(nowNanos);
  }

  public Block put(byte[] bytes, int length) {
    long address = memory.allocate(roomFor(length));
    heldBytes += roomFor(length);
    memory.putBytes(address, bytes, 0, length);
    return new Block(address, length);
  }

  public byte[] read(Block block) {
    byte[] bytes = new byte[block.length];
    memory.getBytes(block.address, bytes, 0, block.length);
    return bytes;
  }

  /** The block must not be used again. */
  public void release(Block block) {
    heldBytes -= roomFor(block.length);
    memory.release(block.address, roomFor(block.length));
  }

  private static int roomFor(int length) {
    return Math.ceilDiv(length, STEP_BYTES) * STEP_BYTES;
  }
}
