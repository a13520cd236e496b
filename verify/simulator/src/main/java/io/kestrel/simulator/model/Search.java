package io.kestrel.simulator.model;

import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.protocol.Timings;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The states that some order of the calls so far can reach, up to a number of them. Those that need
 * the fewest guesses come first. Each event strikes out the states that do not fit it, or returns
 * false if that would leave none.
 */
final class Search {
  /** A copy that nobody waits for has been applied or dropped after this long. */
  private static final long DOUBT_NANOS = Timings.DEFAULT.answerNanos();

  private static final Step WITHDRAW = new Step.Withdraw();
  private static final Step FORGET_MEMORY = new Step.Age(Waiting.News.RETURNED);
  private static final Step FORGET_RETURN = new Step.Age(Waiting.News.NONE);
  private static final Step END_HOLD = new Step.EndHold();
  private static final Step TRUST_MOVE = new Step.TrustMove();
  private static final Step DETACH = new Step.Detach();

  private final int width;
  private final Map<Long, Step> open = new LinkedHashMap<>();
  private final Map<Long, Long> begunNanos = new HashMap<>();

  /** Steps that may be applied unseen, each until a time. */
  private final Map<Step, Long> doubts = new LinkedHashMap<>();

  private States states = new States();
  private boolean exhaustive = true;

  /** When an MME last sent news that was confirmed: of any kind, and of free memory. */
  private long returnedNanos;

  private long memoryNanos;

  /** When the first absence was reported. */
  private long absentNanos = Long.MAX_VALUE;

  private long nowNanos;

  Search(Account first, int width) {
    this.width = width;
    states.add(new State(first, Set.of(), 0));
  }

  boolean begin(long call, Step step, long nanos) {
    expire(nanos);
    open.put(call, step);
    begunNanos.put(call, nanos);
    if (step instanceof Step.Report report && report.cause() == DeliveryCause.ABSENT) {
      absentNanos = Math.min(absentNanos, nanos);
    }
    return keep(_ -> true, state -> state.allowing(call, null));
  }

  boolean answered(long call, String answer, long nanos) {
    Step step = stepOf(call);
    boolean explained = end(call, state -> state.allows(call, answer), nanos);
    if (explained && answer.equals(Step.DONE)) {
      noteNews(step, Objects.requireNonNull(begunNanos.get(call)));
    }
    return explained;
  }

  boolean refused(long call, long nanos) {
    return end(call, state -> state.allows(call, null), nanos);
  }

  boolean inDoubt(long call, long nanos) {
    Step step = stepOf(call);
    explore(nanos);
    boolean explained = keep(_ -> true, state -> state.givenUp(call));
    open.remove(call);
    if (!(step instanceof Step.Query query && query.centre() == Step.NO_CENTRE)) {
      doubts.put(step, nanos + DOUBT_NANOS);
    }
    return explained;
  }

  boolean alerted(int centre, long nanos) {
    explore(nanos);
    return keep(
        state -> (state.account().waiting().released() & 1 << centre) != 0,
        state -> state.with(state.account().with(state.account().waiting().alerted(centre))));
  }

  Stream<Account> accounts(long nanos) {
    explore(nanos);
    return states.stream().map(State::account);
  }

  int width() {
    return width;
  }

  /** Whether no state has ever been left out for want of room. */
  boolean isExhaustive() {
    return exhaustive;
  }

  boolean isIdle() {
    return open.isEmpty();
  }

  long undecided(long nanos) {
    return open.size()
        + doubts.entrySet().stream()
            .filter(doubt -> doubt.getValue() >= nanos && !(doubt.getKey() instanceof Step.Query))
            .filter(doubt -> !(doubt.getKey() instanceof Step.CutOffUnlocated))
            .count();
  }

  private Step stepOf(long call) {
    return Objects.requireNonNull(open.get(call));
  }

  /** A ULR without SMS counts too: no report is doubted again before a later ULR brings news. */
  private void noteNews(Step step, long sentNanos) {
    if (step instanceof Step.Register || step instanceof Step.Ready) {
      returnedNanos = Math.max(returnedNanos, sentNanos);
    }
    if (step instanceof Step.Ready ready && ready.memoryAvailable()) {
      memoryNanos = Math.max(memoryNanos, sentNanos);
    }
  }

  private boolean isOld(long newsNanos) {
    return nowNanos - newsNanos >= Timings.DEFAULT.retransmissionNanos();
  }

