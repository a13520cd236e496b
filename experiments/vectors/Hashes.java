import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Whether the hashes of two KASMEs overlap. Run it with {@code java
 * --enable-native-access=ALL-UNNAMED Hashes.java}.
 */
public final class Hashes {
  static final MethodHandle UPDATE =
      Vectors.call("SHA256_Update", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG));
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  final int[] context = new int[28];
  final byte[] blocks = new byte[128];
  final MemorySegment contextSegment = MemorySegment.ofArray(context);
  final MemorySegment blocksSegment = MemorySegment.ofArray(blocks);

  public static void main(String[] arguments) throws Throwable {
    MessageDigest one = MessageDigest.getInstance("SHA-256");
    MessageDigest two = MessageDigest.getInstance("SHA-256");
    Hashes a = new Hashes();
    Hashes b = new Hashes();
    Hashes c = new Hashes();
    Hashes d = new Hashes();
    byte[] keys = new byte[64];
    for (int pass = 0; pass < 2; pass++) {
      Vectors.time("JDK, two in step", _ -> {
        one.update(a.blocks, 0, 78);
        two.update(c.blocks, 0, 78);
        one.digest(b.blocks, 64, 32);
        two.digest(d.blocks, 64, 32);
        one.update(b.blocks, 0, 96);
        two.update(d.blocks, 0, 96);
        one.digest(keys, 0, 32);
        two.digest(keys, 32, 32);
      });
      Vectors.time("OpenSSL, one after the other", _ -> {
        a.hashTo(b.blocks, 64);
        b.hashTo(keys, 0);
        c.hashTo(d.blocks, 64);
        d.hashTo(keys, 32);
      });
      Vectors.time("OpenSSL, two in step", _ -> {
        a.hashTo(b.blocks, 64);
        c.hashTo(d.blocks, 64);
        b.hashTo(keys, 0);
        d.hashTo(keys, 32);
      });
    }
  }

  void hashTo(byte[] out, int at) throws Throwable {
    Arrays.fill(context, 0, 10, 0);
    int _ = (int) UPDATE.invokeExact(contextSegment, blocksSegment, 128L);
    for (int i = 0; i < 8; i++) {
      INT.set(out, at + 4 * i, context[i]);
    }
  }
}
