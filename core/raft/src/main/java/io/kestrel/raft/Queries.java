package io.kestrel.raft;

import java.util.ArrayDeque;

/**
 * Reads that wait for one round trip. The owner and one follower that agree on the term, after a
 * read began, are a majority that no later owner can have passed by. There are no leases.
 */
final class Queries {
  private static final class Waiting {
    final Query query;
    final long bornNanos;
    long probeId;
    long readIndex;

    Waiting(Query query, long bornNanos) {
      this.query = query;
      this.bornNanos = bornNanos;
    }
  }

  private final Environment env;
  private final Pace pace;
  private final ArrayDeque<Waiting> unprobed = new ArrayDeque<>();
  private final ArrayDeque<Waiting> probed = new ArrayDeque<>();
  private final ArrayDeque<Waiting> confirmed = new ArrayDeque<>();

  /** Starts at random, so that an answer from before a restart confirms nothing. */
  private long probeId;

  private long probeNanos;

  Queries(Environment env, Pace pace) {
    this.env = env;
    this.pace = pace;
    probeId = env.random().nextLong(1, Long.MAX_VALUE / 2);
  }

  boolean isEmpty() {
    return unprobed.isEmpty() && probed.isEmpty() && confirmed.isEmpty();
  }

  void add(Query query, long bornNanos) {
    if (unprobed.size() + probed.size() + confirmed.size() >= pace.windowEntries()) {
      query.onDone(false);
    } else {
      unprobed.add(new Waiting(query, bornNanos));
    }
  }

  /** Whether there are new reads, or the last probe seems lost. */
  boolean needsProbe() {
    return !unprobed.isEmpty()
        || (!probed.isEmpty() && env.nowNanos() - probeNanos > 3 * pace.roundTripNanos());
  }

  /** A probe for all reads so far. They must apply at least up to {@code readIndex}. */
  Message.Probe probe(long readIndex) {
    probeId++;
    probeNanos = env.nowNanos();
    for (Waiting read = unprobed.poll(); read != null; read = unprobed.poll()) {
      read.probeId = probeId;
      read.readIndex = readIndex;
      probed.add(read);
    }
    return new Message.Probe(probeId);
  }

  void onConfirmed(Message.Confirmed answer) {
    while (answer.id() <= probeId
        && !probed.isEmpty()
        && probed.getFirst().probeId <= answer.id()) {
      Waiting read = probed.remove();
      read.readIndex = Math.max(read.readIndex, answer.readIndex());
      confirmed.add(read);
    }
  }

  boolean hasConfirmed() {
    return !confirmed.isEmpty();
  }

  void expectConfirmed(long settledIndex) {
    for (Waiting read : confirmed) {
      if (read.readIndex > settledIndex) {
        return;
      }
      read.query.expect();
    }
  }

  void onApplied(long appliedIndex) {
    while (!confirmed.isEmpty() && confirmed.getFirst().readIndex <= appliedIndex) {
      confirmed.remove().query.onDone(true);
    }
  }

  /** The owner has changed: every read starts again. */
  void restart() {
    while (!probed.isEmpty()) {
      unprobed.addFirst(probed.removeLast());
    }
    while (!confirmed.isEmpty()) {
      unprobed.addFirst(confirmed.removeLast());
    }
  }

  void expire() {
    expire(confirmed);
    expire(probed);
    expire(unprobed);
  }

  void failAll() {
    restart();
    for (int left = unprobed.size(); left > 0 && !unprobed.isEmpty(); left--) {
      unprobed.remove().query.onDone(false);
    }
  }

  private void expire(ArrayDeque<Waiting> reads) {
    while (!reads.isEmpty() && env.nowNanos() - reads.getFirst().bornNanos > pace.expiryNanos()) {
      reads.remove().query.onDone(false);
    }
  }
}
