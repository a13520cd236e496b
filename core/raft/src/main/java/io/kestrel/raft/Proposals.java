package io.kestrel.raft;

import static io.kestrel.raft.Tickets.NONE;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * This replica's proposals, until the fate of each is known or its time is up.
 *
 * @param <R> the result of a command
 */
final class Proposals<R> {
  private final Environment env;
  private final Pace pace;
  private final Tickets tickets;
  private final TicketQueue sent = new TicketQueue();
  private final TicketQueue unsent = new TicketQueue();

  /** Random, so that an entry from before a restart is not taken for a new proposal. */
  private final long firstId;

  private long count;

  /** No sent proposal has a lower id. The entries of those that have expired need no search. */
  private long leastSentId;

  Proposals(Environment env, Pace pace) {
    this.env = env;
    this.pace = pace;
    tickets = env.workspace().tickets;
    firstId = env.random().nextLong(1, Long.MAX_VALUE / 2);
  }

  boolean isEmpty() {
    return unsent.isEmpty() && sent.isEmpty();
  }

  void add(Ticket proposal, boolean durableCommit) {
    if (unsent.size() + sent.size() >= pace.windowEntries()) {
      refuse(proposal, durableCommit);
    } else {
      proposal.completeEntry(firstId + count++, durableCommit);
      unsent.add(proposal.number());
    }
  }

  void refuse(Ticket proposal, boolean durableCommit) {
    proposal.completeEntry(0, durableCommit);
    fail(proposal.number(), false);
  }

  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  /** The next proposal to send, which can from now on be appended in this term alone. */
  Ticket takeFor(long term) {
    int number = unsent.remove(0);
    sent.add(number);
    Ticket proposal = held(number);
    leastSentId = Math.min(leastSentId, proposal.id());
    proposal.setSent(term, env.nowNanos());
    return proposal;
  }

  /**
   * Offers a new term what earlier ones have left undecided, without waiting to learn its fate. The
   * new owner appends only what its log lacks, so no log can hold both copies.
   */
  void carryInto(long term, Predicate<Ticket> offer) {
    for (int place = 0; place < sent.size(); place++) {
      Ticket proposal = held(sent.get(place));
      if (proposal.term() < term && offer.test(proposal)) {
        env.count(Environment.Event.PROPOSAL_CARRIED);
        proposal.setSent(term, env.nowNanos());
      }
    }
  }

  /** So many of ours are about to be applied. */
  int fetch(int entries) {
    return tickets.fetch(sent, entries, Ticket.PROPOSAL_BYTES);
  }

  boolean isOurs(long id) {
    return id >= firstId && id < firstId + count;
  }

  void onApplied(long id, R result) {
    int number = isOurs(id) ? remove(id, 0) : NONE;
    if (number != NONE) {
      listener(number).onApplied(result, tickets.show(number, tickets.shown));
      tickets.release(number);
    }
  }

  /** Sends again what a link may have lost. The owner orders each once. */
  void repeatOverdue(long term, Consumer<Ticket> forward) {
    for (int place = 0; place < sent.size(); place++) {
      Ticket proposal = held(sent.get(place));
      if (isOverdue(proposal)) {
        proposal.setSent(proposal.term(), env.nowNanos());
        if (proposal.term() == term) {
          env.count(Environment.Event.FORWARD_REPEATED);
          forward.accept(proposal);
        }
      }
    }
  }

  boolean hasOverdue() {
    return !sent.isEmpty() && isOverdue(held(sent.get(0)));
  }

  private boolean isOverdue(Ticket proposal) {
    return env.nowNanos() - proposal.sentNanos() > pace.electionNanos() - pace.roundTripNanos();
  }

  /** One that deserves another try gets a new id, since the owner ignores one that it has seen. */
  void onDeclined(long id, long term, Predicate<Ticket> deservesAnotherTry) {
    int number = remove(id, term);
    if (number != NONE && deservesAnotherTry.test(held(number))) {
      add(held(number), held(number).entry().durableCommit());
    } else if (number != NONE) {
      fail(number, false);
    }
  }

  /** What was sent in an earlier term and is not applied by now never will be: send it again. */
  void onTermCommitted(long term) {
    for (int number : sent.extract(one -> held(one).term() < term).reversed()) {
      env.count(Environment.Event.PROPOSAL_REPEATED);
      unsent.addFirst(number);
    }
  }

  /** A state was installed, and may or may not hold what was sent. */
  void onHistorySkipped() {
    fail(sent.extract(_ -> true), true);
  }

  void expire() {
    // The queues are nearly in order of age, and any that is overlooked soon comes first.
    if (beginsExpired(unsent) || beginsExpired(sent)) {
      fail(number -> isExpired(held(number)));
    }
  }

  void failAll() {
    fail(_ -> true);
  }

  private boolean beginsExpired(TicketQueue queue) {
    return !queue.isEmpty() && isExpired(held(queue.get(0)));
  }

  private boolean isExpired(Ticket proposal) {
    return env.nowNanos() - proposal.bornNanos() > pace.expiryNanos();
  }

  private void fail(IntPredicate which) {
    fail(unsent.extract(which), false);
    fail(sent.extract(which), true);
  }

  private void fail(List<Integer> numbers, boolean mayTakeEffect) {
    numbers.forEach(number -> fail(number, mayTakeEffect));
  }

  /** It may be inside another listener's call, so it has a view of its own. */
  private void fail(int number, boolean mayTakeEffect) {
    listener(number).onFailed(mayTakeEffect, tickets.show(number, new Ticket()));
    tickets.release(number);
  }

  /** Finds a sent proposal, which is nearly always the first. A term of 0 matches any. */
  private int remove(long id, long term) {
    if (id < leastSentId) {
      return NONE;
    }
    long leastId = Long.MAX_VALUE;
    for (int place = 0; place < sent.size(); place++) {
      Ticket proposal = held(sent.get(place));
      if (proposal.id() == id && (term == 0 || proposal.term() == term)) {
        return sent.remove(place);
      }
      leastId = Math.min(leastId, proposal.id());
    }
    leastSentId = leastId;
    return NONE;
  }

  private Ticket held(int number) {
    return tickets.view(number, tickets.held);
  }

  @SuppressWarnings("unchecked")
  private ProposalListener<R> listener(int number) {
    return (ProposalListener<R>) tickets.listener(number);
  }
}
