package io.kestrel.store;

/** Keeps blocks of bytes off the heap, for as long as this object is reachable. */
public final class Shelf {
  public static final int MAX_BYTES = 64 << 10;

  private static final int STEP_BYTES = 1 << 10;

  /** A block that is on the shelf. */
  public static final class Block {
    /** Of its pieces, of which all but the last have {@link #MAX_BYTES}. */
    private final long[] addresses;

    private final int length;

    private Block(int length) {
      addresses = new long[Math.ceilDiv(length, MAX_BYTES)];
      this.length = length;
    }

    public int length() {
      return length;
    }

    private int lengthOf(int piece) {
      return Math.min(MAX_BYTES, length - piece * MAX_BYTES);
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
    var block = new Block(length);
    for (int piece = 0; piece < block.addresses.length; piece++) {
      block.addresses[piece] = memory.allocate(roomFor(block.lengthOf(piece)));
      memory.putBytes(block.addresses[piece], bytes, piece * MAX_BYTES, block.lengthOf(piece));
    }
    heldBytes += roomFor(length);
    return block;
  }

  public byte[] read(Block block) {
    byte[] bytes = new byte[block.length];
    for (int piece = 0; piece < block.addresses.length; piece++) {
      memory.getBytes(block.addresses[piece], bytes, piece * MAX_BYTES, block.lengthOf(piece));
    }
    return bytes;
  }

  /** The block must not be used again. */
  public void release(Block block) {
    for (int piece = 0; piece < block.addresses.length; piece++) {
      memory.release(block.addresses[piece], roomFor(block.lengthOf(piece)));
    }
    heldBytes -= roomFor(block.length);
  }

  private static int roomFor(int length) {
    return Math.ceilDiv(length, STEP_BYTES) * STEP_BYTES;
  }
}
