package io.kestrel.process;

import java.nio.ByteBuffer;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/** One thread's DRBG, drawn in blocks, which costs an eighth of drawing each RAND by itself. */
public final class BufferedDrbg implements RandomGenerator {
  private static final int BLOCK_BYTES = 4096;

  private final SecureRandom drbg;
  private final ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).position(BLOCK_BYTES);

  public BufferedDrbg() {
    try {
      drbg = SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has a DRBG", e);
    }
  }

  // The array is this class's own, and is filled whole.
  @SuppressWarnings("ByteBufferBackingArray")
  @Override
  public long nextLong() {
    if (!block.hasRemaining()) {
      drbg.nextBytes(block.clear().array());
    }
    return block.getLong();
  }
}
