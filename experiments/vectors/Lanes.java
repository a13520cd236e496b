import java.security.MessageDigest;
import java.util.Arrays;
import java.util.SplittableRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Sixteen KASMEs at a time, in the lanes of AVX-512. See journal/flat-shard.md.
 *
 * <p>Usage: java --add-modules jdk.incubator.vector Lanes.java
 */
public class Lanes {
  static final VectorSpecies<Integer> S = IntVector.SPECIES_512;
  static final int N = 16;
  static final int[] K = new int[64];
  static final int[] FIRST = new int[8];

  static {
    for (int prime = 2, i = 0; i < 64; prime++) {
      if (java.math.BigInteger.valueOf(prime).isProbablePrime(20)) {
        if (i < 8) {
          FIRST[i] = (int) (long) (Math.sqrt(prime) * 0x1p32);
        }
        K[i++] = (int) (long) (Math.cbrt(prime) * 0x1p32);
      }
    }
  }

  // Each word has its 16 lanes side by side.
  final int[] keys = new int[8 * N];
  final int[] inputs = new int[4 * N];
  final int[] w = new int[64 * N];
  final int[] inner = new int[8 * N];
  final int[] outer = new int[8 * N];

  static IntVector at(int[] words, int word) {
    return IntVector.fromArray(S, words, word * N);
  }

  static void set(int[] words, int word, int value) {
    IntVector.broadcast(S, value).intoArray(words, word * N);
  }

  void schedule() {
    for (int t = 16; t < 64; t++) {
      IntVector x = at(w, t - 15);
      IntVector y = at(w, t - 2);
      x.lanewise(VectorOperators.ROR, 7)
          .lanewise(VectorOperators.XOR, x.lanewise(VectorOperators.ROR, 18))
          .lanewise(VectorOperators.XOR, x.lanewise(VectorOperators.LSHR, 3))
          .add(at(w, t - 16))
          .add(at(w, t - 7))
          .add(
              y.lanewise(VectorOperators.ROR, 17)
                  .lanewise(VectorOperators.XOR, y.lanewise(VectorOperators.ROR, 19))
                  .lanewise(VectorOperators.XOR, y.lanewise(VectorOperators.LSHR, 10)))
          .intoArray(w, t * N);
    }
  }

  void rounds(int[] state) {
    IntVector a = at(state, 0), b = at(state, 1), c = at(state, 2), d = at(state, 3);
    IntVector e = at(state, 4), f = at(state, 5), g = at(state, 6), h = at(state, 7);
    for (int t = 0; t < 64; t++) {
      IntVector one =
          h.add(at(w, t).add(K[t]))
              .add(f.lanewise(VectorOperators.XOR, g).and(e).lanewise(VectorOperators.XOR, g))
              .add(
                  e.lanewise(VectorOperators.ROR, 6)
                      .lanewise(VectorOperators.XOR, e.lanewise(VectorOperators.ROR, 11))
                      .lanewise(VectorOperators.XOR, e.lanewise(VectorOperators.ROR, 25)));
      IntVector two =
          a.lanewise(VectorOperators.ROR, 2)
              .lanewise(VectorOperators.XOR, a.lanewise(VectorOperators.ROR, 13))
              .lanewise(VectorOperators.XOR, a.lanewise(VectorOperators.ROR, 22))
              .add(a.or(b).and(c).or(a.and(b)));
      h = g;
      g = f;
      f = e;
      e = d.add(one);
      d = c;
      c = b;
      b = a;
      a = one.add(two);
    }
    a.intoArray(w, 0);
    b.intoArray(w, N);
    c.intoArray(w, 2 * N);
    d.intoArray(w, 3 * N);
    e.intoArray(w, 4 * N);
    f.intoArray(w, 5 * N);
    g.intoArray(w, 6 * N);
    h.intoArray(w, 7 * N);
  }

  void compress(int[] state) {
    schedule();
    rounds(state);
    for (int i = 0; i < 8; i++) {
      at(state, i).add(at(w, i)).intoArray(state, i * N);
    }
  }

  void pad(int[] state, int pad) {
    for (int i = 0; i < 8; i++) {
      at(keys, i).lanewise(VectorOperators.XOR, pad).intoArray(w, i * N);
      set(w, 8 + i, pad);
      set(state, i, FIRST[i]);
    }
    compress(state);
  }

  /** Each of 16 vectors has 32 bytes of key and 14 of input, and gets its KASME in the key's place. */
  void derive(java.nio.ByteBuffer vectors) {
    for (int lane = 0; lane < N; lane++) {
      for (int i = 0; i < 8; i++) {
        keys[i * N + lane] = vectors.getInt(lane * 48 + 4 * i);
      }
      for (int i = 0; i < 4; i++) {
        inputs[i * N + lane] = vectors.getInt(lane * 48 + 32 + 4 * i);
      }
    }
    pad(inner, 0x36363636);
    pad(outer, 0x5c5c5c5c);
    Arrays.fill(w, 4 * N, 15 * N, 0);
    System.arraycopy(inputs, 0, w, 0, 4 * N);
    at(w, 3).and(0xffff0000).or(0x8000).intoArray(w, 3 * N);
    set(w, 15, 78 * 8);
    compress(inner);
    Arrays.fill(w, 9 * N, 15 * N, 0);
    System.arraycopy(inner, 0, w, 0, 8 * N);
    set(w, 8, 0x80000000);
    set(w, 15, 96 * 8);
    compress(outer);
    for (int lane = 0; lane < N; lane++) {
      for (int i = 0; i < 8; i++) {
        vectors.putInt(lane * 48 + 4 * i, outer[i * N + lane]);
      }
    }
  }

  public static void main(String[] args) throws Exception {
    byte[] bytes = new byte[48 * N];
    new SplittableRandom(1).nextBytes(bytes);
    var vectors = java.nio.ByteBuffer.wrap(bytes);
    var lanes = new Lanes();
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(bytes, 48, 32, "HmacSHA256"));
    byte[] expected = mac.doFinal(Arrays.copyOfRange(bytes, 80, 94));
    lanes.derive(vectors);
    System.out.println(MessageDigest.isEqual(expected, Arrays.copyOfRange(bytes, 48, 80)) ? "right" : "WRONG");
    for (int round = 0, times = 10; round < 14; round++, times = Math.min(4 * times, 100_000)) {
      long start = System.nanoTime();
      for (int i = 0; i < times; i++) {
        lanes.derive(vectors);
      }
      System.out.print((System.nanoTime() - start) / times / N + " ");
    }
    System.out.println("ns a KASME");
  }
}
