package io.kestrel.store;

import io.kestrel.codec.Encoder;
import java.util.NoSuchElementException;

/**
 * {@link Rows} as they were at one moment, read a page at a time. A page that changes before it has
 * been read is copied first, so no step takes long.
 */
public final class Image extends View implements AutoCloseable {
  private final Memory memory;
  private final int size;

  /** The address of each page's copy, or 0. On the heap, a collection would copy them again. */
  private final long[] saved;

  private int next;

  Image(Rows rows, Memory memory, int size, int pages) {
    super(rows);
    this.memory = memory;
    this.size = size;
    saved = new long[pages];
  }

  /** How many chunks there are in all. */
  public int chunks() {
    return saved.length;
  }

  public boolean hasNext() {
    return next < saved.length;
  }

  /** Writes the used part of the next page, for {@link Rows#load}. */
  public void next(Encoder out) {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    int length = rows.usedBytes(next, size);
    int at = out.claim(length);
    memory.getBytes(
        saved[next] == 0 ? rows.pageAddress(next) : saved[next], out.array(), at, length);
    release(next++);
  }

  @Override
  public void close() {
    while (hasNext()) {
      release(next++);
    }
    rows.forget(this);
  }

  @Override
  void preserve(int page) {
    if (page >= next && page < saved.length && saved[page] == 0) {
      saved[page] = memory.allocate(rows.pageBytes());
      memory.copy(rows.pageAddress(page), saved[page], rows.usedBytes(page, size));
    }
  }

  private void release(int page) {
    if (saved[page] != 0) {
      memory.release(saved[page], rows.pageBytes());
    }
  }
}
