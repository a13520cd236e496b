package io.kestrel.aka;

import static io.kestrel.codec.BigEndian.getLong;
import static io.kestrel.codec.BigEndian.putLong;

/**
 * The Milenage functions with their default constants (TS 35.206 clause 4.1). One thread reuses an
 * instance: {@link #setKeys}, then {@link #compute} for each RAND, then the outputs.
 */
public final class Milenage {
  public static final int BLOCK_BYTES = Aes.BLOCK_BYTES;

  /** The most RANDs that are computed together. */
  static final int MAX_RANDS = 5;

  // Each RAND has four blocks. Only a single one gets the fifth.
  private static final int OUT1 = 0;
  private static final int OUT2 = 16;
  private static final int OUT3 = 32;
  private static final int OUT4 = 48;
  private static final int OUT5 = 64;
  private static final int RAND_BYTES = OUT5;
  private static final int ALL_BYTES = MAX_RANDS * RAND_BYTES;

  private final byte[] plain = new byte[ALL_BYTES];
  private final byte[] encrypted = new byte[ALL_BYTES];
  private final Aes aes = new Aes(plain, encrypted);
  private long opcHigh;
  private long opcLow;
  private long tempHigh;
  private long tempLow;

  /** Where the outputs are read. */
  private int selected;

  /** Derives a subscriber's OPc from the operator's OP. It replaces the keys that were set. */
  public byte[] opc(byte[] k, byte[] op) {
    if (k.length != BLOCK_BYTES || op.length != BLOCK_BYTES) {
      throw new IllegalArgumentException("K and OP have 16 bytes each");
    }
    aes.setKey(k);
    System.arraycopy(op, 0, plain, 0, BLOCK_BYTES);
    aes.encrypt(BLOCK_BYTES);
    byte[] opc = new byte[BLOCK_BYTES];
    putLong(opc, 0, getLong(encrypted, 0) ^ getLong(op, 0));
    putLong(opc, 8, getLong(encrypted, 8) ^ getLong(op, 8));
    return opc;
  }

  /** Takes 32 bytes. The array is not kept. */
  public void setKeys(byte[] kThenOpc) {
    aes.setKey(kThenOpc);
    opcHigh = getLong(kThenOpc, BLOCK_BYTES);
    opcLow = getLong(kThenOpc, BLOCK_BYTES + 8);
  }

  /** Computes every output for the RAND at this offset. */
  public void compute(byte[] rand, int offset, long sqn, int amf) {
    prepare(rand, offset, 1, sqn, amf);
    long high = tempHigh ^ opcHigh;
    long low = tempLow ^ opcLow;
    putBlock(OUT5, low << 32 | high >>> 32, (high << 32 | low >>> 32) ^ 8);
    aes.encrypt(OUT5 + BLOCK_BYTES);
  }

  /**
   * Computes all but f5* for the RANDs of several {@link Vector}s, whose SEQs rise by one. It takes
   * two calls to the cipher, whose blocks overlap. {@link #select} says whose outputs are read.
   */
  void computeAll(byte[] vectors, int offset, int count, long firstSqn, int amf) {
    prepare(vectors, offset, count, firstSqn, amf);
    aes.encrypt(count * RAND_BYTES);
  }

  void select(int vector) {
    selected = vector * RAND_BYTES;
  }

  /** Computes the two MACs again, for an SQN that was hidden under this RAND's AK or AK*. */
  public void recomputeMacs(long sqn, int amf) {
    putMacBlock(OUT1, sqn, amf);
    aes.encrypt(BLOCK_BYTES);
  }

  /** f1. */
  public long macA() {
    return high(OUT1);
  }

  /** f1*. */
  public long macS() {
    return low(OUT1);
  }

  /** f2. */
  public long res() {
    return low(OUT2);
  }

  /** Writes f3 and then f4, 32 bytes. */
  public void ckThenIk(byte[] out, int offset) {
    putLong(out, offset, high(OUT3));
    putLong(out, offset + 8, low(OUT3));
    putLong(out, offset + 16, high(OUT4));
    putLong(out, offset + 24, low(OUT4));
  }

  /** f5, in the low 48 bits. */
  public long ak() {
    return high(OUT2) >>> 16;
  }

  /** f5*, in the low 48 bits. */
  public long resynchronisationAk() {
    return high(OUT5) >>> 16;
  }

  /** Computes each RAND's TEMP, and from it the inputs of its first four blocks. */
  private void prepare(byte[] vectors, int offset, int count, long firstSqn, int amf) {
    for (int i = 0, rand = offset; i < count; i++, rand += Vector.BYTES) {
      putBlock(
          i * BLOCK_BYTES, getLong(vectors, rand) ^ opcHigh, getLong(vectors, rand + 8) ^ opcLow);
    }
    aes.encrypt(count * BLOCK_BYTES);
    for (int i = 0, at = 0; i < count; i++, at += RAND_BYTES) {
      tempHigh = getLong(encrypted, i * BLOCK_BYTES);
      tempLow = getLong(encrypted, i * BLOCK_BYTES + 8);
      long high = tempHigh ^ opcHigh;
      long low = tempLow ^ opcLow;
      putMacBlock(at + OUT1, firstSqn + (long) i * Sqn.IND_COUNT, amf);
      putBlock(at + OUT2, high, low ^ 1);
      putBlock(at + OUT3, high << 32 | low >>> 32, (low << 32 | high >>> 32) ^ 2);
      putBlock(at + OUT4, low, high ^ 4);
    }
    selected = 0;
  }

  private void putMacBlock(int offset, long sqn, int amf) {
    long half = sqn << 16 | amf & 0xffff;
    putBlock(offset, tempHigh ^ half ^ opcLow, tempLow ^ half ^ opcHigh);
  }

  private void putBlock(int offset, long high, long low) {
    putLong(plain, offset, high);
    putLong(plain, offset + 8, low);
  }

  private long high(int block) {
    return getLong(encrypted, selected + block) ^ opcHigh;
  }

  private long low(int block) {
    return getLong(encrypted, selected + block + 8) ^ opcLow;
  }
}
