package io.kestrel.check;

import static io.kestrel.codec.BigEndian.getLong;
import static io.kestrel.codec.BigEndian.putLong;

import io.kestrel.aka.FiveGAka;
import io.kestrel.aka.Kasme;
import io.kestrel.aka.Milenage;
import io.kestrel.aka.Sqn;
import io.kestrel.aka.Vector;
import io.kestrel.codec.BigEndian;
import java.util.Arrays;
import java.util.concurrent.Executor;

/** The SIMs of a range of test subscribers (TS 33.102 clause 6.3.3 and Annex C.2). */
public final class Sims {
  /** The age limit L of a card that applies none. */
  public static final long NO_AGE_LIMIT = Long.MAX_VALUE;

  /** The age limit L that eSIM profiles have by default. */
  public static final long ESIM_AGE_LIMIT = 1L << 28;

  /** In place of an SQN: the vector's MAC, AMF, XRES or KASME is wrong. */
  public static final long FORGED = -1;

  private final TestSubscribers rule;
  private final long ageLimit;
  private final SlotTable acceptedSeqs;
  private final Milenage milenage = new Milenage();
  private final Kasme kasme = new Kasme();
  private final FiveGAka fiveG = new FiveGAka();
  private final byte[] keys = new byte[Kasme.BYTES];
  private int keyedSubscriber = -1;
  private long highestSeqOfAll;

  public Sims(Range subscribers, long seed, long ageLimit) {
    this(subscribers, seed, ageLimit, _ -> {});
  }

  /** The background touches new memory ahead of its use. It may drop its tasks. */
  public Sims(Range subscribers, long seed, long ageLimit, Executor background) {
    this.rule = new TestSubscribers(seed);
    this.ageLimit = ageLimit;
    this.acceptedSeqs = new SlotTable(subscribers, 1, background);
  }

  public TestSubscribers rule() {
    return rule;
  }

  /**
   * Checks all the cryptography of an E-UTRAN {@link Vector} and changes no card.
   *
   * @return its SQN, or {@link #FORGED}
   */
  public long verify(int subscriber, int visitedPlmn, byte[] vector, int offset) {
    return verify(subscriber, true, visitedPlmn, vector, offset);
  }

  /** The same for as many vectors in a row as there is room for SQNs. */
  public void verify(int subscriber, int visitedPlmn, byte[] vectors, long[] sqns) {
    for (int i = 0; i < sqns.length; i++) {
      sqns[i] = verify(subscriber, visitedPlmn, vectors, i * Vector.BYTES);
    }
  }

  /** The same for a UTRAN vector, which has CK and IK in place of KASME. */
  public long verifyUtran(int subscriber, byte[] vector, int offset) {
    return verify(subscriber, false, 0, vector, offset);
  }

  /** The same for a vector of 5G, whose network is 1000 × MCC + MNC. */
  public long verifyFiveG(int subscriber, int network, byte[] vector) {
    long autn = getLong(vector, Vector.AUTN);
    compute(subscriber, vector, 0);
    long sqn = autn >>> 16 ^ milenage.ak();
    milenage.recomputeMacs(sqn, (int) autn & 0xffff);
    byte[] expected = Arrays.copyOf(vector, Vector.FIVE_G_BYTES);
    BigEndian.putLong(expected, Vector.XRES, milenage.res());
    BigEndian.putLong(expected, Vector.MAC_A, milenage.macA());
    milenage.ckThenIk(expected, Vector.KEYS);
    fiveG.derive(network, expected, 0);
    return (autn & Vector.SEPARATION_BIT) != 0 && Arrays.equals(expected, vector) ? sqn : FORGED;
  }

