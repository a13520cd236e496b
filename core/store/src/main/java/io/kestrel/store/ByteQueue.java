package io.kestrel.store;

import io.kestrel.codec.Invariant;
import java.util.ArrayDeque;
import java.util.Deque;

/** Bytes that wait off the Java heap, first in and first out. */
public final class ByteQueue {
  private static final int PAGE_BYTES = 64 << 10;

  private final Memory memory;
  private final Deque<Long> pages = new ArrayDeque<>();

  // Both count from the first byte that was ever added.
  private long start;
  private long end;

  public ByteQueue(Memory memory) {
    this.memory = memory;
  }

  public long size() {
    return end - start;
  }

  public void add(byte[] from, int offset, int length) {
    for (int done = 0; done < length; ) {
      int inPage = (int) (end % PAGE_BYTES);
      if (inPage == 0) {
        pages.add(memory.allocate(PAGE_BYTES));
      }
      int count = Math.min(length - done, PAGE_BYTES - inPage);
      memory.putBytes(pages.getLast() + inPage, from, offset + done, count);
      done += count;
      end += count;
    }
  }

  public byte[] take(int length) {
    Invariant.check(length <= size(), "a queue gives only what it was given");
    byte[] taken = new byte[length];
    for (int done = 0; done < length; ) {
      int inPage = (int) (start % PAGE_BYTES);
      int count = Math.min(length - done, PAGE_BYTES - inPage);
      memory.getBytes(pages.element() + inPage, taken, done, count);
      done += count;
      start += count;
      if (start % PAGE_BYTES == 0) {
        memory.release(pages.remove(), PAGE_BYTES);
      }
    }
    return taken;
  }

  /** Empties it, and gives the memory back. */
  public void clear() {
    pages.forEach(page -> memory.release(page, PAGE_BYTES));
    pages.clear();
    start = 0;
    end = 0;
  }
}
