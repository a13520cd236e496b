package io.kestrel.aka;

import io.kestrel.codec.BigEndian;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * What AIRs of one to five vectors cost beside AIRs of two, and what it would save to hash the
 * KASMEs of 32 AIRs in stages. Compile it against the jars of commit a6a05366. See journal/flat-misses.md.
 */
public final class Uneven {
  static final int[] COUNTS = {1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5};
  static final int AIRS = 1 << 15;
  static final int BATCH = 32;
  static final AuthenticationCentre centre = new AuthenticationCentre(new SplittableRandom(1));
  static final Milenage milenage = new Milenage();
  static final SplittableRandom random = new SplittableRandom(2);
  static final Kasme[] kasmes = new Kasme[5 * BATCH];
  static final byte[] keys = new byte[32];
  static final byte[] out = new byte[5 * BATCH * Vector.BYTES];

  static void oneByOne(int[] counts, int from) {
    for (int i = from, at = 0; i < from + BATCH; at += counts[i++] * Vector.BYTES) {
      keys[0] = (byte) i;
      centre.setKeys(keys);
      centre.eutranVectors(32L * i, counts[i], 0x8000, 0xf110, out, at);
    }
  }

  static void inStages(int[] counts, int from) {
    int all = 0;
    for (int i = from; i < from + BATCH; all += counts[i++]) {
      keys[0] = (byte) i;
      milenage.setKeys(keys);
      for (int v = 0, at = all * Vector.BYTES; v < counts[i]; v++, at += Vector.BYTES) {
        BigEndian.putLong(out, at, random.nextLong());
        BigEndian.putLong(out, at + 8, random.nextLong());
      }
      milenage.computeAll(out, all * Vector.BYTES, counts[i], 32L * i, 0x8000);
      for (int v = 0, at = all * Vector.BYTES; v < counts[i]; v++, at += Vector.BYTES) {
        milenage.select(v);
        BigEndian.putLong(out, at + Vector.XRES, milenage.res());
        BigEndian.putLong(out, at + Vector.AUTN, milenage.ak() << 16);
        BigEndian.putLong(out, at + Vector.MAC_A, milenage.macA());
        milenage.ckThenIk(out, at + Vector.KEYS);
      }
    }
    for (int v = 0, at = 0; v < all; v++, at += Vector.BYTES) {
      long maskedSqn = BigEndian.getLong(out, at + Vector.AUTN) >>> 16;
      kasmes[v].hashInner(0xf110, maskedSqn, out, at + Vector.KEYS);
    }
    for (int v = 0; v < all; v++) {
      kasmes[v].hashOuter();
    }
    for (int v = 0; v < all; v++) {
      kasmes[v].copyTo(out, v * Vector.BYTES + Vector.KEYS);
    }
  }

  public static void main(String[] args) {
    Arrays.setAll(kasmes, _ -> new Kasme());
    int[] even = new int[AIRS];
    int[] uneven = new int[AIRS];
    Arrays.fill(even, 2);
    Arrays.setAll(uneven, _ -> COUNTS[random.nextInt(COUNTS.length)]);
    String[] names = {"two each", "one to five", "one to five, in stages"};
    double[][] nanos = new double[names.length][81];
    for (int round = 0; round < nanos[0].length; round++) {
      for (int way = 0; way < names.length; way++) {
        long begun = System.nanoTime();
        for (int from = 0; from < AIRS; from += BATCH) {
          if (way < 2) {
            oneByOne(way == 0 ? even : uneven, from);
          } else {
            inStages(uneven, from);
          }
        }
        nanos[way][round] = (System.nanoTime() - begun) / (double) AIRS;
      }
    }
    for (int way = 0; way < names.length; way++) {
      Arrays.sort(nanos[way]);
      System.out.printf("%s: least %.0f, median %.0f ns%n", names[way], nanos[way][0], nanos[way][40]);
    }
  }
}
