package io.kestrel.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This replica's proposals, until the fate of each is known or its time is up.
 *
 * @param <R> the result of a command
 */
final class Proposals<R> {
  private final Environment env;
  private final Pace pace;
  private final ArrayDeque<Proposal<R>> unsent = new ArrayDeque<>();
  private final ArrayDeque<Proposal<R>> sent = new ArrayDeque<>();

  /** Random, so that an entry from before a restart is not taken for a new proposal. */
  private final long firstId;

  private long count;

  /** Keeps the compiler from dropping loads whose values nobody needs. */
  @SuppressWarnings("UnusedVariable")
  private long fetched;

  Proposals(Environment env, Pace pace) {
    this.env = env;
    this.pace = pace;
    firstId = env.random().nextLong(1, Long.MAX_VALUE / 2);
  }

  boolean isEmpty() {
    return unsent.isEmpty() && sent.isEmpty();
  }

  void add(Proposal<R> proposal) {
    if (unsent.size() + sent.size() >= pace.windowEntries()) {
      proposal.onFailed(false);
    } else {
      proposal.id = firstId + count++;
      unsent.add(proposal);
    }
  }

  /** The next proposal to send, which can from now on be appended in this term alone. */
  @Nullable Proposal<R> takeFor(long term) {
    Proposal<R> proposal = unsent.poll();
    if (proposal != null) {
      proposal.term = term;
      proposal.sentNanos = env.nowNanos();
      sent.add(proposal);
    }
    return proposal;
  }

  /**
   * Offers a new term what earlier ones have left undecided, without waiting to learn its fate. The
   * new owner appends only what its log lacks, so no log can hold both copies.
   */
  void carryInto(long term, Predicate<Proposal<R>> offer) {
    for (Proposal<R> proposal : sent) {
      if (proposal.term < term && offer.test(proposal)) {
        env.count(Environment.Event.PROPOSAL_CARRIED);
        proposal.term = term;
        proposal.sentNanos = env.nowNanos();
      }
    }
  }

  boolean isOurs(long id) {
    return id >= firstId && id < firstId + count;
  }

  /** The oldest were last touched a round trip ago. The misses of this loop overlap. */
  void fetch(int oldest) {
    long sum = 0;
    Iterator<Proposal<R>> each = sent.iterator();
    for (int left = Math.min(oldest, sent.size()); left > 0; left--) {
      Proposal<R> next = each.next();
      sum += next.id + next.fetch();
    }
    fetched = sum;
  }

  void onApplied(long id, R result) {
    Proposal<R> proposal = isOurs(id) ? remove(id, 0) : null;
    if (proposal != null) {
      proposal.onApplied(result);
    }
  }

  /** Sends again what a link may have lost. The owner orders each once. */
  void repeatOverdue(long term, Consumer<Proposal<R>> forward) {
    if (!sent.isEmpty() && isOverdue(sent.getFirst())) {
      for (Proposal<R> proposal : sent) {
        if (isOverdue(proposal)) {
          proposal.sentNanos = env.nowNanos();
          if (proposal.term == term) {
            env.count(Environment.Event.FORWARD_REPEATED);
            forward.accept(proposal);
          }
        }
      }
    }
  }

  private boolean isOverdue(Proposal<R> proposal) {
    return env.nowNanos() - proposal.sentNanos > pace.electionNanos() - pace.roundTripNanos();
  }

  /** One that deserves another try gets a new id, since the owner ignores one that it has seen. */
  void onDeclined(long id, long term, Predicate<Proposal<R>> deservesAnotherTry) {
    Proposal<R> proposal = remove(id, term);
    if (proposal != null && deservesAnotherTry.test(proposal)) {
      add(proposal);
    } else if (proposal != null) {
      proposal.onFailed(false);
    }
  }

  /** What was sent in an earlier term and is not applied by now never will be: send it again. */
  void onTermCommitted(long term) {
    for (Proposal<R> proposal : extract(sent, p -> p.term < term).reversed()) {
      env.count(Environment.Event.PROPOSAL_REPEATED);
      unsent.addFirst(proposal);
    }
  }

  /** A state was installed, and may or may not hold what was sent. */
  void onHistorySkipped() {
    extract(sent, _ -> true).forEach(p -> p.onFailed(true));
  }

  void expire() {
    // The queues are nearly in order of age, and any that is overlooked soon comes first.
    if (isExpired(unsent.peek()) || isExpired(sent.peek())) {
      fail(this::isExpired);
    }
  }

  void failAll() {
    fail(_ -> true);
  }

  private boolean isExpired(@Nullable Proposal<R> proposal) {
    return proposal != null && env.nowNanos() - proposal.bornNanos > pace.expiryNanos();
  }

  private void fail(Predicate<Proposal<R>> which) {
    extract(unsent, which).forEach(p -> p.onFailed(false));
    extract(sent, which).forEach(p -> p.onFailed(true));
  }

  /** Finds a sent proposal, which is nearly always the first. A term of 0 matches any. */
  private @Nullable Proposal<R> remove(long id, long term) {
    if (term == 0 && !sent.isEmpty() && sent.getFirst().id == id) {
      return sent.remove();
    }
    for (Iterator<Proposal<R>> each = sent.iterator(); each.hasNext(); ) {
      Proposal<R> proposal = each.next();
      if (proposal.id == id && (term == 0 || proposal.term == term)) {
        each.remove();
        return proposal;
      }
    }
    return null;
  }

  private List<Proposal<R>> extract(ArrayDeque<Proposal<R>> queue, Predicate<Proposal<R>> which) {
    List<Proposal<R>> taken = new ArrayList<>(0);
    queue.removeIf(proposal -> which.test(proposal) && taken.add(proposal));
    return taken;
  }
}
