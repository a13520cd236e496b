package io.kestrel.raft;

import io.kestrel.codec.Encoder;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Ticket}s of all of a thread's replicas, side by side in pages that are used again.
 * They end in about the order in which they began, so they are read as a stream. A ticket's number
 * is its page and its offset.
 */
final class Tickets {
  static final int NONE = -1;

  private static final int PAGE_SHIFT = 13;
  private static final int PAGE_BYTES = 1 << PAGE_SHIFT;

  /** A page's last ticket begins before its end, and makes it grow only if this is too little. */
  private static final int SPILL_BYTES = 1 << 10;

  /** Tickets are at least 64 bytes apart, which gives each a place for its listener. */
  private static final int LEAST_SHIFT = 6;

  private static final int MOST_EXPECTED = 64;
  private static final int MOST_SPARES = 128;
  private static final byte[] DROPPED = {};

  /** For listeners. The code that calls them is never entered from one. */
  final Ticket shown = new Ticket();

  /** For steps that call no listener. */
  final Ticket held = new Ticket();

  private byte[][] pages = {};
  private int[] ticketCounts = {};
  private @Nullable Object[] listeners = {};
  private int[] spares = {};
  private int spareCount;

  /** The spare pages that still have their arrays. */
  private int keptCount;

  private int openPage;
  private Encoder open;
  private int draftAt;
  private int noteAt;

  // The next ticket of each queue that is to be fetched, and how many from there on.
  private final int[] expected = new int[MOST_EXPECTED];
  private final int[] expectedCounts = new int[MOST_EXPECTED];
  private int expectedQueues;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  Tickets() {
    open = takePage();
  }

  /** Begins a ticket, and returns the place for what follows its head. */
  Encoder draft() {
    if (open.size() >= PAGE_BYTES) {
      int full = openPage;
      open = takePage();
      leave(full);
    }
    draftAt = open.claim(Ticket.HEAD_BYTES);
    noteAt = NONE;
    return open;
  }

  void beginNote() {
    noteAt = open.size();
  }

  /** Ends the draft, and returns it as {@link #held}. */
  @SuppressWarnings("ReferenceEquality")
  Ticket issue(Object listener, long bornNanos, long nowNanos) {
    int end = open.size();
    open.claim(Math.max(0, draftAt + (1 << LEAST_SHIFT) - end));
    if (pages[openPage] != open.array()) {
      // An abandoned draft may have made it grow, and the earlier tickets have changed since.
      System.arraycopy(pages[openPage], 0, open.array(), 0, draftAt);
      pages[openPage] = open.array();
    }
    int number = openPage << PAGE_SHIFT | draftAt;
    ticketCounts[openPage]++;
    listeners[number >>> LEAST_SHIFT] = listener;
    view(number, held).fillIn(noteAt == NONE ? end : noteAt, end, bornNanos, nowNanos);
    return held;
  }

  Ticket view(int number, Ticket reused) {
    return reused.moveTo(number, pages[number >>> PAGE_SHIFT], offsetOf(number));
  }

  /** This ticket and so many that follow it in its queue are about to end. */
  void expect(int number, int count) {
    if (number != NONE && count > 0 && expectedQueues < MOST_EXPECTED) {
      expected[expectedQueues] = number;
      expectedCounts[expectedQueues++] = count;
    }
  }

  /**
   * Brings those into the processor's cache. They were last used a round trip ago, and misses
   * overlap only in a short loop, so it takes one of each queue at a time.
   */
  void fetch() {
    long sum = 0;
    while (expectedQueues > 0) {
      for (int i = 0; i < expectedQueues; i++) {
        sum += Ticket.touch(pages[expected[i] >>> PAGE_SHIFT], offsetOf(expected[i]));
        sum += listener(expected[i]).getClass() == Object.class ? 1 : 0;
      }
      int left = 0;
      for (int i = 0; i < expectedQueues; i++) {
        expected[left] = next(expected[i]);
        expectedCounts[left] = expectedCounts[i] - 1;
        left += expected[left] != NONE && expectedCounts[left] > 0 ? 1 : 0;
      }
      expectedQueues = left;
    }
    fetched = sum;
  }

  Object listener(int number) {
    return Objects.requireNonNull(listeners[number >>> LEAST_SHIFT]);
  }

  /** The one that follows it in its {@link TicketQueue}. */
  int next(int number) {
    return Ticket.next(pages[number >>> PAGE_SHIFT], offsetOf(number));
  }

  void setNext(int number, int next) {
    Ticket.setNext(pages[number >>> PAGE_SHIFT], offsetOf(number), next);
  }

  void release(int number) {
    listeners[number >>> LEAST_SHIFT] = null;
    leave(number >>> PAGE_SHIFT);
  }

  /** How many pages have tickets, the open one included. */
  int pagesInUse() {
    return pages.length - spareCount;
  }

  private void leave(int page) {
    if (--ticketCounts[page] == 0) {
      if (keptCount == MOST_SPARES || pages[page].length > PAGE_BYTES + SPILL_BYTES) {
        pages[page] = DROPPED;
      } else {
        keptCount++;
      }
      spares[spareCount++] = page;
    }
  }

  private Encoder takePage() {
    if (spareCount == 0) {
      addPages();
    }
    openPage = spares[--spareCount];
    ticketCounts[openPage] = 1; // Being open counts as a ticket.
    if (pages[openPage].length == 0) {
      pages[openPage] = new byte[PAGE_BYTES + SPILL_BYTES];
    } else {
      keptCount--;
    }
    return new Encoder(pages[openPage]);
  }

  private void addPages() {
    int known = pages.length;
    int count = known + 1 + known / 4;
    pages = Arrays.copyOf(pages, count);
    ticketCounts = Arrays.copyOf(ticketCounts, count);
    listeners = Arrays.copyOf(listeners, count << PAGE_SHIFT - LEAST_SHIFT);
    spares = new int[count];
    for (int page = count - 1; page >= known; page--) {
      pages[page] = DROPPED;
      spares[spareCount++] = page;
    }
  }

  private static int offsetOf(int number) {
    return number & PAGE_BYTES - 1;
  }
}
