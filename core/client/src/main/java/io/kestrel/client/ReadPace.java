package io.kestrel.client;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Spaces the pages of all bulk readers of one thread, so that they use what attaches leave.
 *
 * <p>Before each page it asks its own site's replica for no rows. That probe waits where an attach
 * would, for the shard's turn and for a processor, and a long wait widens the gap between pages.
 * See journal/bulk-reads.md.
 */
public final class ReadPace {
  /** Pages that leave together also keep a shard busy together, a wide-area round trip later. */
  private static final long LEAST_GAP_NANOS = 2_000_000;

  /** 10,000 rows a second, so that a backup ends in any overload. */
  private static final long MOST_GAP_NANOS = 100_000_000;

  /** A wait up to this harms no attach, and may be a mere trip through the site's network. */
  private static final long HARMLESS_NANOS = 1_000_000;

  /** Each page takes one such part off the gap, which thus settles at so many times the excess. */
  private static final int GAP_PARTS = 32;

  /** An idle thread sleeps so long between two turns, which may be made up for. */
  private static final long CATCH_UP_NANOS = 5_000_000;

  private record Reader(int partition, Runnable next) {}

  private final NodeClient client;
  private final int site;
  private final Queue<Reader> readers = new ArrayDeque<>();
  private int unpacedRows;
  private long gapNanos = LEAST_GAP_NANOS;
  private long dueNanos;
  private long probedNanos;
  private long probes;
  private boolean probing;
  private boolean resting;

  ReadPace(NodeClient client, int site) {
    this.client = client;
    this.site = site;
  }

  /**
   * Runs {@code next} once there is time for so many rows of a partition, a page at most. Readers
   * take turns, but only one that fills a page waits, so a short list seldom does.
   */
  public void await(int partition, int rows, Runnable next) {
    unpacedRows += rows;
    if (unpacedRows < Provision.Scan.MAX_ROWS) {
      next.run();
    } else {
      unpacedRows %= Provision.Scan.MAX_ROWS;
      readers.add(new Reader(partition, next));
    }
  }

  void tick() {
    long nowNanos = client.nowNanos();
    if (probing && nowNanos - probedNanos >= MOST_GAP_NANOS) {
      release(MOST_GAP_NANOS);
    }
    resting &= nowNanos - dueNanos < 0;
    if (!probing && !resting && !readers.isEmpty()) {
      probe(nowNanos);
    }
  }

  private void probe(long nowNanos) {
    dueNanos = nowNanos - Math.clamp(nowNanos - dueNanos, 0, CATCH_UP_NANOS);
    probedNanos = nowNanos;
    probing = true;
    long probe = ++probes;
    client.callSite(
        site,
        new Provision.Scan(readers.element().partition, Integer.MAX_VALUE, 1, false, false),
        answer -> {
          if (probing && probe == probes) {
            // If it is refused, another site does this one's work too, and cannot be timed.
            release(
                answer instanceof Answer.Page ? client.nowNanos() - probedNanos : MOST_GAP_NANOS);
          }
        });
  }

  private void release(long waitNanos) {
    long excessNanos = Math.max(0, waitNanos - HARMLESS_NANOS);
    gapNanos =
        Math.clamp(gapNanos - gapNanos / GAP_PARTS + excessNanos, LEAST_GAP_NANOS, MOST_GAP_NANOS);
    dueNanos += gapNanos;
    probing = false;
    resting = true;
    readers.remove().next.run();
  }
}
