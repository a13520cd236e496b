package io.kestrel.experiments.rocksdb;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/** What follows the IMSI in a 120-byte row: a check word, a counter and random bytes. */
final class Values {
  static final int BYTES = 112;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private Values() {}

  static void fill(long imsi, byte[] value) {
    new SplittableRandom(imsi).nextBytes(value);
    LONGS.set(value, 0, ~imsi);
  }

  static void check(long imsi, byte[] value) {
    if ((long) LONGS.get(value, 0) != ~imsi) {
      throw new IllegalStateException("wrong row for " + imsi);
    }
  }

  static void advance(byte[] value) {
    LONGS.set(value, Long.BYTES, (long) LONGS.get(value, Long.BYTES) + 1);
  }
}
