package io.kestrel.agent.overload;

import io.kestrel.diameter.AnswerRun;
import io.kestrel.diameter.MessageWriter;

/**
 * Holds back the refusals that send phones away. A phone's five tries then last a sixth longer, and
 * so many more phones are served before they rest for 12 minutes (journal/comeback.md).
 */
public final class LateRefusals {
  /** Takes the refusals that are due. */
  public interface Sink {
    /** The answer and its run are valid during this call alone. */
    void send(long connection, MessageWriter answer, AnswerRun run);
  }

  /** A short overload holds nothing back. */
  private static final long PROMPT_NANOS = 1_000_000_000;

  /**
   * The delay reaches its longest within a phone's 10 s. A sudden one would leave a gap in the next
   * wave, and us idle.
   */
  private static final int NANOS_FOR_EACH_OF_DELAY = 5;

  /** It begins anew after so long with no refusal. Nothing is held by then. */
  private static final long CALM_NANOS = 3_000_000_000L;

  /** An MME may wait as little as 2 s, and would then send the AIR again. */
  private static final long LONGEST_NANOS = 1_900_000_000;

  /** This much of that is left for the time that the AIR lay in our socket. */
  private static final long UNREAD_NANOS = 100_000_000;

  /** A pause of ours makes many due at once. */
  private static final int MOST_IN_A_TURN = 1 << 15;

  private static final int CONNECTION = 0;
  private static final int DUE = 1;
  private static final int COUNT = 2;
  private static final long[] NO_TAGS = {};

  private final Blocks memory = new Blocks();
  private final MessageQueue queue = new MessageQueue(3);

  /** For each answer in the queue that stands for several. */
  private final MessageQueue runs = new MessageQueue(0);

  private final long[] tags = new long[3];
  private final AnswerRun due = new AnswerRun();
  private final MessageWriter out = new MessageWriter();
  private final Sink sink;
  private long mostBytes;
  private boolean hasRefused;
  private long firstNanos;
  private long lastNanos;

  LateRefusals(Sink sink) {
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
            LONGEST_NANOS - UNREAD_NANOS);
    // They leave in order, so one cannot be held for less than the others.
    return nowNanos - arrival.arrivedNanos + delayNanos > LONGEST_NANOS ? 0 : delayNanos;
  }

  /** Returns false if there is no room for them. */
  public boolean holds(long connection, MessageWriter answer, AnswerRun run, long dueNanos) {
    if (memory.usedBytes() > mostBytes) {
      return false;
    }
    tags[CONNECTION] = connection;
    tags[DUE] = dueNanos;
    tags[COUNT] = run.count();
    queue.add(tags, answer.array(), 0, answer.length(), memory);
    if (run.count() > 1) {
      runs.addWhole(NO_TAGS, run.array(), run.length(), memory);
    }
    return true;
  }

  /** Sends those that are due. */
  void endTurn(long nowNanos) {
    for (int left = MOST_IN_A_TURN;
        left > 0 && queue.size() > 0 && nowNanos - queue.tag(DUE) >= 0;
        left -= due.count()) {
      long connection = queue.tag(CONNECTION);
      out.copy(queue.bytes(), 0, queue.length());
      if (queue.tag(COUNT) == 1) {
        due.ofOne();
      } else {
        due.copy(runs.bytes(), runs.length());
        runs.remove(memory);
      }
      queue.remove(memory);
      sink.send(connection, out, due);
    }
  }
}
