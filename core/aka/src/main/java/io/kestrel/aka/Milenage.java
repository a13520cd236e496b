package io.kestrel.aka;

import static io.kestrel.codec.BigEndian.getLong;
import static io.kestrel.codec.BigEndian.putLong;

/**
 * The Milenage functions with their default constants (TS 35.206 clause 4.1). One thread reuses an
 * instance: {@link #setKeys}, then {@link #compute} for each RAND, then the outputs.
 */
public final class Milenage {
  public static final int BLOCK_BYTES = Aes.BLOCK_BYTES;

  private static final int OUT1 = 0;
  private static final int OUT2 = 16;
  private static final int OUT3 = 32;
  private static final int OUT4 = 48;
  private static final int OUT5 = 64;
  private static final int ALL_BYTES = 80;

  private final byte[] plain = new byte[ALL_BYTES];
  private final byte[] encrypted = new byte[ALL_BYTES];
  private final Aes aes = new Aes(plain, encrypted);
  private long opcHigh;
  private long opcLow;
  private long tempHigh;
  private long tempLow;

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
    putBlock(0, getLong(rand, offset) ^ opcHigh, getLong(rand, offset + 8) ^ opcLow);
    aes.encrypt(BLOCK_BYTES);
    tempHigh = getLong(encrypted, 0);
    tempLow = getLong(encrypted, 8);

    long high = tempHigh ^ opcHigh;
    long low = tempLow ^ opcLow;
    long highBy32 = high << 32 | low >>> 32;
    long lowBy32 = low << 32 | high >>> 32;
    putMacBlock(sqn, amf);
    putBlock(OUT2, high, low ^ 1);
    putBlock(OUT3, highBy32, lowBy32 ^ 2);
    putBlock(OUT4, low, high ^ 4);
    putBlock(OUT5, lowBy32, highBy32 ^ 8);
    aes.encrypt(ALL_BYTES);
  }

  /** Computes the two MACs again, for an SQN that was hidden under this RAND's AK or AK*. */
  public void recomputeMacs(long sqn, int amf) {
    putMacBlock(sqn, amf);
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

  private void putMacBlock(long sqn, int amf) {
    long half = sqn << 16 | amf & 0xffff;
    putBlock(OUT1, tempHigh ^ half ^ opcLow, tempLow ^ half ^ opcHigh);
  }

  private void putBlock(int offset, long high, long low) {
    putLong(plain, offset, high);
    putLong(plain, offset + 8, low);
  }

  private long high(int block) {
    return getLong(encrypted, block) ^ opcHigh;
  }

  private long low(int block) {
    return getLong(encrypted, block + 8) ^ opcLow;
  }
}
