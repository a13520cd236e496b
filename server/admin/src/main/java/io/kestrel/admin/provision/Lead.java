package io.kestrel.admin.provision;

import org.jspecify.annotations.Nullable;

/**
 * How far a load's rows may run ahead of its oldest. A slow cluster lets calls expire in its
 * queues, and would do so again each time that they all came back. So the lead begins short, grows
 * with each row that ends, and is halved by a slow or busy answer.
 */
final class Lead {
  private static final int MIN_ROWS = 256;
  private static final int FIRST_ROWS = 2048;
  private static final int ROWS_FOR_MORE = 4;

  /** An import is a chain of loads, and each would spend most of its time on growing. */
  private static final long CHAIN_GAP_NANOS = 1_000_000_000;

  final int mostRows;
  private int rows;
  private long endedRows;
  private long lastRowNanos;

  /** It goes on from a load that has only just ended. */
  Lead(int mostRows, @Nullable Lead last, long nowNanos) {
    this.mostRows = mostRows;
    rows =
        last != null && nowNanos - last.lastRowNanos < CHAIN_GAP_NANOS
            ? last.rows
            : Math.min(FIRST_ROWS, mostRows);
    lastRowNanos = nowNanos;
  }

  boolean allows(long place) {
    return place < endedRows + rows;
  }

  void onOldestEnded(long nowNanos) {
    lastRowNanos = nowNanos;
    if (++endedRows % ROWS_FOR_MORE == 0 && rows < mostRows) {
      rows++;
    }
  }

  void narrow() {
    rows = Math.max(MIN_ROWS, rows / 2);
  }
}