  /** No hold ends within 70 s, and for 70 s more a waiting centre's report is of its try. */
  private List<Step> readingsOf(Step step) {
    boolean triesMayBeOver = nowNanos - absentNanos >= 2 * Timings.DEFAULT.retransmissionNanos();
    return step instanceof Step.Report report && !triesMayBeOver
        ? report.readingsAsATry()
        : step.readings();
  }

  private boolean end(long call, Predicate<State> such, long nanos) {
    explore(nanos);
    open.remove(call);
    return keep(such, state -> state.without(call));
  }

  private boolean keep(Predicate<State> such, UnaryOperator<State> change) {
    States kept = new States();
    states.stream().filter(such).map(change).forEach(kept::add);
    if (kept.size() > 0) {
      states = kept;
    }
    return kept.size() > 0;
  }

  private void expire(long nanos) {
    nowNanos = nanos;
    if (!doubts.isEmpty() && Collections.min(doubts.values()) < nanos) {
      addSuccessors();
      doubts.values().removeIf(untilNanos -> untilNanos < nanos);
    }
  }

  private void explore(long nanos) {
    expire(nanos);
    addSuccessors();
  }

  private void addSuccessors() {
    Queue<State> candidates = new PriorityQueue<>(Comparator.comparingInt(State::guesses));
    states.stream().forEach(candidates::add);
    states = new States();
    while (!candidates.isEmpty() && states.size() < width) {
      State state = withIdleAnswers(candidates.remove());
      if (states.add(state)) {
        successors(state, candidates::add);
      }
    }
    exhaustive &= candidates.isEmpty();
  }

  /** A call that would change nothing here needs no branch: it gains one more possible answer. */
  private State withIdleAnswers(State state) {
    State widest = state;
    for (Map.Entry<Long, Step> call : open.entrySet()) {
      for (Step reading : readingsOf(call.getValue())) {
        Step.Effect effect = reading.apply(state.account());
        if (effect.account().equals(state.account())
            && mayAnswer(state, call.getKey(), call.getValue(), effect)) {
          widest = widest.allowing(call.getKey(), effect.answer());
        }
      }
    }
    return widest;
  }

  /** The states that one more change leads to. */
  private void successors(State state, Consumer<State> next) {
    Account account = state.account();
    Consumer<Step> unseen =
        step -> {
          Account changed = step.apply(account).account();
          if (!changed.equals(account)) {
            next.accept(state.with(changed).guessed());
          }
        };
    unseen.accept(WITHDRAW);
    unseen.accept(DETACH);
    if (isOld(absentNanos)) {
      unseen.accept(END_HOLD);
    }
    if (isOld(memoryNanos)
        && Stream.concat(open.values().stream(), doubts.keySet().stream())
            .anyMatch(Step.Report.class::isInstance)) {
      unseen.accept(FORGET_MEMORY);
      if (isOld(returnedNanos)) {
        unseen.accept(FORGET_RETURN);
      }
    }
    if (Stream.concat(open.values().stream(), doubts.keySet().stream())
        .anyMatch(Search::namesMme)) {
      unseen.accept(TRUST_MOVE);
    }
    doubts.keySet().forEach(step -> readingsOf(step).forEach(unseen));
    open.forEach((call, sent) ->
        readingsOf(sent)
            .forEach(step -> {
              Step.Effect effect = step.apply(account);
              if (effect.account().equals(account)) {
                return;
              }
              if (mayAnswer(state, call, sent, effect)) {
                next.accept(state.after(call, effect.account(), effect.answer()));
              }
              // The try that its agent gave up can store the centre after the one that answers.
              if (step instanceof Step.Query && state.mayHaveApplied(call)) {
                next.accept(state.afterACopy(call, effect.account()));
              }
              if (mayHaveBeenRepeated(call, sent) && state.allows(call, Step.DONE)) {
                next.accept(state.after(call, effect.account(), Step.DONE).guessed());
              }
            }));
  }

  /** A call that is answered in no time has had one try. */
  private boolean mayHaveBeenRepeated(long call, Step sent) {
    return sent.mayHappenTwice() && nowNanos > Objects.requireNonNull(begunNanos.get(call));
  }

  /**
   * An agent may repeat an SRR, and then passes on the last answer. So it does with the success of
   * an RDR, which names the present MME only if the report is by then about a former one.
   */
  private static boolean mayAnswer(State state, long call, Step step, Step.Effect effect) {
    return step instanceof Step.Query
        || state.allows(call, null)
        || (namesMme(step) && effect.answer().startsWith(Step.DONE));
  }

  private static boolean namesMme(Step step) {
    return step instanceof Step.Report rdr && rdr.mme() != Step.Report.NO_MME;
  }
}
