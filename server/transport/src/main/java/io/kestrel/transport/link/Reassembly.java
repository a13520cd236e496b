package io.kestrel.transport.link;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Link;
import io.kestrel.codec.MalformedException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/** Puts numbered pieces back in order, drops copies, and says which are overdue. */
final class Reassembly {
  private static final int MOST_EARLY_BYTES = 4 * Link.MAX_MESSAGE_BYTES;
  private static final int MOST_EARLY_PIECES = 1 << 16;
  private static final int MOST_ASKS = 4;

  private record Gap(long number, long dueNanos, int asks) {}

  private final Consumer<Decoder> stream;
  private final long patienceNanos;
  private final Long2ObjectHashMap<byte[]> early = new Long2ObjectHashMap<>();

  /** Each is in the order in which its gaps fall due. */
  private final ArrayDeque<Gap> unasked = new ArrayDeque<>();

  private final ArrayDeque<Gap> asked = new ArrayDeque<>();
  private int earlyBytes;
  private long next;
  private long highest = -1;

  /** A piece is overdue once a later one has been here this long, and again after twice that. */
  Reassembly(Consumer<Decoder> stream, long patienceNanos) {
    this.stream = stream;
    this.patienceNanos = patienceNanos;
  }

  void add(long number, Decoder piece, long nowNanos) {
    if (number - next > MOST_EARLY_PIECES || earlyBytes > MOST_EARLY_BYTES) {
      throw new MalformedException("one of its connections has fallen far behind the others");
    }
    while (highest < number) {
      if (++highest < number) {
        unasked.add(new Gap(highest, nowNanos + patienceNanos, 0));
      }
    }
    if (number == next) {
      next++;
      stream.accept(piece);
      for (byte[] kept; !early.isEmpty() && (kept = early.remove(next)) != null; ) {
        next++;
        earlyBytes -= kept.length;
        stream.accept(new Decoder(kept));
      }
    } else if (isMissing(number)) {
      earlyBytes += piece.remaining();
      early.put(number, piece.getRaw(piece.remaining()));
    }
  }

  void forEachOverdue(long nowNanos, LongConsumer ask) {
    askDue(asked, nowNanos, ask);
    askDue(unasked, nowNanos, ask);
  }

  private void askDue(ArrayDeque<Gap> gaps, long nowNanos, LongConsumer ask) {
    while (!gaps.isEmpty() && nowNanos - gaps.getFirst().dueNanos >= 0) {
      Gap gap = gaps.remove();
      if (gap.asks < MOST_ASKS && isMissing(gap.number)) {
        ask.accept(gap.number);
        asked.add(new Gap(gap.number, nowNanos + 2 * patienceNanos, gap.asks + 1));
      }
    }
  }

  private boolean isMissing(long number) {
    return number >= next && !early.containsKey(number);
  }
}
