package io.kestrel.agent.overload;

import io.kestrel.codec.LittleEndian;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * Holds back the refusals that send phones away. A phone's five tries then last a quarter longer,
 * and so many more phones are served before they rest for 12 minutes (journal/comeback.md).
 *
 * <p>A thread holds over a million. Each is kept as the words of 8 bytes in which it differs from
 * the one before, usually two or three.
 *
 * <pre>
 * a refusal:  its connection | when it is due | the answer, whose last word may overlap
 * as kept:    a bit for each word that differs | those words
 * </pre>
 */
public final class LateRefusals {
  /** Takes the refusals that are due. */
  public interface Sink {
    /** The answer is valid during this call alone. */
    void send(long connection, MessageWriter answer);
  }

  /** A short overload holds nothing back. */
  private static final long PROMPT_NANOS = 1_000_000_000;

  /**
   * The delay reaches its longest within a phone's 10 s. A sudden one would leave a gap in the next
   * wave, and us idle.
   */
  private static final int NANOS_FOR_EACH_OF_DELAY = 4;

  /** It begins anew after so long with no refusal. Nothing is held by then. */
  private static final long CALM_NANOS = 3_000_000_000L;

  /** This much of an AIR's longest wait is left for the time that it lay in our socket. */
  private static final long UNREAD_NANOS = 100_000_000;

  /** A pause of ours makes many due at once. */
  private static final int MOST_IN_A_TURN = 1 << 15;

  private static final int CONNECTION = 0;
  private static final int DUE = Long.BYTES;
  private static final int ANSWER = 2 * Long.BYTES;
  private static final int MOST_BYTES = Long.SIZE * Long.BYTES;

  private final Blocks memory = new Blocks();
  private final ArrayDeque<ByteBuffer> blocks = new ArrayDeque<>();
  private final MessageWriter out = new MessageWriter();
  private final long[] newest = new long[Long.SIZE];
  private final byte[] oldest = new byte[MOST_BYTES];
  private final long patienceNanos;
  private final Sink sink;
  private long mostBytes;
  private int newestLength;
  private int head;
  private int size;
  private boolean hasRefused;
  private long firstNanos;
  private long lastNanos;

  LateRefusals(long patienceNanos, Sink sink) {
    this.patienceNanos = patienceNanos;
    this.sink = sink;
  }

  void limit(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** How long to hold a refusal that is made now, or 0. */
  public long delayNanos(Arrival arrival, long nowNanos) {
    if (!hasRefused || nowNanos - lastNanos > CALM_NANOS) {
      hasRefused = true;
      firstNanos = nowNanos;
    }
    lastNanos = nowNanos;
    long delayNanos =
        Math.clamp(
            (nowNanos - firstNanos - PROMPT_NANOS) / NANOS_FOR_EACH_OF_DELAY,
            0,
            patienceNanos - UNREAD_NANOS);
    // They leave in order, so one cannot be held for less than the others.
    return nowNanos - arrival.arrivedNanos + delayNanos > patienceNanos ? 0 : delayNanos;
  }

  /** Returns false if there is no room for it. */
  public boolean holds(long connection, MessageWriter answer, long dueNanos) {
    int length = answer.length();
    if (ANSWER + length > MOST_BYTES || memory.usedBytes() > mostBytes) {
      return false;
    }
    if (blocks.isEmpty() || blocks.getLast().remaining() < Long.BYTES + MOST_BYTES) {
      blocks.add(memory.take(Long.BYTES + MOST_BYTES));
    }
    ByteBuffer block = blocks.getLast();
    int start = block.position();
    boolean all = length != newestLength;
    newestLength = length;
    block.putLong(0);
    long bits = put(block, 0, connection, all) | put(block, 1, dueNanos, all);
    byte[] bytes = answer.array();
    for (int at = 0, word = 2; at < length; at += Long.BYTES, word++) {
      bits |= put(block, word, LittleEndian.getLong(bytes, Math.min(at, length - Long.BYTES)), all);
    }
    block.putLong(start, bits);
    if (size++ == 0) {
      readOldest();
    }
    return true;
  }

  /** Sends those that are due. */
  void endTurn(long nowNanos) {
    for (int left = MOST_IN_A_TURN; left > 0 && size > 0; left--) {
      if (nowNanos - LittleEndian.getLong(oldest, DUE) < 0) {
        return;
      }
      out.copy(oldest, ANSWER, Message.lengthAt(oldest, ANSWER));
      long connection = LittleEndian.getLong(oldest, CONNECTION);
      if (--size > 0) {
        readOldest();
      }
      sink.send(connection, out);
    }
  }

  private long put(ByteBuffer block, int word, long value, boolean always) {
    if (value == newest[word] && !always) {
      return 0;
    }
    newest[word] = value;
    block.putLong(value);
    return 1L << word;
  }

  private void readOldest() {
    if (head == blocks.getFirst().position()) {
      head = 0;
      memory.give(blocks.remove());
    }
    ByteBuffer block = blocks.getFirst();
    for (long bits = block.getLong(head); bits != 0; bits &= bits - 1) {
      head += Long.BYTES;
      int at = Long.BYTES * Long.numberOfTrailingZeros(bits);
      if (at > ANSWER) {
        at = Math.min(at, ANSWER + Message.lengthAt(oldest, ANSWER) - Long.BYTES);
      }
      LittleEndian.putLong(oldest, at, block.getLong(head));
    }
    head += Long.BYTES;
  }
}
