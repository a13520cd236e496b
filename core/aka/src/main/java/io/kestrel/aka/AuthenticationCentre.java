package io.kestrel.aka;

import static io.kestrel.codec.BigEndian.getLong;
import static io.kestrel.codec.BigEndian.putLong;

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
    quintets(firstSqn, count, amf | Vector.SEPARATION_BIT, out, offset);
    for (int i = 0, at = offset; i < count; i++, at += Vector.BYTES) {
      kasmes[i].hashInner(
          visitedPlmn, getLong(out, at + Vector.AUTN) >>> 16, out, at + Vector.KEYS);
    }
    for (int i = 0; i < count; i++) {
      kasmes[i].hashOuter();
    }
    for (int i = 0; i < count; i++) {
      kasmes[i].copyTo(out, offset + i * Vector.BYTES + Vector.KEYS);
    }
  }

  /** Writes a vector with CK and IK. */
  public void utranVector(long sqn, int amf, byte[] out, int offset) {
    quintets(sqn, 1, amf & ~Vector.SEPARATION_BIT, out, offset);
  }

  /** Writes a vector with CK' and IK', which are bound to the access network's name. */
  public void akaPrimeVector(long sqn, int amf, byte[] accessNetwork, byte[] out, int offset) {
    quintets(sqn, 1, amf | Vector.SEPARATION_BIT, out, offset);
    akaPrime.derive(accessNetwork, out, offset);
  }

  /** Writes a vector with KAUSF and XRES*, which are bound to a network: 1000 × MCC + MNC. */
  public void fiveGVector(long sqn, int amf, int network, byte[] out, int offset) {
    quintets(sqn, 1, amf | Vector.SEPARATION_BIT, out, offset);
    fiveG.derive(network, out, offset);
  }

  /** Returns SQN_MS from the 30 bytes of Re-Synchronization-Info, or -1 if MAC-S is wrong. */
  public long sqnOf(byte[] randThenAuts) {
    milenage.compute(randThenAuts, 0, 0, Vector.RESYNCHRONISATION_AMF);
    long sqn = getLong(randThenAuts, Vector.AUTS) >>> 16 ^ milenage.resynchronisationAk();
    milenage.recomputeMacs(sqn, Vector.RESYNCHRONISATION_AMF);
    return milenage.macS() == getLong(randThenAuts, Vector.MAC_S) ? sqn : -1;
  }

  private void quintets(long firstSqn, int count, int amf, byte[] out, int offset) {
    if (count == 0) {
      return;
    }
    for (int i = 0, at = offset; i < count; i++, at += Vector.BYTES) {
      putLong(out, at, random.nextLong());
      putLong(out, at + 8, random.nextLong());
    }
    milenage.computeAll(out, offset, count, firstSqn, amf);
    for (int i = 0, at = offset; i < count; i++, at += Vector.BYTES) {
      long sqn = Sqn.of(Sqn.seq(firstSqn) + i, Sqn.ind(firstSqn));
      milenage.select(i);
      putLong(out, at + Vector.XRES, milenage.res());
      putLong(out, at + Vector.AUTN, (sqn ^ milenage.ak()) << 16 | amf & 0xffff);
      putLong(out, at + Vector.MAC_A, milenage.macA());
      milenage.ckThenIk(out, at + Vector.KEYS);
    }
  }
}
