package io.kestrel.simulator.model;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An account, and what may have become of each open call on the way to it. The calls' fates are
 * independent: any choice of one for each call is the result of some order.
 *
 * @param guesses how many changes it supposes that no answer has confirmed
 */
record State(Account account, Set<Fate> fates, int guesses) {
  /**
   * @param answer null if the call has not been applied
   */
  record Fate(long call, @Nullable String answer) {}

  boolean allows(long call, @Nullable String answer) {
    return fates.contains(new Fate(call, answer));
  }

  State with(Account next) {
    return new State(next, fates, guesses);
  }

  State allowing(long call, @Nullable String answer) {
    if (allows(call, answer)) {
      return this;
    }
    Set<Fate> more = new HashSet<>(fates);
    more.add(new Fate(call, answer));
    return new State(account, more, guesses);
  }

  State without(long call) {
    Set<Fate> others = new HashSet<>(fates);
    others.removeIf(fate -> fate.call == call);
    return new State(account, others, guesses);
  }

  /** The call has led to this account, so its other fates are ruled out. */
  State after(long call, Account next, String answer) {
    return without(call).allowing(call, answer).with(next);
  }

  boolean mayHaveApplied(long call) {
    return fates.stream().anyMatch(fate -> fate.call == call && fate.answer != null);
  }

  /** A further copy of the call has led to this account, and its answer goes to nobody. */
  State afterACopy(long call, Account next) {
    Set<Fate> applied = new HashSet<>(fates);
    applied.remove(new Fate(call, null));
    return new State(next, applied, guesses + 1);
  }

  State guessed() {
    return new State(account, fates, guesses + 1);
  }

  /** No answer will say whether the call was applied. */
  State givenUp(long call) {
    return allows(call, null) ? without(call) : without(call).guessed();
  }

  /** All that later answers depend on. */
  Account key() {
    return account.with(account.waiting().withoutAlerts());
  }

  /** Whether this is as likely as another state with its {@link #key}, and explains as much. */
  boolean covers(State other) {
    return guesses <= other.guesses
        && account.waiting().coversAlertsOf(other.account.waiting())
        && fates.containsAll(other.fates);
  }
}
