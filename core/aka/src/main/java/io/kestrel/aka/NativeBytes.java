package io.kestrel.aka;

import static java.lang.ref.Reference.reachabilityFence;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * Zeroed memory that OpenSSL is given by its address. Checks of arrays and segments took more
 * instructions than the hashes, so offsets are the caller's to bound: none comes from a request.
 */
class NativeBytes {
  private static final long FIRST_BYTE = UnsafeApi.arrayBaseOffset(byte[].class);
  private static final boolean SWAPS = ByteOrder.nativeOrder() == ByteOrder.LITTLE_ENDIAN;
  private static final int LINE_BYTES = 64;

  /** It is valid while this is reachable. */
  final long address;

  private final MemorySegment memory;

  NativeBytes(int bytes) {
    memory = Arena.ofAuto().allocate(bytes, LINE_BYTES);
    address = memory.address();
  }

  /** In the network's order, like the next. */
  final long getLong(int offset) {
    long words = getWords(offset);
    return SWAPS ? Long.reverseBytes(words) : words;
  }

  final void putLong(int offset, long value) {
    putWords(offset, SWAPS ? Long.reverseBytes(value) : value);
  }

  /** Two of the processor's ints, the first one highest, like the next. */
  final long getInts(int offset) {
    long words = getWords(offset);
    return SWAPS ? Long.rotateLeft(words, Integer.SIZE) : words;
  }

  final void putInts(int offset, long pair) {
    putWords(offset, SWAPS ? Long.rotateLeft(pair, Integer.SIZE) : pair);
  }

  /** Copies the first bytes. */
  final void copyTo(byte[] out, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, out.length);
    try {
      UnsafeApi.copyMemory(null, address, out, FIRST_BYTE + offset, length);
    } finally {
      reachabilityFence(memory);
    }
  }

  private long getWords(int offset) {
    try {
      return UnsafeApi.getLong(address + offset);
    } finally {
      reachabilityFence(this);
    }
  }

  private void putWords(int offset, long words) {
    try {
      UnsafeApi.putLong(address + offset, words);
    } finally {
      reachabilityFence(this);
    }
  }
}
