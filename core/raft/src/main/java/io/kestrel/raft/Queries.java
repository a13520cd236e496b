package io.kestrel.raft;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads that wait for one round trip. The owner and one follower that agree on the term, after a
 * read began, are a majority that no later owner can have passed by. There are no leases.
 */
final class Queries {
  private static final int BORN_NANOS = 0;
  private static final int PROBE_ID = 1;
  private static final int READ_INDEX = 2;
  private static final int WORDS = 3;

  private final Environment env;
  private final Pace pace;

  // A ring of the reads, oldest first: those that are confirmed, those that are probed, the rest.
  private @Nullable Query[] reads = new Query[4];
  private long[] words = new long[reads.length * WORDS];
  private long first;
  private long firstUnconfirmed;
  private long firstUnprobed;
  private long end;

  /** Starts at random, so that an answer from before a restart confirms nothing. */
  private long probeId;

  private long probeNanos;

  Queries(Environment env, Pace pace) {
    this.env = env;
    this.pace = pace;
    probeId = env.random().nextLong(1, Long.MAX_VALUE / 2);
  }

  boolean isEmpty() {
    return first == end;
  }

  void add(Query query, long bornNanos) {
    if (end - first >= pace.windowEntries()) {
      query.onDone(false);
      return;
    }
    if (end - first == reads.length) {
      resize(2 * reads.length);
    }
    reads[slotOf(end)] = query;
    words[at(end++) + BORN_NANOS] = bornNanos;
  }

  /** Whether there are new reads, or the last probe seems lost. */
  boolean needsProbe() {
    return firstUnprobed < end
        || (firstUnconfirmed < end && env.nowNanos() - probeNanos > 3 * pace.roundTripNanos());
  }

  /** A probe for all reads so far. They must apply at least up to {@code readIndex}. */
  Message.Probe probe(long readIndex) {
    probeId++;
    probeNanos = env.nowNanos();
    for (; firstUnprobed < end; firstUnprobed++) {
      words[at(firstUnprobed) + PROBE_ID] = probeId;
      words[at(firstUnprobed) + READ_INDEX] = readIndex;
    }
    return new Message.Probe(probeId);
  }

  void onConfirmed(Message.Confirmed answer) {
    while (answer.id() <= probeId
        && firstUnconfirmed < firstUnprobed
        && words[at(firstUnconfirmed) + PROBE_ID] <= answer.id()) {
      int place = at(firstUnconfirmed++) + READ_INDEX;
      words[place] = Math.max(words[place], answer.readIndex());
    }
  }

  boolean hasConfirmed() {
    return first < firstUnconfirmed;
  }

  void expectConfirmed(long settledIndex) {
    for (long read = first; isReady(read, settledIndex); read++) {
      Objects.requireNonNull(reads[slotOf(read)]).expect();
    }
  }

  void onApplied(long appliedIndex) {
    while (isReady(first, appliedIndex)) {
      take().onDone(true);
    }
  }

  /** The owner has changed: every read starts again. */
  void restart() {
    firstUnconfirmed = first;
    firstUnprobed = first;
  }

  void expire() {
    // The reads are nearly in order of age, and any that is overlooked soon comes first.
    while (!isEmpty() && env.nowNanos() - words[at(first) + BORN_NANOS] > pace.expiryNanos()) {
      take().onDone(false);
    }
    // A ring that a burst has left large would never be in the cache.
    if (reads.length > 16 + 8 * (end - first)) {
      resize(reads.length / 2);
    }
  }

  void failAll() {
    restart();
    for (long last = end - 1; first <= last; ) {
      take().onDone(false);
    }
  }

  private boolean isReady(long read, long index) {
    return read < firstUnconfirmed && words[at(read) + READ_INDEX] <= index;
  }

  private Query take() {
    Query oldest = Objects.requireNonNull(reads[slotOf(first)]);
    reads[slotOf(first++)] = null;
    firstUnconfirmed = Math.max(firstUnconfirmed, first);
    firstUnprobed = Math.max(firstUnprobed, first);
    return oldest;
  }

  private void resize(int slots) {
    @Nullable Query[] movedReads = new Query[slots];
    long[] movedWords = new long[slots * WORDS];
    for (long read = first; read < end; read++) {
      int slot = (int) read & slots - 1;
      movedReads[slot] = reads[slotOf(read)];
      System.arraycopy(words, at(read), movedWords, slot * WORDS, WORDS);
    }
    reads = movedReads;
    words = movedWords;
  }

  private int slotOf(long read) {
    return (int) read & reads.length - 1;
  }

  private int at(long read) {
    return slotOf(read) * WORDS;
  }
}
