package io.kestrel.raft;

/**
 * Reads that wait for one round trip. The owner and one follower that agree on the term, after a
 * read began, are a majority that no later owner can have passed by. There are no leases.
 */
final class Queries {
  private final Environment env;
  private final Pace pace;
  private final Tickets tickets;
  private final Probe probe;

  // Oldest first: those that are confirmed, those that are probed, the rest.
  private final TicketQueue reads = new TicketQueue();
  private int firstUnconfirmed;
  private int firstUnprobed;

  /** Starts at random, so that an answer from before a restart confirms nothing. */
  private long probeId;

  private long probeNanos;

  // The answers that the reads have yet to be shown, as one: a higher read index is as safe.
  private int answers;
  private long answeredId;
  private long answeredIndex;

  Queries(Environment env, Pace pace) {
    this.env = env;
    this.pace = pace;
    tickets = env.workspace().tickets;
    probe = env.workspace().outgoing.probe;
    probeId = env.random().nextLong(1, Long.MAX_VALUE / 2);
  }

  boolean isEmpty() {
    return reads.isEmpty();
  }

  void add(int number) {
    if (reads.size() >= pace.windowEntries()) {
      refuse(number);
    } else {
      reads.add(number);
    }
  }

  /** It may be inside another listener's call, so it has a view of its own. */
  void refuse(int number) {
    finish(number, false, new Ticket());
  }

  /** Whether there are new reads, or the last probe seems lost. */
  boolean needsProbe() {
    return firstUnprobed < reads.size()
        || (firstUnconfirmed < reads.size()
            && env.nowNanos() - probeNanos > 3 * pace.roundTripNanos());
  }

  /** A probe for all reads so far. They must apply at least up to {@code readIndex}. */
  Probe probe(long readIndex) {
    probeId++;
    probeNanos = env.nowNanos();
    for (; firstUnprobed < reads.size(); firstUnprobed++) {
      Ticket read = held(firstUnprobed);
      read.setProbeId(probeId);
      read.setReadIndex(readIndex);
    }
    return probe.set(probeId);
  }

  void onConfirmed(Confirmed answer) {
    if (answer.id <= probeId && firstUnconfirmed < firstUnprobed) {
      answeredId = Math.max(answeredId, answer.id);
      answeredIndex = Math.max(answeredIndex, answer.readIndex);
      answers++;
    }
  }

  boolean hasConfirmed() {
    return answers > 0 || firstUnconfirmed > 0;
  }

  /** An answer confirms about one read, and the next is looked at. */
  int fetch() {
    return tickets.fetch(
        reads, firstUnconfirmed + (answers == 0 ? 0 : answers + 1), Ticket.READ_BYTES);
  }

  void expectConfirmed(long settledIndex) {
    showAnswers();
    for (int place = 0; isReady(place, settledIndex); place++) {
      listener(reads.get(place)).expect(tickets.show(reads.get(place), tickets.shown));
    }
  }

  void onApplied(long appliedIndex) {
    showAnswers();
    while (isReady(0, appliedIndex)) {
      finish(take(), true, tickets.shown);
    }
  }

  /** The owner has changed: every read starts again. */
  void restart() {
    forgetAnswers();
    firstUnconfirmed = 0;
    firstUnprobed = 0;
  }

  void expire() {
    // The reads are nearly in order of age, and any that is overlooked soon comes first.
    while (!isEmpty() && env.nowNanos() - held(0).bornNanos() > pace.expiryNanos()) {
      refuse(take());
    }
  }

  void failAll() {
    restart();
    for (int left = reads.size(); left > 0 && !isEmpty(); left--) {
      refuse(take());
    }
  }

  private void showAnswers() {
    while (answers > 0 && firstUnconfirmed < firstUnprobed) {
      Ticket read = held(firstUnconfirmed);
      if (read.probeId() > answeredId) {
        break;
      }
      read.setReadIndex(Math.max(read.readIndex(), answeredIndex));
      firstUnconfirmed++;
    }
    forgetAnswers();
  }

  private void forgetAnswers() {
    answers = 0;
    answeredId = 0;
    answeredIndex = 0;
  }

  private boolean isReady(int place, long index) {
    return place < firstUnconfirmed && held(place).readIndex() <= index;
  }

  private int take() {
    firstUnconfirmed = Math.max(0, firstUnconfirmed - 1);
    firstUnprobed = Math.max(0, firstUnprobed - 1);
    return reads.remove(0);
  }

  private void finish(int number, boolean current, Ticket view) {
    listener(number).onDone(current, tickets.show(number, view));
    tickets.release(number);
  }

  private Ticket held(int place) {
    return tickets.view(reads.get(place), tickets.held);
  }

  private QueryListener listener(int number) {
    return (QueryListener) tickets.listener(number);
  }
}
