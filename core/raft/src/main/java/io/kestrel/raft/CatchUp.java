package io.kestrel.raft;

import org.jspecify.annotations.Nullable;

/**
 * A follower's way back by the whole state: from its first chunk until the follower has the entries
 * that came since.
 *
 * <p>Meanwhile the owner may keep as many bytes of entries as it has sent of the state. They
 * outgrow that only on a link that is slower than the changes, where no catch-up could end.
 */
final class CatchUp {
  /** A follower may wait so long for its own checkpoints. */
  private static final long PATIENCE_NANOS = 60_000_000_000L;

  private final int site;
  private final Environment env;
  private @Nullable SnapshotSender state;
  private long reachedIndex;
  private long reachedNanos;
  private boolean longLog;

  CatchUp(int site, Environment env) {
    this.site = site;
    this.env = env;
  }

  void begin(SnapshotSender sender) {
    end();
    state = sender;
    reachedIndex = 0;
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
}
