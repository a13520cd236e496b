package io.kestrel.store;

import io.kestrel.codec.Encoder;
import java.util.Arrays;

/**
 * The latest of some records, off the heap. Each begins with a long, its index, which never falls.
 * A full ring drops its oldest page.
 */
public final class RecordRing {
  private static final int LEAST_PAGE_BYTES = 512;
  private static final int MOST_PAGE_BYTES = 16 << 10;
  private static final long CLOSED = Long.MAX_VALUE;

  private final Memory memory;
  private int pageBytes;

  // Of each page, oldest first.
  private long[] addresses = {};
  private int[] usedBytes = {};
  private long[] lastIndexes = {};
  private int pages;

  /** The ring has every record with a higher index. */
  private long lostIndex = CLOSED;

  /** It begins closed, and without room. */
  public RecordRing(Memory memory) {
    this.memory = memory;
  }

  /** Lets it hold at least so many bytes. It takes the memory as it fills. */
  public void growTo(long bytes) {
    if (pageBytes == 0) {
      pageBytes = Math.clamp(bytes / 4, LEAST_PAGE_BYTES, MOST_PAGE_BYTES);
    }
    int most = Math.toIntExact(Math.ceilDiv(bytes, pageBytes));
    if (most > addresses.length) {
      addresses = Arrays.copyOf(addresses, most);
      usedBytes = Arrays.copyOf(usedBytes, most);
      lastIndexes = Arrays.copyOf(lastIndexes, most);
    }
  }

  public boolean isOpen() {
    return lostIndex != CLOSED;
  }

  /** Drops all records. The caller will add every one after this index. */
  public void beginAfter(long index) {
    while (pages > 0) {
      memory.release(addresses[--pages], pageBytes);
    }
    lostIndex = index;
  }

  /** Gives the memory back. */
  public void close() {
    beginAfter(CLOSED);
  }

  /** A record that fits no page is lost, and all before it. */
  public void add(long index, Encoder record) {
    int bytes = Integer.BYTES + record.size();
    if (bytes > pageBytes) {
      beginAfter(index);
      return;
    }
    if (pages == 0 || usedBytes[pages - 1] + bytes > pageBytes) {
      turnPage();
    }
    int last = pages - 1;
    long at = addresses[last] + usedBytes[last];
    Memory.putInt(this, at, record.size());
    memory.putBytes(at + Integer.BYTES, record.array(), 0, record.size());
    usedBytes[last] += bytes;
    lastIndexes[last] = index;
  }

  public boolean hasAllAfter(long index) {
    return index >= lostIndex;
  }

  /**
   * The index up to which the records after {@code index} take about so many bytes, and a page at
   * least. It is {@link Long#MAX_VALUE} if they all do.
   */
  public long reach(long index, int bytes) {
    int first = 0;
    while (first < pages && lastIndexes[first] <= index) {
      first++;
    }
    int last = first + bytes / pageBytes;
    return last < pages - 1 ? lastIndexes[last] : Long.MAX_VALUE;
  }

  /**
   * The records after {@code index} and up to {@code lastIndex}, each behind its length. Some later
   * ones may follow.
   */
  public byte[] after(long index, long lastIndex) {
    var out = new Encoder(0);
    for (int page = 0; page < pages && (page == 0 || lastIndexes[page - 1] <= lastIndex); page++) {
      if (lastIndexes[page] > index) {
        long at = addresses[page];
        while (Memory.getLong(this, at + Integer.BYTES) <= index) {
          at += Integer.BYTES + Memory.getInt(this, at);
        }
        int bytes = (int) (addresses[page] + usedBytes[page] - at);
        int into = out.claim(bytes);
        memory.getBytes(at, out.array(), into, bytes);
      }
    }
    return out.toBytes();
  }

  private void turnPage() {
    long address;
    if (pages < addresses.length) {
      address = memory.allocate(pageBytes);
    } else {
      address = addresses[0];
      lostIndex = lastIndexes[0];
      pages--;
      System.arraycopy(addresses, 1, addresses, 0, pages);
      System.arraycopy(usedBytes, 1, usedBytes, 0, pages);
      System.arraycopy(lastIndexes, 1, lastIndexes, 0, pages);
    }
    addresses[pages] = address;
    usedBytes[pages++] = 0;
  }
}
