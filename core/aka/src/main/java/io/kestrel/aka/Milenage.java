package io.kestrel.aka;

import static io.kestrel.codec.BigEndian.getLong;
import static io.kestrel.codec.BigEndian.putLong;

import java.util.Objects;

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

  private final Aes aes = new Aes();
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
    aes.setKey(getLong(k, 0), getLong(k, 8));
    aes.putPlain(0, getLong(op, 0), getLong(op, 8));
    aes.encrypt(BLOCK_BYTES);
    byte[] opc = new byte[BLOCK_BYTES];
    putLong(opc, 0, aes.encrypted(0) ^ getLong(op, 0));
    putLong(opc, 8, aes.encrypted(8) ^ getLong(op, 8));
    return opc;
  }

  /** Takes 32 bytes. The array is not kept. */
  public void setKeys(byte[] kThenOpc) {
    aes.setKey(getLong(kThenOpc, 0), getLong(kThenOpc, 8));
    opcHigh = getLong(kThenOpc, BLOCK_BYTES);
    opcLow = getLong(kThenOpc, BLOCK_BYTES + 8);
  }

  /** Computes every output for the RAND at this offset. */
  public void compute(byte[] rand, int offset, long sqn, int amf) {
    setRand(0, getLong(rand, offset), getLong(rand, offset + 8));
    prepare(1, sqn, amf);
    long high = tempHigh ^ opcHigh;
    long low = tempLow ^ opcLow;
    aes.putPlain(OUT5, low << 32 | high >>> 32, (high << 32 | low >>> 32) ^ 8);
    aes.encrypt(OUT5 + BLOCK_BYTES);
  }

  void setRand(int vector, long high, long low) {
    aes.putPlain(Objects.checkIndex(vector, MAX_RANDS) * BLOCK_BYTES, high ^ opcHigh, low ^ opcLow);
  }

  /**
   * Computes all but f5* for the first RANDs that were set, whose SEQs rise by one. It takes two
   * calls to the cipher, whose blocks overlap. {@link #select} says whose outputs are read.
   */
  void computeAll(int count, long firstSqn, int amf) {
    prepare(count, firstSqn, amf);
    aes.encrypt(count * RAND_BYTES);
  }

  void select(int vector) {
    selected = Objects.checkIndex(vector, MAX_RANDS) * RAND_BYTES;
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
    for (int at = 0; at < 2 * BLOCK_BYTES; at += Long.BYTES) {
      putLong(out, offset + at, keys(at));
    }
  }

  /** Eight of those bytes. */
  long keys(int offset) {
    return aes.encrypted(selected + OUT3 + offset) ^ (offset % BLOCK_BYTES == 0 ? opcHigh : opcLow);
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
  private void prepare(int count, long firstSqn, int amf) {
    Objects.checkIndex(count - 1, MAX_RANDS);
    aes.encrypt(count * BLOCK_BYTES);
    for (int i = 0, at = 0; i < count; i++, at += RAND_BYTES) {
      tempHigh = aes.encrypted(i * BLOCK_BYTES);
      tempLow = aes.encrypted(i * BLOCK_BYTES + 8);
      long high = tempHigh ^ opcHigh;
      long low = tempLow ^ opcLow;
      putMacBlock(at + OUT1, firstSqn + (long) i * Sqn.IND_COUNT, amf);
      aes.putPlain(at + OUT2, high, low ^ 1);
      aes.putPlain(at + OUT3, high << 32 | low >>> 32, (low << 32 | high >>> 32) ^ 2);
      aes.putPlain(at + OUT4, low, high ^ 4);
    }
    selected = 0;
  }

  private void putMacBlock(int offset, long sqn, int amf) {
    long half = sqn << 16 | amf & 0xffff;
    aes.putPlain(offset, tempHigh ^ half ^ opcLow, tempLow ^ half ^ opcHigh);
  }

  private long high(int block) {
    return aes.encrypted(selected + block) ^ opcHigh;
  }

  private long low(int block) {
    return aes.encrypted(selected + block + 8) ^ opcLow;
  }
}
