package io.kestrel.aka;

import static io.kestrel.codec.BigEndian.getLong;
import static io.kestrel.codec.BigEndian.putLong;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Makes vectors in the layout of {@link Vector}, and reads resynchronisations. One thread reuses an
 * instance, and calls {@link #setKeys} once for each request.
 */
public final class AuthenticationCentre {
  private final RandomGenerator random;
  private final Milenage milenage = new Milenage();
  private final AkaPrime akaPrime = new AkaPrime();
  private final List<Kasme> kasmes = new ArrayList<>();

  /** RAND comes from {@code random.nextLong}, which must be unpredictable in production. */
  public AuthenticationCentre(RandomGenerator random) {
    this.random = random;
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

  /** Writes several, whose SEQs rise by one. Their hashes overlap. */
  public void eutranVectors(
      long firstSqn, int count, int amf, int visitedPlmn, byte[] out, int offset) {
    while (kasmes.size() < count) {
      kasmes.add(new Kasme());
    }
    for (int i = 0, at = offset; i < count; i++, at += Vector.BYTES) {
      long sqn = Sqn.of(Sqn.seq(firstSqn) + i, Sqn.ind(firstSqn));
      quintet(sqn, amf | Vector.SEPARATION_BIT, out, at);
      kasmes.get(i).hashInner(visitedPlmn, sqn ^ milenage.ak(), out, at + Vector.KEYS);
    }
    for (int i = 0; i < count; i++) {
      kasmes.get(i).hashOuter();
    }
    for (int i = 0; i < count; i++) {
      kasmes.get(i).copyTo(out, offset + i * Vector.BYTES + Vector.KEYS);
    }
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

  /** Returns SQN_MS from the 30 bytes of Re-Synchronization-Info, or -1 if MAC-S is wrong. */
  public long sqnOf(byte[] randThenAuts) {
    milenage.compute(randThenAuts, 0, 0, Vector.RESYNCHRONISATION_AMF);
    long sqn = getLong(randThenAuts, Vector.AUTS) >>> 16 ^ milenage.resynchronisationAk();
    milenage.recomputeMacs(sqn, Vector.RESYNCHRONISATION_AMF);
    return milenage.macS() == getLong(randThenAuts, Vector.MAC_S) ? sqn : -1;
  }

  private void quintet(long sqn, int amf, byte[] out, int offset) {
    putLong(out, offset, random.nextLong());
    putLong(out, offset + 8, random.nextLong());
    milenage.compute(out, offset, sqn, amf);
    putLong(out, offset + Vector.XRES, milenage.res());
    putLong(out, offset + Vector.AUTN, (sqn ^ milenage.ak()) << 16 | amf & 0xffff);
    putLong(out, offset + Vector.MAC_A, milenage.macA());
    milenage.ckThenIk(out, offset + Vector.KEYS);
  }
}
