package io.kestrel.check;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.ref.Reference.reachabilityFence;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Cleaner;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * A large array of longs that start as 0, off the heap and on huge pages. With small ones, a visit
 * to a random subscriber misses the page tables as well as the caches.
 */
@SuppressWarnings("restricted")
final class Words {
  private static final long LINE_BYTES = 64;
  private static final long PAGE_BYTES = 4 << 10;
  private static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;

  private static final MethodHandle CALLOC =
      function("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle MADVISE =
      function("madvise", FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle FREE = function("free", FunctionDescriptor.ofVoid(ADDRESS));

  private static final Cleaner CLEANER = Cleaner.create();

  // A segment's own checks cost more than the access.
  private final long address;
  private final long count;

  /** Returns at once, unlike an arena, which clears its memory. A page comes when it is used. */
  Words(long count) {
    this(count, MADV_HUGEPAGE);
  }

  private Words(long count, int advice) {
    long bytes = count * Long.BYTES;
    var block = (MemorySegment) call(CALLOC, bytes + LINE_BYTES, 1L);
    if (block.address() == 0) {
      throw new OutOfMemoryError("the system has no memory left for the checker");
    }
    if (bytes > HUGE_PAGE_BYTES) {
      call(MADVISE, block.address() & -PAGE_BYTES, bytes, advice);
    }
    CLEANER.register(this, () -> call(FREE, block));
    address = block.address() + (-block.address() & LINE_BYTES - 1);
    this.count = count;
  }

  /**
   * For use at once, under load. The first visits would each have a huge page cleared, and so wait
   * for all of the memory.
   */
  static Words onSmallPages(long count) {
    return new Words(count, MADV_NOHUGEPAGE);
  }

  /** With all its pages. */
  static Words resident(long count) {
    var words = new Words(count);
    words.makeResident();
    return words;
  }

  long get(long index) {
    try {
      return UnsafeApi.getLong(addressOf(index));
    } finally {
      reachabilityFence(this);
    }
  }

  void set(long index, long value) {
    try {
      UnsafeApi.putLong(addressOf(index), value);
    } finally {
      reachabilityFence(this);
    }
  }

  /** The first use of a page takes longer than a request. Any thread may call this, at any time. */
  void makeResident() {
    try {
      for (long index = 0; index < count; index += PAGE_BYTES / Long.BYTES) {
        UnsafeApi.getAndAddLong(null, addressOf(index), 0);
      }
    } finally {
      reachabilityFence(this);
    }
  }

  private long addressOf(long index) {
    return address + Long.BYTES * Objects.checkIndex(index, count);
  }

  private static Object call(MethodHandle function, Object... arguments) {
    try {
      return function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call the C library", e);
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }
}