  private long verify(int subscriber, boolean eutran, int visitedPlmn, byte[] vector, int offset) {
    long autn = getLong(vector, offset + Vector.AUTN);
    int amf = (int) autn & 0xffff;
    compute(subscriber, vector, offset);
    long sqn = autn >>> 16 ^ milenage.ak();
    milenage.recomputeMacs(sqn, amf);
    milenage.ckThenIk(keys, 0);
    if (eutran) {
      kasme.derive(visitedPlmn, autn >>> 16, keys, 0);
    }
    boolean right =
        ((amf & Vector.SEPARATION_BIT) != 0) == eutran
            && milenage.macA() == getLong(vector, offset + Vector.MAC_A)
            && milenage.res() == getLong(vector, offset + Vector.XRES)
            && Arrays.equals(
                keys, 0, keys.length, vector, offset + Vector.KEYS, offset + Vector.BYTES);
    return right ? sqn : FORGED;
  }

  /** Presents a verified SQN to the card, which remembers it if it is fresh. */
  public Freshness challenge(int subscriber, long sqn) {
    long seq = Sqn.seq(sqn);
    // The card's highest SEQ lies in several cache lines, and seldom matters.
    if (seq > Sqn.DELTA || highestSeqOfAll - seq >= ageLimit) {
      long highest = Sqn.seq(highestSqn(subscriber));
      if (seq - highest > Sqn.DELTA) {
        return Freshness.TOO_FAR_AHEAD;
      }
      if (highest - seq >= ageLimit) {
        return Freshness.TOO_OLD;
      }
    }
    if (seq <= acceptedSeqs.get(subscriber, Sqn.ind(sqn), 0)) {
      return Freshness.OVERTAKEN;
    }
    accept(subscriber, Sqn.ind(sqn), seq);
    return Freshness.FRESH;
  }

  /** The Re-Synchronization-Info, RAND and then AUTS, with which the card refuses this vector. */
  public byte[] resynchronisation(int subscriber, byte[] vector, int offset) {
    long sqn = highestSqn(subscriber);
    compute(subscriber, vector, offset);
    milenage.recomputeMacs(sqn, Vector.RESYNCHRONISATION_AMF);
    byte[] info = Arrays.copyOfRange(vector, offset, offset + Vector.RESYNCHRONISATION_BYTES);
    putLong(info, Vector.AUTS, (sqn ^ milenage.resynchronisationAk()) << 16);
    putLong(info, Vector.MAC_S, milenage.macS());
    return info;
  }

  /** Moves every slot this far above the card's highest SEQ, as service by another HSS would. */
  public void advance(int subscriber, long seqs) {
    long seq = Sqn.seq(highestSqn(subscriber)) + seqs;
    for (int ind = 0; ind < Sqn.IND_COUNT; ind++) {
      accept(subscriber, ind, seq);
    }
  }

  /** See {@link Checker#reserve}. */
  public void reserve(int sites) {
    acceptedSeqs.reserve(sites);
  }

  /** See {@link Checker#prefetchVectors}. */
  public long prefetch(int[] subscribers, int[] sites, int count) {
    return acceptedSeqs.prefetch(subscribers, sites, count);
  }

  /** SQN_MS. */
  public long highestSqn(int subscriber) {
    long highest = 0;
    for (int inds = acceptedSeqs.inds(); inds != 0; inds &= inds - 1) {
      int ind = Integer.numberOfTrailingZeros(inds);
      long seq = acceptedSeqs.get(subscriber, ind, 0);
      highest = Math.max(highest, seq == 0 ? 0 : Sqn.of(seq, ind));
    }
    return highest;
  }

  private void accept(int subscriber, int ind, long seq) {
    acceptedSeqs.put(subscriber, ind, 0, seq);
    highestSeqOfAll = Math.max(highestSeqOfAll, seq);
  }

  private void compute(int subscriber, byte[] rand, int offset) {
    if (keyedSubscriber != subscriber) {
      milenage.setKeys(rule.keys(subscriber, keys));
      keyedSubscriber = subscriber;
    }
    milenage.compute(rand, offset, 0, 0);
  }
}
