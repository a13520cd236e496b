package io.kestrel.aka;

import static io.kestrel.aka.Libcrypto.failure;
import static io.kestrel.aka.Libcrypto.require;
import static io.kestrel.aka.Libcrypto.slowFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.math.BigInteger;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Diffie-Hellman with one private key, in the host's OpenSSL. Threads may share an instance. */
sealed interface KeyAgreement {
  int SECRET_BYTES = 32;

  byte[] publicKey();

  /** Null if the other's key is no point of the curve, or gives no secret. */
  byte @Nullable [] secretWith(byte[] publicKey);

  /** RFC 7748. */
  final class X25519 implements KeyAgreement {
    private static final int NID = 1034;
    private static final MethodHandle NEW_PRIVATE =
        slowFunction(
            "EVP_PKEY_new_raw_private_key", ADDRESS, JAVA_INT, JAVA_LONG, ADDRESS, JAVA_LONG);
    private static final MethodHandle NEW_PUBLIC =
        slowFunction(
            "EVP_PKEY_new_raw_public_key", ADDRESS, JAVA_INT, JAVA_LONG, ADDRESS, JAVA_LONG);
    private static final MethodHandle NEW_CONTEXT =
        slowFunction("EVP_PKEY_CTX_new", ADDRESS, ADDRESS, JAVA_LONG);
    private static final MethodHandle INIT =
        slowFunction("EVP_PKEY_derive_init", JAVA_INT, ADDRESS);
    private static final MethodHandle SET_PEER =
        slowFunction("EVP_PKEY_derive_set_peer", JAVA_INT, ADDRESS, ADDRESS);
    private static final MethodHandle DERIVE =
        slowFunction("EVP_PKEY_derive", JAVA_INT, ADDRESS, ADDRESS, ADDRESS);
    private static final MethodHandle FREE_KEY = Libcrypto.destructor("EVP_PKEY_free");
    private static final MethodHandle FREE_CONTEXT = Libcrypto.destructor("EVP_PKEY_CTX_free");

    private final MemorySegment key;

    X25519(byte[] privateKey) {
      try (Arena call = Arena.ofConfined()) {
        MemorySegment bytes = call.allocateFrom(JAVA_BYTE, privateKey);
        var made = (MemorySegment) NEW_PRIVATE.invokeExact(NID, 0L, bytes, bytes.byteSize());
        key = Libcrypto.owned(made, Arena.ofAuto(), FREE_KEY);
      } catch (Throwable e) {
        throw failure(e);
      }
    }

    @Override
    public byte[] publicKey() {
      byte[] basePoint = new byte[SECRET_BYTES];
      basePoint[0] = 9;
      return requireNonNull(secretWith(basePoint));
    }

    @Override
    public byte @Nullable [] secretWith(byte[] publicKey) {
      try (Arena call = Arena.ofConfined()) {
        MemorySegment bytes = call.allocateFrom(JAVA_BYTE, publicKey);
        MemorySegment peer =
            Libcrypto.owned(
                (MemorySegment) NEW_PUBLIC.invokeExact(NID, 0L, bytes, bytes.byteSize()),
                call,
                FREE_KEY);
        MemorySegment context =
            Libcrypto.owned((MemorySegment) NEW_CONTEXT.invokeExact(key, 0L), call, FREE_CONTEXT);
        require((int) INIT.invokeExact(context) == 1);
        MemorySegment secret = call.allocate(SECRET_BYTES);
        boolean agreed =
            (int) SET_PEER.invokeExact(context, peer) == 1
                && (int)
                        DERIVE.invokeExact(
                            context, secret, call.allocateFrom(JAVA_LONG, SECRET_BYTES))
                    == 1;
        return agreed ? secret.toArray(JAVA_BYTE) : null;
      } catch (Throwable e) {
        throw failure(e);
      }
    }
  }

