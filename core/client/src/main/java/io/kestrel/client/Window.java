package io.kestrel.client;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ToNode;
import java.util.List;

/**
 * How many calls one thread may have queued at the shards: about 10 ms of their work.
 *
 * <p>A shard takes a link's calls in order, so an answer shows that all earlier ones have left its
 * queue, whatever they then wait for. While calls are queued, a probe follows them. A shard answers
 * it at once, so its round trip is the length of the queue.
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
  private static final long LONGEST_NANOS = QUEUE_NANOS + OWN_NANOS;

  /** Threads that share a shard each add this to their window, and so come to equal shares. */
  private static final int STEP = 8;

  /** Most calls to another site are on their way and in no queue, so they count for less. */
  private static final int FAR_CALLS_EACH = 4;

  private final int site;
  private final List<ShardLink> shards;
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
    if (probing && !hasNearShard(true)) {
      probing = false;
      long ownNanos = Math.clamp(2 * (nowNanos - turnEndNanos), 0, OWN_NANOS);
      double factor =
          Math.min(
              (double) (QUEUE_NANOS + ownNanos)
                  / (quickestNanos == 0 ? waitedNanos : quickestNanos),
              (double) LONGEST_NANOS / waitedNanos);
      int next = (int) (size * Math.clamp(factor, 0.5, 1.25)) + STEP;
      size = Math.min(most, Math.max(LEAST, next));
    }
    turnEndNanos = nowNanos;
    return size - queued();
  }

  /** How many more calls fit just now, or less than 0. */
  public int room() {
    return size - queued();
  }

  /** Call it once a turn's calls have started. */
  public void probe(long nowNanos) {
    if (probing || queued() < Math.min(size, LEAST)) {
      return;
    }
    probing = true;
    probedNanos = nowNanos;
    quickestNanos = 0;
    for (int i = 0; i < shards.size(); i++) {
      ShardLink shard = shards.get(i);
      if (shard.queued() > 0 && !shard.isProbed()) {
        shard.probe = ++shard.sent;
        shard.link.send(new ToNode.Call(PROBE_ID, shard.clock.toPeer(nowNanos), PROBE));
      }
    }
  }

  private int queued() {
    int near = 0;
    int far = 0;
    for (int i = 0; i < shards.size(); i++) {
      ShardLink shard = shards.get(i);
      near += isNear(shard) ? shard.queued() : 0;
      far += isNear(shard) ? 0 : shard.queued();
    }
    return near + far / FAR_CALLS_EACH;
  }

  /** The way to another site may be slow for any reason, so only our own site is timed. */
  private boolean hasNearShard(boolean probed) {
    for (int i = 0; i < shards.size(); i++) {
      ShardLink shard = shards.get(i);
      if (shard.isProbed() == probed && isNear(shard) && shard.isUsable()) {
        return true;
      }
    }
    return false;
  }

  private boolean isNear(ShardLink shard) {
    return shard.link.peer().site() == site;
  }
}
