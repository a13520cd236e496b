import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The cost of each library call behind a vector. Run it with {@code java
 * --enable-native-access=ALL-UNNAMED Vectors.java}.
 */
public final class Vectors {
  interface Step {
    void run(int round) throws Throwable;
  }

  static final SymbolLookup CRYPTO = SymbolLookup.libraryLookup("libcrypto.so.3", Arena.global());
  static final MethodHandle NEW = call("EVP_CIPHER_CTX_new", FunctionDescriptor.of(JAVA_LONG));
  static final MethodHandle ECB = call("EVP_aes_128_ecb", FunctionDescriptor.of(JAVA_LONG));
  static final MethodHandle INIT =
      call(
          "EVP_EncryptInit_ex",
          FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG));
  static final MethodHandle CIPHER =
      call("EVP_Cipher", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, ADDRESS, ADDRESS, JAVA_INT));

  public static void main(String[] arguments) throws Throwable {
    byte[] key = new byte[32];
    byte[] in = new byte[4096];
    byte[] out = new byte[4096];
    Cipher aes = Cipher.getInstance("AES/ECB/NoPadding");
    Mac mac = Mac.getInstance("HmacSHA256");
    MessageDigest sha = MessageDigest.getInstance("SHA-256");
    SecureRandom drbg = SecureRandom.getInstance("DRBG");
    Cipher counter = Cipher.getInstance("AES/CTR/NoPadding");
    counter.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "AES"));
    long context = (long) NEW.invokeExact();
    MemorySegment keys = MemorySegment.ofArray(key);
    MemorySegment from = MemorySegment.ofArray(in);
    MemorySegment to = MemorySegment.ofArray(out);
    int _ = (int) INIT.invokeExact(context, (long) ECB.invokeExact(), 0L, keys, 0L);
    for (int pass = 0; pass < 2; pass++) {
      time("JCE, AES key", round -> {
        key[0] = (byte) round;
        aes.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, 0, 16, "AES"));
      });
      time("JCE, 1 + 4 blocks", _ -> {
        aes.update(in, 0, 16, out, 0);
        aes.update(out, 0, 64, in, 0);
      });
      time("OpenSSL, AES key", round -> {
        key[0] = (byte) round;
        int _ = (int) INIT.invokeExact(context, 0L, 0L, keys, 0L);
      });
      time("OpenSSL, 1 + 4 blocks", _ -> {
        int _ = (int) CIPHER.invokeExact(context, to, from, 16);
        int _ = (int) CIPHER.invokeExact(context, from, to, 64);
      });
      time("JCE, HMAC", _ -> {
        mac.init(new SecretKeySpec(key, "HmacSHA256"));
        mac.update(in, 0, 14);
        mac.doFinal(key, 0);
      });
      time("JCE, the two hashes of an HMAC", _ -> {
        sha.update(in, 0, 78);
        sha.digest(out, 64, 32);
        sha.update(out, 0, 96);
        sha.digest(in, 0, 32);
      });
      time("DRBG, 16 bytes of 4096", round -> {
        if (round % 256 == 0) {
          drbg.nextBytes(out);
        }
      });
      time("AES-CTR, 16 bytes of 4096", round -> {
        if (round % 256 == 0) {
          counter.update(in, 0, in.length, out, 0);
        }
      });
    }
  }

  static void time(String name, Step step) throws Throwable {
    int rounds = 3_000_000;
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytes = threads.getCurrentThreadAllocatedBytes();
    long start = System.nanoTime();
    for (int round = 0; round < rounds; round++) {
      step.run(round);
    }
    System.out.printf(
        "%-32s %4d ns %4d bytes%n",
        name,
        (System.nanoTime() - start) / rounds,
        (threads.getCurrentThreadAllocatedBytes() - bytes) / rounds);
  }

  static MethodHandle call(String name, FunctionDescriptor signature) {
    return Linker.nativeLinker()
        .downcallHandle(CRYPTO.findOrThrow(name), signature, Linker.Option.critical(true));
  }
}
