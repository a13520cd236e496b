package io.kestrel.raft;

import static io.kestrel.raft.Tickets.NONE;

/**
 * Reads that wait for one round trip. The owner and one follower that agree on the term, after a
 * read began, are a majority that no later owner can have passed by. There are no leases.
 */
final class Queries {
  private final Environment env;
  private final Pace pace;
  private final Tickets tickets;

  /** Oldest first: those that are confirmed, those that are probed, the rest. */
  private final TicketQueue reads;

  private int firstUnconfirmed = NONE;
  private int firstUnprobed = NONE;

  /** Starts at random, so that an answer from before a restart confirms nothing. */
  private long probeId;

  private long probeNanos;

  Queries(Environment env, Pace pace) {
    this.env = env;
    this.pace = pace;
    tickets = env.tickets();
    reads = new TicketQueue(tickets);
    probeId = env.random().nextLong(1, Long.MAX_VALUE / 2);
  }

  boolean isEmpty() {
    return reads.isEmpty();
  }

  void add(int number) {
    if (reads.size() >= pace.windowEntries()) {
      refuse(number);
      return;
    }
    reads.add(number);
    firstUnconfirmed = firstUnconfirmed == NONE ? number : firstUnconfirmed;
    firstUnprobed = firstUnprobed == NONE ? number : firstUnprobed;
  }

  /** It may be inside another listener's call, so it has a view of its own. */
  void refuse(int number) {
    finish(number, false, new Ticket());
  }

  /** Whether there are new reads, or the last probe seems lost. */
  boolean needsProbe() {
    return firstUnprobed != NONE
        || (firstUnconfirmed != NONE && env.nowNanos() - probeNanos > 3 * pace.roundTripNanos());
  }

  /** A probe for all reads so far. They must apply at least up to {@code readIndex}. */
  Message.Probe probe(long readIndex) {
    probeId++;
    probeNanos = env.nowNanos();
    for (; firstUnprobed != NONE; firstUnprobed = tickets.next(firstUnprobed)) {
      Ticket read = held(firstUnprobed);
      read.setProbeId(probeId);
      read.setReadIndex(readIndex);
    }
    return new Message.Probe(probeId);
  }

  void onConfirmed(Message.Confirmed answer) {
    while (answer.id() <= probeId && firstUnconfirmed != firstUnprobed) {
      Ticket read = held(firstUnconfirmed);
      if (read.probeId() > answer.id()) {
        return;
      }
      read.setReadIndex(Math.max(read.readIndex(), answer.readIndex()));
      firstUnconfirmed = tickets.next(firstUnconfirmed);
    }
  }

  boolean hasConfirmed() {
    return reads.first() != firstUnconfirmed;
  }

  void expectConfirmed(long settledIndex) {
    for (int read = reads.first(); isReady(read, settledIndex); read = tickets.next(read)) {
      listener(read).expect(tickets.view(read, tickets.shown));
    }
  }

  void onApplied(long appliedIndex) {
    while (isReady(reads.first(), appliedIndex)) {
      finish(take(), true, tickets.shown);
    }
  }

  /** The owner has changed: every read starts again. */
  void restart() {
    firstUnconfirmed = reads.first();
    firstUnprobed = reads.first();
  }

  void expire() {
    // The reads are nearly in order of age, and any that is overlooked soon comes first.
    while (!isEmpty() && env.nowNanos() - held(reads.first()).bornNanos() > pace.expiryNanos()) {
      refuse(take());
    }
  }

  void failAll() {
    restart();
    for (int left = reads.size(); left > 0 && !isEmpty(); left--) {
      refuse(take());
    }
  }

  private boolean isReady(int read, long index) {
    return read != firstUnconfirmed && held(read).readIndex() <= index;
  }

  private int take() {
    int oldest = reads.removeFirst();
    firstUnconfirmed = firstUnconfirmed == oldest ? reads.first() : firstUnconfirmed;
    firstUnprobed = firstUnprobed == oldest ? reads.first() : firstUnprobed;
    return oldest;
  }

  private void finish(int number, boolean current, Ticket view) {
    listener(number).onDone(current, tickets.view(number, view));
    tickets.release(number);
  }

  private Ticket held(int number) {
    return tickets.view(number, tickets.held);
  }

  private QueryListener listener(int number) {
    return (QueryListener) tickets.listener(number);
  }
}