  /** SEC 1, with compressed points. */
  final class P256 implements KeyAgreement {
    private static final int NID = 415;
    private static final int COMPRESSED = 2;
    private static final long POINT_BYTES = 33;
    private static final BigInteger ORDER =
        new BigInteger("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551", 16);
    private static final MethodHandle NEW_GROUP =
        slowFunction("EC_GROUP_new_by_curve_name", ADDRESS, JAVA_INT);
    private static final MethodHandle NEW_NUMBER =
        slowFunction("BN_bin2bn", ADDRESS, ADDRESS, JAVA_INT, JAVA_LONG);
    private static final MethodHandle NEW_POINT = slowFunction("EC_POINT_new", ADDRESS, ADDRESS);
    private static final MethodHandle READ =
        slowFunction(
            "EC_POINT_oct2point", JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_LONG);
    private static final MethodHandle WRITE =
        slowFunction(
            "EC_POINT_point2oct",
            JAVA_LONG,
            ADDRESS,
            ADDRESS,
            JAVA_INT,
            ADDRESS,
            JAVA_LONG,
            JAVA_LONG);

    /** It takes constant time with one scalar. */
    private static final MethodHandle MULTIPLY =
        slowFunction(
            "EC_POINT_mul", JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG);

    private static final MethodHandle FREE_GROUP = Libcrypto.destructor("EC_GROUP_free");
    private static final MethodHandle FREE_NUMBER = Libcrypto.destructor("BN_clear_free");
    private static final MethodHandle FREE_POINT = Libcrypto.destructor("EC_POINT_clear_free");

    private final MemorySegment group;
    private final MemorySegment key;

    P256(byte[] privateKey) {
      var number = new BigInteger(1, privateKey);
      if (number.signum() == 0 || number.compareTo(ORDER) >= 0) {
        throw new IllegalArgumentException("this is no private key of P-256");
      }
      try (Arena call = Arena.ofConfined()) {
        group =
            Libcrypto.owned((MemorySegment) NEW_GROUP.invokeExact(NID), Arena.ofAuto(), FREE_GROUP);
        var made =
            (MemorySegment)
                NEW_NUMBER.invokeExact(
                    call.allocateFrom(JAVA_BYTE, privateKey), privateKey.length, 0L);
        key = Libcrypto.owned(made, Arena.ofAuto(), FREE_NUMBER);
      } catch (Throwable e) {
        throw failure(e);
      }
    }

    @Override
    public byte[] publicKey() {
      try (Arena call = Arena.ofConfined()) {
        return product(key, MemorySegment.NULL, MemorySegment.NULL, call);
      } catch (Throwable e) {
        throw failure(e);
      }
    }

    @Override
    public byte @Nullable [] secretWith(byte[] publicKey) {
      try (Arena call = Arena.ofConfined()) {
        MemorySegment peer = newPoint(call);
        MemorySegment bytes = call.allocateFrom(JAVA_BYTE, publicKey);
        if ((int) READ.invokeExact(group, peer, bytes, bytes.byteSize(), 0L) != 1) {
          return null;
        }
        return Arrays.copyOfRange(
            product(MemorySegment.NULL, peer, key, call), 1, 1 + SECRET_BYTES);
      } catch (Throwable e) {
        throw failure(e);
      }
    }

    private byte[] product(
        MemorySegment ofGenerator, MemorySegment point, MemorySegment ofPoint, Arena call)
        throws Throwable {
      MemorySegment product = newPoint(call);
      require((int) MULTIPLY.invokeExact(group, product, ofGenerator, point, ofPoint, 0L) == 1);
      MemorySegment out = call.allocate(POINT_BYTES);
      require(
          (long) WRITE.invokeExact(group, product, COMPRESSED, out, POINT_BYTES, 0L)
              == POINT_BYTES);
      return out.toArray(JAVA_BYTE);
    }

    private MemorySegment newPoint(Arena call) throws Throwable {
      return Libcrypto.owned((MemorySegment) NEW_POINT.invokeExact(group), call, FREE_POINT);
    }
  }
}
