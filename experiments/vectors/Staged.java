import static java.lang.foreign.ValueLayout.*;
import static org.agrona.UnsafeApi.*;

import io.kestrel.aka.AuthenticationCentre;
import java.lang.foreign.*;
import java.lang.invoke.*;
import java.util.SplittableRandom;

/**
 * The vectors of 32 AIRs, in stages over one AIR or over all, against the product's. It does their
 * work, but its results are no vectors. Run it with the server's flags and the jars of e6ab0231.
 * See journal/flat-shard.md.
 */
public class Staged {
  static final SymbolLookup L = SymbolLookup.libraryLookup("libcrypto.so.3", Arena.global());
  static MethodHandle f(String n, MemoryLayout r, MemoryLayout... t) {
    return Linker.nativeLinker().downcallHandle(L.findOrThrow(n), FunctionDescriptor.of(r, t), Linker.Option.critical(false));
  }
  static final MethodHandle NEW = f("EVP_CIPHER_CTX_new", JAVA_LONG), ECB = f("EVP_aes_128_ecb", JAVA_LONG),
      INIT = f("EVP_EncryptInit_ex", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
      CIPHER = f("EVP_Cipher", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT),
      UPD = f("SHA256_Update", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG),
      TR = f("SHA256_Transform", JAVA_INT, JAVA_LONG, JAVA_LONG);
  static final long M = Arena.global().allocate(1 << 20, 64).address();
  static final long KEYS = M, TEMP = M + 2048, OUT = M + 8192, HASH = M + 32768;
  static final long[] ctx = new long[32];
  static final int[] first = new int[33];
  static final byte[] out = new byte[200 * 72];
  static final SplittableRandom R = new SplittableRandom(1);
  static final VarHandle BE = MethodHandles.byteArrayViewVarHandle(long[].class, java.nio.ByteOrder.BIG_ENDIAN);
  static long be(long a) { return Long.reverseBytes(getLong(a)); }
  static void be(long a, long v) { putLong(a, Long.reverseBytes(v)); }
  static int s;

  static void stages(int from, int to, boolean transform, boolean hashes) throws Throwable {
    int base = first[from], n = first[to] - base;
    for (int a = from; a < to; a++) {
      long k = KEYS + a * 32;
      for (int v = first[a]; v < first[a + 1]; v++) {
        long r0 = R.nextLong(), r1 = R.nextLong();
        BE.set(out, v * 72, r0); BE.set(out, v * 72 + 8, r1);
        be(TEMP + (v - base) * 16, r0 ^ be(k + 16)); be(TEMP + (v - base) * 16 + 8, r1 ^ be(k + 24));
      }
      s += (int) INIT.invokeExact(ctx[a - from], 0L, 0L, k, 0L);
    }
    for (int a = from; a < to; a++) {
      long t = TEMP + (first[a] - base) * 16;
      s += (int) CIPHER.invokeExact(ctx[a - from], t, t, (first[a + 1] - first[a]) * 16);
    }
    for (int a = from; a < to; a++) {
      long oh = be(KEYS + a * 32 + 16), ol = be(KEYS + a * 32 + 24);
      for (int v = first[a] - base; v < first[a + 1] - base; v++) {
        long th = be(TEMP + v * 16), tl = be(TEMP + v * 16 + 8), h = th ^ oh, l = tl ^ ol, o = OUT + v * 64;
        be(o, th ^ v ^ ol); be(o + 8, tl ^ v ^ oh); be(o + 16, h); be(o + 24, l ^ 1);
        be(o + 32, h << 32 | l >>> 32); be(o + 40, (l << 32 | h >>> 32) ^ 2); be(o + 48, l); be(o + 56, h ^ 4);
      }
    }
    for (int a = from; a < to; a++) {
      long t = OUT + (first[a] - base) * 64;
      s += (int) CIPHER.invokeExact(ctx[a - from], t, t, (first[a + 1] - first[a]) * 64);
    }
    for (int a = from; a < to; a++) {
      long oh = getLong(KEYS + a * 32 + 16), ol = getLong(KEYS + a * 32 + 24);
      for (int v = first[a] - base; v < first[a + 1] - base; v++) {
        long o = OUT + v * 64, h = HASH + v * 512;
        BE.set(out, (v + base) * 72 + 16, be(o + 24) ^ ol); BE.set(out, (v + base) * 72 + 24, be(o + 16) ^ oh); BE.set(out, (v + base) * 72 + 32, be(o) ^ oh);
        for (int i = 0; i < 4; i++) {
          long key = getLong(o + 32 + 8 * i) ^ ((i & 1) == 0 ? oh : ol);
          putLong(h + 8 * i, key ^ 0x3636363636363636L); putLong(h + 128 + 8 * i, key ^ 0x5c5c5c5c5c5c5c5cL);
          putLong(h + 256 + 8 * i, 77 + i); putLong(h + 384 + 8 * i, 77 + i);
        }
        be(h + 64, 5); be(h + 70, be(o + 16));
      }
    }
    if (!hashes) return;
    if (transform) {
      for (int v = 0; v < n; v++) { long h = HASH + v * 512; s += (int) TR.invokeExact(h + 256, h); s += (int) TR.invokeExact(h + 384, h + 128); }
      for (int v = 0; v < n; v++) { long h = HASH + v * 512; s += (int) TR.invokeExact(h + 256, h + 64); }
    } else {
      for (int v = 0; v < n; v++) { long h = HASH + v * 512; s += (int) UPD.invokeExact(h + 256, h, 128L); }
    }
    for (int v = 0; v < n; v++) { long h = HASH + v * 512; for (int i = 0; i < 4; i++) be(h + 192 + 8 * i, Long.rotateLeft(getLong(h + 256 + 8 * i), 32)); }
    for (int v = 0; v < n; v++) { long h = HASH + v * 512; s += transform ? (int) TR.invokeExact(h + 384, h + 192) : (int) UPD.invokeExact(h + 384, h + 128, 128L); }
    for (int v = 0; v < n; v++) { long h = HASH + v * 512; for (int i = 0; i < 4; i++) BE.set(out, (v + base) * 72 + 40 + 8 * i, Long.rotateLeft(getLong(h + 384 + 8 * i), 32)); }
  }

  public static void main(String[] z) throws Throwable {
    for (int i = 0; i < 32; i++) { ctx[i] = (long) NEW.invokeExact(); s += (int) INIT.invokeExact(ctx[i], (long) ECB.invokeExact(), 0L, M, 0L); }
    int[] counts = {1, 1, 1, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 5};
    var centre = new AuthenticationCentre(R);
    byte[] k = new byte[32];
    String[] names = {"product", "one AIR, Update", "one AIR, Transform", "32 AIRs, Update", "32 AIRs, Transform", "32 AIRs, no hashes"};
    long[][] took = new long[6][41];
    for (int round = 0; round < 41; round++) for (int way = 0; way < 6; way++) {
      long t = System.nanoTime();
      for (int i = 0; i < 2000; i++) {
        for (int a = 0; a < 32; a++) first[a + 1] = first[a] + counts[R.nextInt(14)];
        if (way >= 3) stages(0, 32, way == 4, way != 5);
        else for (int a = 0; a < 32; a++)
          if (way > 0) stages(a, a + 1, way == 2, true);
          else { centre.setKeys(k); centre.eutranVectors(i * 32L, first[a + 1] - first[a], 0, 1, out, first[a] * 72); }
      }
      took[way][round] = (System.nanoTime() - t) / 64000;
    }
    for (int way = 0; way < 6; way++) { java.util.Arrays.sort(took[way]); System.out.println(names[way] + ": least " + took[way][0] + ", median " + took[way][20] + " ns an AIR"); }
  }
}
