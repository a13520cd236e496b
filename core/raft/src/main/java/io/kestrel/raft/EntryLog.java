package io.kestrel.raft;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Encoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries that are still in memory. They are packed into pages, so that the millions which wait
 * for an absent site cost the collector nothing. A view of an entry lasts until the log next
 * changes.
 */
final class EntryLog {
  private static final int PAGE_SHIFT = 6;
  private static final int PAGE_ENTRIES = 1 << PAGE_SHIFT;
  private static final int USUAL_PAGE_BYTES = PAGE_ENTRIES * 112;

  private static final class Page {
    final Encoder bytes = new Encoder(USUAL_PAGE_BYTES);
    final int[] starts = new int[PAGE_ENTRIES];
  }

  /** The first holds the entry after the base. */
  private final List<Page> pages = new ArrayList<>();

  private @Nullable Page spare;
  private long baseIndex;
  private long baseTerm;
  private long lastIndex;

  /** The entries after this index have the last one's term, which spares most look-ups a page. */
  private long lastTermAfter;

  private long lastTerm;

  /** The index just before the first entry that is kept. */
  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  Position last() {
    return positionAt(lastIndex);
  }

  Position positionAt(long index) {
    return new Position(termAt(index), index);
  }

  long termAt(long index) {
    if (index == baseIndex) {
      return baseTerm;
    }
    return index > Math.max(baseIndex, lastTermAfter) && index <= lastIndex
        ? lastTerm
        : get(index).term();
  }

  boolean contains(Position position) {
    return position.index() >= baseIndex
        && position.index() <= lastIndex
        && termAt(position.index()) == position.term();
  }

  Entry get(long index) {
    Page page = pageOf(index);
    return new Entry(page.bytes.array(), page.starts[slotOf(index)]);
  }

  /** The entries after one index and up to another, as far as one page has them. */
  Entries run(long afterIndex, long toIndex) {
    long endIndex = Math.min(toIndex, afterIndex + 1 | PAGE_ENTRIES - 1);
    Page page = pageOf(afterIndex + 1);
    boolean endsPage = endIndex == lastIndex || slotOf(endIndex + 1) == 0;
    return new Entries(
        page.bytes.array(),
        page.starts[slotOf(afterIndex + 1)],
        endsPage ? page.bytes.size() : page.starts[slotOf(endIndex + 1)],
        (int) (endIndex - afterIndex));
  }

  /** Puts an entry at an index, dropping those from there on. */
  void put(long index, Entry entry) {
    check(index > baseIndex && index <= lastIndex + 1, "a log has no gap");
    int place = placeOf(index);
    if (place == pages.size()) {
      pages.add(spare == null ? new Page() : spare);
      spare = null;
    }
    Page page = pages.get(place);
    if (index <= lastIndex) {
      pages.subList(place + 1, pages.size()).clear();
      page.bytes.truncate(page.starts[slotOf(index)]);
    }
    page.starts[slotOf(index)] = page.bytes.size();
    entry.encode(page.bytes);
    if (index <= lastIndex || entry.term() != lastTerm) {
      lastTermAfter = index - 1;
      lastTerm = entry.term();
    }
    lastIndex = index;
  }

  void trimTo(long index) {
    if (index > baseIndex) {
      baseTerm = termAt(index);
      int dropped = placeOf(index + 1);
      if (dropped > 0) {
        Page first = pages.getFirst();
        first.bytes.clear();
        spare = first.bytes.array().length <= 2 * USUAL_PAGE_BYTES ? first : spare;
        pages.subList(0, dropped).clear();
      }
      baseIndex = index;
    }
  }

  void reset(Position base) {
    pages.clear();
    baseIndex = base.index();
    baseTerm = base.term();
    lastIndex = baseIndex;
  }

  private Page pageOf(long index) {
    check(index > baseIndex && index <= lastIndex, "an entry is read only while it is kept");
    return pages.get(placeOf(index));
  }

  private int placeOf(long index) {
    return (int) ((index >> PAGE_SHIFT) - (baseIndex + 1 >> PAGE_SHIFT));
  }

  private static int slotOf(long index) {
    return (int) index & PAGE_ENTRIES - 1;
  }
}
