package io.kestrel.raft;

import static io.kestrel.codec.Invariant.check;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.store.Shelf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The entries that are still in memory, packed into pages. All but the newest pages are off the
 * heap, so that the millions which wait for an absent site cost the collector nothing. A view of an
 * entry lasts until the log next changes.
 */
final class EntryLog {
  private static final int PAGE_SHIFT = 6;
  private static final int PAGE_ENTRIES = 1 << PAGE_SHIFT;
  private static final int USUAL_PAGE_BYTES = PAGE_ENTRIES * 112;

  private static final int OPEN_PAGES = 8;

  /** A page that is dropped and made anew lives long enough for the collector to copy it. */
  private static final int MOST_SPARES = OPEN_PAGES;

  private sealed interface Place {}

  private record Page(Encoder bytes, int[] starts) implements Place {
    Page() {
      this(new Encoder(USUAL_PAGE_BYTES), new int[PAGE_ENTRIES]);
    }

    int oversizeBytes() {
      return Math.max(0, bytes.size() - Shelf.MAX_BYTES);
    }
  }

  private record Shelved(Shelf.Block block) implements Place {}

  /** The first holds the entry after the base. */
  private final List<Place> pages = new ArrayList<>();

  private final Shelf shelf = new Shelf();

  /** The one that has the last entry. */
  private @Nullable Page lastPage;

  private final List<Page> spares = new ArrayList<>();
  private @Nullable Shelved lastRead;
  private @Nullable Page lastReadPage;

  private final Eras eras = new Eras();
  private long baseIndex;
  private long baseTerm;
  private long lastIndex;

  /** The entries after this index have the last one's term, which spares most look-ups a page. */
  private long lastTermAfter;

  private long lastTerm;
  private long oversizeBytes;

  /** The index just before the first entry that is kept. */
  long baseIndex() {
    return baseIndex;
  }

  long lastIndex() {
    return lastIndex;
  }

  /** By how much pages are too large to leave the heap, without the entries that are trimmed. */
  long oversizeBytes() {
    if (oversizeBytes == 0 || baseIndex == lastIndex) {
      return 0;
    }
    int trimmedBytes =
        pages.getFirst() instanceof Page first
            ? Math.min(first.oversizeBytes(), first.starts[slotOf(baseIndex + 1)])
            : 0;
    return oversizeBytes - trimmedBytes;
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

  /** Whether it is known not to have had an entry that another replica has committed. */
  boolean lacks(Position committed) {
    return committed.index() >= baseIndex ? !contains(committed) : eras.endedBefore(committed);
  }

  List<Position> eraEndsBefore(long index) {
    return eras.endsBefore(index);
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
    boolean beginsATerm = index <= lastIndex || entry.term() != lastTerm;
    if (beginsATerm) {
      eras.onPut(positionAt(index - 1), entry.term());
    }
    Page page = lastPage;
    if (page == null || index <= lastIndex || slotOf(index) == 0) {
      page = endAt(index);
      lastPage = page;
    }
    page.starts[slotOf(index)] = page.bytes.size();
    oversizeBytes -= page.oversizeBytes();
    entry.encode(page.bytes);
    oversizeBytes += page.oversizeBytes();
    if (beginsATerm) {
      lastTermAfter = index - 1;
      lastTerm = entry.term();
    }
    lastIndex = index;
  }

  void trimTo(long index) {
    if (index > baseIndex) {
      baseTerm = termAt(index);
      drop(0, placeOf(index + 1));
      baseIndex = index;
    }
  }

  void reset(Position base, List<Position> eraEnds) {
    eras.reset(eraEnds);
    lastTerm = base.term();
    lastTermAfter = base.index();
    drop(0, pages.size());
    lastPage = null;
    baseIndex = base.index();
    baseTerm = base.term();
    lastIndex = baseIndex;
  }

  private Page pageOf(long index) {
    check(index > baseIndex && index <= lastIndex, "an entry is read only while it is kept");
    return lastPage != null && index >> PAGE_SHIFT == lastIndex >> PAGE_SHIFT
        ? lastPage
        : open(pages.get(placeOf(index)));
  }

  /** Makes the page of this index the last, with nothing from that index on. */
  private Page endAt(long index) {
    int place = placeOf(index);
    if (place == pages.size()) {
      addPage();
    } else if (index <= lastIndex) {
      Page cut = pageOf(index);
      drop(place, pages.size());
      cut.bytes.truncate(cut.starts[slotOf(index)]);
      oversizeBytes += cut.oversizeBytes();
      spares.remove(cut);
      pages.add(cut);
    }
    return open(pages.getLast());
  }

  private void addPage() {
    int old = pages.size() - OPEN_PAGES;
    // The first page may begin anywhere, so it stays.
    if (old > 0 && pages.get(old) instanceof Page page && page.bytes.size() <= Shelf.MAX_BYTES) {
      pages.set(old, new Shelved(shelf.put(page.bytes.array(), page.bytes.size())));
      keepAsSpare(page);
    }
    Page fresh = spares.isEmpty() ? new Page() : spares.removeLast();
    fresh.bytes.clear();
    pages.add(fresh);
  }

  private void drop(int fromPlace, int toPlace) {
    for (int place = fromPlace; place < toPlace; place++) {
      switch (pages.get(place)) {
        case Page page -> {
          oversizeBytes -= page.oversizeBytes();
          keepAsSpare(page);
        }
        case Shelved(Shelf.Block block) -> shelf.release(block);
      }
    }
    if (toPlace > fromPlace) {
      pages.subList(fromPlace, toPlace).clear();
    }
  }

  /** Pages of the IMS's entries are several times the usual size, and are worth keeping too. */
  private void keepAsSpare(Page page) {
    if (spares.size() < MOST_SPARES && page.bytes.array().length <= Shelf.MAX_BYTES) {
      spares.add(page);
    }
  }

  private Page open(Place place) {
    return switch (place) {
      case Page page -> page;
      case Shelved shelved -> {
        if (lastReadPage == null || !shelved.equals(lastRead)) {
          lastRead = shelved;
          lastReadPage = read(shelved);
        }
        yield lastReadPage;
      }
    };
  }

  private Page read(Shelved shelved) {
    byte[] bytes = shelf.read(shelved.block);
    var page =
        new Page(new Encoder(bytes.length).putRaw(bytes, 0, bytes.length), new int[PAGE_ENTRIES]);
    var in = new Decoder(bytes);
    for (int slot = 0; slot < PAGE_ENTRIES; slot++) {
      page.starts[slot] = in.position();
      Entry.skip(in);
    }
    return page;
  }

  private int placeOf(long index) {
    return (int) ((index >> PAGE_SHIFT) - (baseIndex + 1 >> PAGE_SHIFT));
  }

  private static int slotOf(long index) {
    return (int) index & PAGE_ENTRIES - 1;
  }
}
