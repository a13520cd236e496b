package io.kestrel.client;

/**
 * How many calls one thread may have queued at a shard that lags behind the others of its site. The
 * common {@link Window} leaves that shard out meanwhile.
 */
public final class ShardWindow {
  /** A shard that stalls again and again would otherwise fill the common window each time. */
  private static final long PROMPT_NANOS = 1_000_000_000;

  final ShardLink shard;
  private final int number;
  private int size;
  private boolean probing = true;
  private long probedNanos;
  private long lateNanos;

  /** The shard has yet to answer the probe of that time. */
  ShardWindow(ShardLink shard, int number, int size, long probedNanos) {
    this.shard = shard;
    this.number = number;
    this.size = size;
    this.probedNanos = probedNanos;
    lateNanos = probedNanos;
  }

  /** From 0. No other shard has it while this one lags. */
  public int number() {
    return number;
  }

  public int size() {
    return size;
  }

  /** How many more calls fit just now, or less than 0. */
  public int room() {
    return size - shard.queued();
  }

  void endTurn(long nowNanos, int most) {
    long waitedNanos = Math.max(1, nowNanos - probedNanos);
    if (!shard.isUsable()) {
      size = most; // Its calls go to other sites, and so count in the common window.
    } else if (probing && waitedNanos > Window.LONGEST_NANOS) {
      lateNanos = nowNanos;
    }
    if (probing && !shard.isProbed()) {
      probing = false;
      size = Window.resized(size, (double) Window.LONGEST_NANOS / waitedNanos, most);
    }
  }

  void probe(long nowNanos) {
    if (!probing && shard.queued() > 0) {
      probing = true;
      probedNanos = nowNanos;
      shard.sendProbe(nowNanos);
    }
  }

  boolean hasCaughtUp(long nowNanos) {
    return nowNanos - lateNanos > PROMPT_NANOS;
  }
}
