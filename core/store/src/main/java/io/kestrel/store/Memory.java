package io.kestrel.store;

import static java.lang.ref.Reference.reachabilityFence;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.agrona.UnsafeApi;

/**
 * One thread's pages off the Java heap. Freed pages are pooled. The system gets them back by {@link
 * #giveBack}, or once this object is unreachable. {@code MaxDirectMemorySize} does not limit them.
 *
 * <p>Pages are plain addresses, which saves a cache miss on each access. This package checks the
 * bounds, and the fences keep the memory alive during an access. A {@code MemorySegment} would
 * check nothing more, and its layers of calls use up what the compiler will inline into a ULR.
 */
public final class Memory {
  private static final long FIRST_BYTE = UnsafeApi.arrayBaseOffset(byte[].class);
  private static final long FIRST_CHUNK_BYTES = 64 << 10;
  private static final long MAX_CHUNK_BYTES = 32 << 20;
  private static final int CACHE_LINE_BYTES = 64;

  /** Copying 512 bytes takes about as long as fetching one row. */
  private static final int WORK_SHIFT = 9;

  private final Arena lifetime = Arena.ofAuto();
  private final HugePages hugePages = new HugePages();
  private final Map<Integer, ArrayDeque<Long>> freeBySize = new HashMap<>();
  final Guesses guesses = new Guesses();
  long work;
  private long chunkBytes = FIRST_CHUNK_BYTES;
  private long next;
  private long end;

  /** Returns a little of what has been free for a while. Call it many times a second. */
  public void giveBack(long nowNanos) {
    try {
      hugePages.giveBack(nowNanos);
    } finally {
      reachabilityFence(this);
    }
  }

  /** What it holds of the system's memory, in use or not, beyond its first 4 MiB. */
  public long heldBytes() {
    return hugePages.residentBytes();
  }

  /** How many rows have been touched so far. The simulator bounds each turn's share. */
  public long work() {
    return work;
  }

  /** A page of at most 64 KiB, with any contents. */
  long allocate(int bytes) {
    Long freed = free(bytes).pollLast();
    long page = freed == null ? fresh(bytes) : freed;
    hugePages.count(page, bytes, 1);
    return page;
  }

  private long fresh(int bytes) {
    if (next + bytes > end) {
      next = Chunks.allocate(chunkBytes, lifetime);
      end = next + chunkBytes;
      hugePages.add(next, chunkBytes);
      chunkBytes = Math.min(2 * chunkBytes, MAX_CHUNK_BYTES);
    }
    long page = next;
    next += bytes + CACHE_LINE_BYTES - 1 & -CACHE_LINE_BYTES;
    return page;
  }

  void release(long page, int bytes) {
    free(bytes).addLast(page);
    hugePages.count(page, bytes, -1);
  }

  // The holder is this object or one that refers to it, which a caller need not load.

  static byte getByte(Object holder, long address) {
    try {
      return UnsafeApi.getByte(address);
    } finally {
      reachabilityFence(holder);
    }
  }

  static long getLong(Object holder, long address) {
    try {
      return UnsafeApi.getLong(address);
    } finally {
      reachabilityFence(holder);
    }
  }

  static int getInt(Object holder, long address) {
    try {
      return UnsafeApi.getInt(address);
    } finally {
      reachabilityFence(holder);
    }
  }

  static short getShort(Object holder, long address) {
    try {
      return UnsafeApi.getShort(address);
    } finally {
      reachabilityFence(holder);
    }
  }

  void getBytes(long address, byte[] into, int offset, int length) {
    work += length >>> WORK_SHIFT;
    try {
      UnsafeApi.copyMemory(null, address, into, placeOf(into, offset, length), length);
    } finally {
      reachabilityFence(this);
    }
  }

  static void putLong(Object holder, long address, long value) {
    try {
      UnsafeApi.putLong(address, value);
    } finally {
      reachabilityFence(holder);
    }
  }

  static void putInt(Object holder, long address, int value) {
    try {
      UnsafeApi.putInt(address, value);
    } finally {
      reachabilityFence(holder);
    }
  }

  static void putShort(Object holder, long address, short value) {
    try {
      UnsafeApi.putShort(address, value);
    } finally {
      reachabilityFence(holder);
    }
  }

  void putBytes(long address, byte[] from, int offset, int length) {
    work += length >>> WORK_SHIFT;
    try {
      UnsafeApi.copyMemory(from, placeOf(from, offset, length), null, address, length);
    } finally {
      reachabilityFence(this);
    }
  }

  void copy(long from, long to, int length) {
    work += length >>> WORK_SHIFT;
    try {
      UnsafeApi.copyMemory(from, to, length);
    } finally {
      reachabilityFence(this);
    }
  }

  void zero(long address, int length) {
    work += length >>> WORK_SHIFT;
    try {
      UnsafeApi.setMemory(address, length, (byte) 0);
    } finally {
      reachabilityFence(this);
    }
  }

  @SuppressWarnings("restricted")
  int crc(long address, int length) {
    work += length >>> WORK_SHIFT;
    try {
      var crc = new CRC32C();
      crc.update(MemorySegment.ofAddress(address).reinterpret(length).asByteBuffer());
      return (int) crc.getValue();
    } finally {
      reachabilityFence(this);
    }
  }

  private static long placeOf(byte[] array, int offset, int length) {
    return FIRST_BYTE + Objects.checkFromIndexSize(offset, length, array.length);
  }

  private ArrayDeque<Long> free(int bytes) {
    return freeBySize.computeIfAbsent(bytes, _ -> new ArrayDeque<>());
  }
}
