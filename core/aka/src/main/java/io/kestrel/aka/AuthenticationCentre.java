package io.kestrel.aka;

import static io.kestrel.codec.BigEndian.getLong;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Makes vectors in the layout of {@link Vector}, and reads resynchronisations. One thread reuses an
 * instance, and calls {@link #setKeys} once for each request.
 */
public final class AuthenticationCentre {
  private final RandomGenerator random;
  private final Milenage milenage = new Milenage();
  private final AkaPrime akaPrime = new AkaPrime();
  private final FiveGAka fiveG = new FiveGAka();
  private final Kasme[] kasmes = new Kasme[Milenage.MAX_RANDS];
  private final NativeBytes vectors = new NativeBytes(Milenage.MAX_RANDS * Vector.BYTES);

  /** RAND comes from {@code random.nextLong}, which must be unpredictable in production. */
  public AuthenticationCentre(RandomGenerator random) {
    this.random = random;
    Arrays.setAll(kasmes, _ -> new Kasme());
  }

  /** Takes 32 bytes. The array is not kept. */
  public void setKeys(byte[] kThenOpc) {
    milenage.setKeys(kThenOpc);
  }

  /**
   * Writes a vector with KASME.
   *
   * @param visitedPlmn the three octets of Visited-PLMN-Id, the first one highest: 0x00f110 for
   *     001/01
   */
  public void eutranVector(long sqn, int amf, int visitedPlmn, byte[] out, int offset) {
    eutranVectors(sqn, 1, amf, visitedPlmn, out, offset);
  }

  /** Writes up to five, whose SEQs rise by one. Their hashes overlap. */
  public void eutranVectors(
      long firstSqn, int count, int amf, int visitedPlmn, byte[] out, int offset) {
    if (count == 0) {
      return;
    }
    compute(firstSqn, count, amf | Vector.SEPARATION_BIT);
    for (int i = 0; i < count; i++) {
      long maskedSqn = putHead(i, firstSqn, amf | Vector.SEPARATION_BIT);
      Kasme kasme = kasmes[i];
      for (int at = 0; at < Kasme.BYTES; at += Long.BYTES) {
        kasme.setKey(at, milenage.keys(at));
      }
      kasme.hashInner(visitedPlmn, maskedSqn);
    }
    for (int i = 0; i < count; i++) {
      kasmes[i].hashOuter();
    }
    for (int i = 0; i < count; i++) {
      for (int at = 0; at < Kasme.BYTES; at += Long.BYTES) {
        vectors.putLong(i * Vector.BYTES + Vector.KEYS + at, kasmes[i].result(at));
      }
    }
    vectors.copyTo(out, offset, count * Vector.BYTES);
  }

  /** Writes a vector with CK and IK. */
  public void utranVector(long sqn, int amf, byte[] out, int offset) {
    quintet(sqn, amf & ~Vector.SEPARATION_BIT, out, offset);
  }

  /** Writes a vector with CK' and IK', which are bound to the access network's name. */
  public void akaPrimeVector(long sqn, int amf, byte[] accessNetwork, byte[] out, int offset) {
    quintet(sqn, amf | Vector.SEPARATION_BIT, out, offset);
    akaPrime.derive(accessNetwork, out, offset);
  }

  /** Writes a vector with KAUSF and XRES*, which are bound to a network: 1000 × MCC + MNC. */
  public void fiveGVector(long sqn, int amf, int network, byte[] out, int offset) {
    quintet(sqn, amf | Vector.SEPARATION_BIT, out, offset);
    fiveG.derive(network, out, offset);
  }

  /** Returns SQN_MS from the 30 bytes of Re-Synchronization-Info, or -1 if MAC-S is wrong. */
  public long sqnOf(byte[] randThenAuts) {
    milenage.compute(randThenAuts, 0, 0, Vector.RESYNCHRONISATION_AMF);
    long sqn = getLong(randThenAuts, Vector.AUTS) >>> 16 ^ milenage.resynchronisationAk();
    milenage.recomputeMacs(sqn, Vector.RESYNCHRONISATION_AMF);
    return milenage.macS() == getLong(randThenAuts, Vector.MAC_S) ? sqn : -1;
  }

  private void quintet(long sqn, int amf, byte[] out, int offset) {
    compute(sqn, 1, amf);
    putHead(0, sqn, amf);
    vectors.copyTo(out, offset, Vector.KEYS);
    milenage.ckThenIk(out, offset + Vector.KEYS);
  }

  /** Draws the RANDs too. */
  private void compute(long firstSqn, int count, int amf) {
    for (int i = 0; i < count; i++) {
      long high = random.nextLong();
      long low = random.nextLong();
      milenage.setRand(i, high, low); // It refuses a sixth.
      vectors.putLong(i * Vector.BYTES, high);
      vectors.putLong(i * Vector.BYTES + Long.BYTES, low);
    }
    milenage.computeAll(count, firstSqn, amf);
  }

  /** Selects a vector, writes its XRES and AUTN, and returns SQN xor AK. */
  private long putHead(int vector, long firstSqn, int amf) {
    milenage.select(vector);
    long maskedSqn = Sqn.of(Sqn.seq(firstSqn) + vector, Sqn.ind(firstSqn)) ^ milenage.ak();
    int at = vector * Vector.BYTES;
    vectors.putLong(at + Vector.XRES, milenage.res());
    vectors.putLong(at + Vector.AUTN, maskedSqn << 16 | amf & 0xffff);
    vectors.putLong(at + Vector.MAC_A, milenage.macA());
    return maskedSqn;
  }
}
