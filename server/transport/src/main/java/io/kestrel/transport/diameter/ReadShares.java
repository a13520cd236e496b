package io.kestrel.transport.diameter;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * How much of each peer's socket a thread reads in one turn. It empties them if it can, since ULRs
 * and answers lie behind the AIRs. But reading may not make a turn long enough to look like a
 * death.
 *
 * <p>What has lain in a socket for long can only be refused. So equal shares would leave nothing to
 * serve, and the lightest connections are kept empty at the cost of the heaviest.
 */
final class ReadShares {
  /** After this, the turn's other connections get only a trickle. */
  static final long READING_NANOS = 35_000_000;

  private static final long AIMED_NANOS = 28_000_000;

  /** The connection of a relay carries as much as all the others together. */
  static final int MOST_BYTES = 2 << 20;

  /** More than a turn can read. */
  private static final int PLENTY_BYTES = 64 << 20;

  static final int LEAST_BYTES = 512;

  private static final int TRICKLE_BYTES = 4 << 10;
  private static final int CATCH_UP_BYTES = 32 << 10;

  private static final Comparator<Share> LIGHTEST_FIRST =
      (a, b) ->
          a.turnsBehind == b.turnsBehind
              ? a.usualBytes - b.usualBytes
              : a.turnsBehind - b.turnsBehind;

  /** One connection's. */
  final class Share {
    private boolean givesWay;
    private int allowedBytes = MOST_BYTES;
    private int readBytes;
    private int usualBytes;
    private int turnsBehind;
    private boolean cutShort;

    private Share(boolean givesWay) {
      this.givesWay = givesWay;
    }

    void stopGivingWay() {
      givesWay = false;
    }

    /** How much more it may read in this turn. The first answer in a turn is never 0. */
    int leftBytes() {
      int limit = spentNanos > READING_NANOS ? Math.min(allowedBytes, trickleBytes) : allowedBytes;
      return Math.max(0, (givesWay ? limit : MOST_BYTES) - readBytes);
    }

    /** Counts a read, after which the socket may hold {@code more}. */
    void count(int bytes, boolean more) {
      if (readBytes == 0 && bytes > 0) {
        (givesWay ? read : readInFull).add(this);
      }
      readBytes += bytes;
      cutShort = more && leftBytes() == 0;
    }
  }

  private final List<Share> read = new ArrayList<>();
  private final List<Share> readInFull = new ArrayList<>();
  private long spentNanos;
  private long affordableBytes = PLENTY_BYTES;
  private int trickleBytes = TRICKLE_BYTES;

  /** What a dialled peer sends is mostly answers, which finish work, so it never gives way. */
  Share newShare(boolean accepted) {
    return new Share(accepted);
  }

  /** Counts the time that the messages of one read have taken. */
  void spend(long nanos) {
    spentNanos += nanos;
  }

  void endTurn() {
    while (!readInFull.isEmpty()) {
      readInFull.removeLast().readBytes = 0;
    }
    long bytes = 0;
    int behind = 0;
    for (int i = 0; i < read.size(); i++) {
      bytes += read.get(i).readBytes;
      behind += read.get(i).cutShort ? 1 : 0;
    }
    // A pause of the collector makes one turn's reading look slow, so this only halves.
    long atThisPace = (bytes + LEAST_BYTES) * AIMED_NANOS / (spentNanos + 1);
    affordableBytes = Math.clamp(atThisPace, affordableBytes / 2, PLENTY_BYTES);
    trickleBytes = Math.clamp(affordableBytes / (4 * behind + 1), LEAST_BYTES, TRICKLE_BYTES);
    divide(affordableBytes - (long) behind * trickleBytes, behind > 0 || bytes > affordableBytes);
    spentNanos = 0;
  }

  private void divide(long budget, boolean scarce) {
    for (int i = 0; i < read.size(); i++) {
      Share share = read.get(i);
      share.usualBytes = share.turnsBehind > 0 ? share.usualBytes : share.readBytes;
      share.turnsBehind = share.cutShort ? share.turnsBehind + 1 : 0;
    }
    if (scarce) {
      read.sort(LIGHTEST_FIRST);
    }
    long left = budget;
    for (int i = 0; i < read.size(); i++) {
      Share share = read.get(i);
      int wanted = share.cutShort ? 4 * share.readBytes + CATCH_UP_BYTES : share.usualBytes;
      int granted = Math.clamp(Math.min(left, wanted), trickleBytes, MOST_BYTES);
      share.allowedBytes = !share.cutShort && wanted <= left ? MOST_BYTES : granted;
      left -= share.cutShort ? granted - trickleBytes : Math.min(wanted, granted);
      share.readBytes = 0;
      share.cutShort = false;
    }
    read.clear();
  }
}
