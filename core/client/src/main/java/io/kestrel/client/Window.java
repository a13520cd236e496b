package io.kestrel.client;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * How many calls one thread may have queued at the shards: about 10 ms of their work.
 *
 * <p>A shard takes a link's calls in order, so an answer shows that all earlier ones have left its
 * queue, whatever they then wait for. While calls are queued, a probe follows them. A shard answers
 * it at once, so its round trip is the length of the queue.
 *
 * <p>A shard that lags far behind another would fill this window, and starve the others. It gets a
 * {@link ShardWindow} instead.
 */
public final class Window {
  /** No attempt of a call has this id. */
  static final long PROBE_ID = 0;

  /** It needs no disk and no owner, at any release. */
  public static final Request PROBE = new Request.FindNumber(Digits.pack("0"), false);

  private static final int LEAST = 32;
  private static final long QUEUE_NANOS = 10_000_000;

  /**
   * A probe may also wait for two turns of our own, but for no more than this. A thread whose turns
   * are longer starts fewer calls, and so stays far from the silence that counts as a failure.
   */
  private static final long OWN_NANOS = 40_000_000;

  /**
   * One shard may be that much later than the quickest, since its thread's turns may be as long.
   * Fewer calls of ours would not shorten those, and would leave the other shards idle.
   */
  static final long LONGEST_NANOS = QUEUE_NANOS + OWN_NANOS;

  /** Threads that share a shard each add this to their window, and so come to equal shares. */
  private static final int STEP = 8;

  /** Most calls to another site are on their way and in no queue, so they count for less. */
  private static final int FAR_CALLS_EACH = 4;

  private final int site;
  private final List<ShardLink> shards;
  private final List<ShardWindow> laggards = new ArrayList<>();
  private int most = LEAST;
  private int size = most;
  private boolean probing;
  private long probedNanos;
  private long turnEndNanos;

  /** The round trip of the first probe to be answered, or 0. */
  private long quickestNanos;

  Window(int site, List<ShardLink> shards) {
    this.site = site;
    this.shards = shards;
  }

  /** Starts afresh, with the largest size that it may have. */
  public void limit(int most) {
    this.most = most;
    size = most;
  }

  public int size() {
    return size;
  }

  /**
   * Call it once in each turn. Returns how many calls may start before the next, or less than 0.
   */
  public int endTurn(long nowNanos) {
    long waitedNanos = Math.max(1, nowNanos - probedNanos);
    if (probing && quickestNanos == 0 && hasNearShard(false)) {
      quickestNanos = waitedNanos;
    }
    // Our own last turn does not count, since a pause of the process holds up its shards too.
    if (probing
        && quickestNanos != 0
        && turnEndNanos - probedNanos > quickestNanos + LONGEST_NANOS) {
      setLaggardsApart();
    }
    if (probing && !hasNearShard(true)) {
      probing = false;
      long ownNanos = Math.clamp(2 * (nowNanos - turnEndNanos), 0, OWN_NANOS);
      long queueNanos = quickestNanos == 0 ? waitedNanos : quickestNanos;
      size = resized(size, (double) (QUEUE_NANOS + ownNanos) / queueNanos, most);
    }
    for (int i = 0; i < laggards.size(); i++) {
      laggards.get(i).endTurn(nowNanos, most);
    }
    turnEndNanos = nowNanos;
    return size - queued();
  }

  /** How many more calls fit just now, or less than 0. */
  public int room() {
    return size - queued();
  }

  /**
   * The windows of the shards that lag. The list changes in {@link #endTurn} and {@link #rejoin}.
   */
  public List<ShardWindow> laggards() {
    return laggards;
  }

  /** Call it while nothing waits for that window. It ends if its shard is prompt again. */
  public void rejoin(ShardWindow laggard, long nowNanos) {
    if (laggard.hasCaughtUp(nowNanos)) {
      laggard.shard.window = null;
      laggards.remove(laggard);
    }
  }

  /** Call it once a turn's calls have started. */
  public void probe(long nowNanos) {
    for (int i = 0; i < laggards.size(); i++) {
      laggards.get(i).probe(nowNanos);
    }
    if (probing || queued() < Math.min(size, LEAST)) {
      return;
    }
    probing = true;
    probedNanos = nowNanos;
    quickestNanos = 0;
    for (int i = 0; i < shards.size(); i++) {
      ShardLink shard = shards.get(i);
      if (shard.window == null && shard.queued() > 0 && !shard.isProbed()) {
        shard.sendProbe(nowNanos);
      }
    }
  }

  static int resized(int size, double factor, int most) {
    int next = (int) (size * Math.clamp(factor, 0.5, 1.25)) + STEP;
    return Math.min(most, Math.max(LEAST, next));
  }

  private void setLaggardsApart() {
    for (ShardLink shard : shards) {
      if (isTimed(shard) && shard.isProbed()) {
        shard.window = new ShardWindow(shard, freeNumber(), size, probedNanos);
        laggards.add(shard.window);
      }
    }
  }

  private int freeNumber() {
    var taken = new BitSet();
    laggards.forEach(laggard -> taken.set(laggard.number()));
    return taken.nextClearBit(0);
  }

  private int queued() {
    int near = 0;
    int far = 0;
    for (int i = 0; i < shards.size(); i++) {
      ShardLink shard = shards.get(i);
      near += isNear(shard) && shard.window == null ? shard.queued() : 0;
      far += isNear(shard) ? 0 : shard.queued();
    }
    return near + far / FAR_CALLS_EACH;
  }

  private boolean hasNearShard(boolean probed) {
    for (int i = 0; i < shards.size(); i++) {
      ShardLink shard = shards.get(i);
      if (shard.isProbed() == probed && isTimed(shard)) {
        return true;
      }
    }
    return false;
  }

  /** The way to another site may be slow for any reason, so only our own site is timed. */
  private boolean isTimed(ShardLink shard) {
    return isNear(shard) && shard.isUsable() && shard.window == null;
  }

  private boolean isNear(ShardLink shard) {
    return shard.link.peer().site() == site;
  }
}
