package io.kestrel.simulator.model;

import io.kestrel.protocol.Timings;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks on line that one subscriber's calls are linearizable. It keeps every state that some order
 * of the calls so far can reach, and each answer strikes out those that would not have given it.
 * The work grows with the factorial of {@link #undecided}, so callers keep that small.
 */
public final class Explanations {
  /** A copy that nobody waits for has been applied or dropped after this long. */
  private static final long DOUBT_NANOS = Timings.DEFAULT.answerNanos();

  private static final Step WITHDRAW = new Step.Withdraw();

  /** An account, with the answers of the open calls that have been applied to it. */
  private record State(Account account, Map<Long, String> answers) {
    State with(Account next, long call, @Nullable String answer) {
      Map<Long, String> changed = new HashMap<>(answers);
      changed.compute(call, (_, _) -> answer);
      return new State(next, changed);
    }
  }

  private final Map<Long, Step> open = new LinkedHashMap<>();

  /** Steps that may be applied unseen, each until a time. */
  private final Map<Step, Long> doubts = new LinkedHashMap<>();

  private Set<State> states;
  private long lastCall;

  public Explanations(Account first) {
    states = new LinkedHashSet<>(Set.of(new State(first, Map.of())));
  }

  /** Returns the call's number, for one of the methods that end it. */
  public long begin(Step step, long nanos) {
    expire(nanos);
    open.put(++lastCall, step);
    return lastCall;
  }

  /** Returns false, and forgets nothing, if no order gives this answer. */
  public boolean answered(long call, String answer, long nanos) {
    Step step = open.get(call);
    boolean explained = end(call, answer::equals, nanos);
    // A copy of an SRR that its agent gave up may yet store the centre, which costs a spare alert.
    if (step instanceof Step.Query query && query.centre() != Step.NO_CENTRE) {
      doubts.put(step, nanos + DOUBT_NANOS);
    }
    return explained;
  }

  /** The call has had no effect. Returns false if other answers have shown one. */
  public boolean refused(long call, long nanos) {
    return end(call, Objects::isNull, nanos);
  }

  public void inDoubt(long call, long nanos) {
    Step step = Objects.requireNonNull(open.get(call));
    end(call, _ -> true, nanos);
    if (!(step instanceof Step.Query query && query.centre() == Step.NO_CENTRE)) {
      doubts.put(step, nanos + DOUBT_NANOS);
    }
  }

  /** Returns false if the centre cannot have been owed an alert. */
  public boolean alerted(int centre, long nanos) {
    expire(nanos);
    return keep(
        state -> (state.account.waiting().released() & 1 << centre) != 0,
        state ->
            new State(state.account.with(state.account.waiting().alerted(centre)), state.answers));
  }

  /** The accounts that are possible now. */
  public List<Account> accounts(long nanos) {
    expire(nanos);
    explore();
    return states.stream().map(State::account).distinct().toList();
  }

  public boolean isIdle() {
    return open.isEmpty();
  }

  /** The open calls and the changes in doubt. */
  public long undecided(long nanos) {
    expire(nanos);
    return open.size() + doubts.keySet().stream().filter(s -> !(s instanceof Step.Query)).count();
  }

  private boolean end(long call, Predicate<@Nullable String> answer, long nanos) {
    expire(nanos);
    boolean explained =
        keep(state -> answer.test(state.answers.get(call)), s -> s.with(s.account, call, null));
    open.remove(call);
    return explained;
  }

  private boolean keep(Predicate<State> such, Function<State, State> change) {
    explore();
    List<State> kept = states.stream().filter(such).map(change).toList();
    if (!kept.isEmpty()) {
      states = new LinkedHashSet<>(kept);
    }
    return !kept.isEmpty();
  }

  private void expire(long nanos) {
    if (!doubts.isEmpty() && Collections.min(doubts.values()) < nanos) {
      explore();
      doubts.values().removeIf(untilNanos -> untilNanos < nanos);
    }
  }

  private void explore() {
    ArrayDeque<State> unexplored = new ArrayDeque<>(states);
    while (!unexplored.isEmpty()) {
      successors(
          unexplored.remove(),
          next -> {
            if (states.add(next)) {
              unexplored.add(next);
            }
          });
    }
  }

  private void successors(State state, Consumer<State> next) {
    Consumer<Step> unseen =
        step -> {
          Account account = step.apply(state.account).account();
          if (!account.equals(state.account)) {
            next.accept(new State(account, state.answers));
          }
        };
    unseen.accept(WITHDRAW);
    doubts.keySet().forEach(unseen);
    open.forEach((call, step) -> {
      String answer = state.answers.get(call);
      if (answer == null) {
        Step.Effect effect = step.apply(state.account);
        next.accept(state.with(effect.account(), call, effect.answer()));
      } else if (step.mayHappenTwice() && answer.equals(Step.DONE)) {
        unseen.accept(step);
      } else if (step instanceof Step.Query) {
        Step.Effect repeat = step.apply(state.account);
        next.accept(state.with(repeat.account(), call, repeat.answer()));
      }
    });
  }
}
