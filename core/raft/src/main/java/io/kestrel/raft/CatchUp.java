package io.kestrel.raft;

import org.jspecify.annotations.Nullable;

/**
 * A follower's way back by the whole state: from its first chunk until the follower has the entries
 * that came since.
 *
 * <p>Meanwhile the owner may keep as many bytes of entries as it has sent of the state. They
 * outgrow that only on a link that is slower than the changes, where no catch-up could end.
 *
 * <p>Those entries are then sent at the link's pace. A whole window of them would make a modest
 * link late, and turn to the way through the third site, whose heartbeats they would hold up.
 */
final class CatchUp {
  /** A follower may wait so long for its own checkpoints. */
  private static final long PATIENCE_NANOS = 60_000_000_000L;

  private static final int LEAST_ENTRIES = 512;

  private final int site;
  private final Environment env;
  private final Pace pace;
  private @Nullable SnapshotSender state;
  private long reachedIndex;
  private long reachedNanos;
  private boolean longLog;
  private int windowEntries;

  /** The entry whose round trip is being timed, or 0. */
  private long timedIndex;

  private long timedNanos;
  private long leastTripNanos;

  CatchUp(int site, Environment env, Pace pace) {
    this.pace = pace;
    this.site = site;
    this.env = env;
  }

  void begin(SnapshotSender sender) {
    end();
    state = sender;
    reachedIndex = 0;
    windowEntries = leastWindow();
    timedIndex = 0;
    leastTripNanos = Long.MAX_VALUE;
  }

  /** How many entries may be on their way. */
  int windowEntries() {
    return state == null ? pace.windowEntries() : windowEntries;
  }

  void onSent(long lastIndex) {
    if (state != null && timedIndex == 0) {
      timedIndex = lastIndex;
      timedNanos = env.nowNanos();
    }
  }

  void onAccepted(long matchIndex) {
    if (timedIndex != 0 && matchIndex >= timedIndex) {
      timedIndex = 0;
      long tripNanos = env.nowNanos() - timedNanos;
      leastTripNanos = Math.min(leastTripNanos, tripNanos);
      boolean queued = tripNanos - leastTripNanos > pace.roundTripNanos();
      int wanted = queued ? windowEntries * 2 / 3 : windowEntries * 5 / 4;
      windowEntries = Math.clamp(wanted, leastWindow(), pace.windowEntries());
    }
  }

  boolean isUnderWay() {
    return state != null;
  }

  long keptBytes() {
    return state == null ? 0 : state.sentBytes();
  }

  /** It ends if the follower has the state, and has long taken no entry. */
  void onReached(long index) {
    if (index > reachedIndex) {
      reachedIndex = index;
      reachedNanos = env.nowNanos();
    } else if (env.nowNanos() - reachedNanos > PATIENCE_NANOS) {
      end();
    }
  }

  /** Whether the log is longer for it than it may be for any other follower. */
  void setLongLog(boolean isLong) {
    if (state != null && isLong != longLog) {
      longLog = isLong;
      env.transfers().setLongLog(site, state, isLong);
    }
  }

  void end() {
    setLongLog(false);
    state = null;
  }

  /** A slow disk looks like a queue, so this alone must outrun a partition's usual changes. */
  private int leastWindow() {
    return Math.min(pace.windowEntries(), Math.max(LEAST_ENTRIES, pace.windowEntries() / 8));
  }
}
