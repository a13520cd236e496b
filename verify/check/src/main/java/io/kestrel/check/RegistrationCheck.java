package io.kestrel.check;

import io.kestrel.check.Event.Sent;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/** Checks each subscriber's existence and serving MME, and the cancels that follow from them. */
final class RegistrationCheck {
  private final Conditions conditions;
  private final Findings findings;
  private final Words settled;
  private final Int2ObjectHashMap<Registration> unsettled = new Int2ObjectHashMap<>();
  private final BitSet reprovisioned = new BitSet();
  private final LongHashSet existenceReads = new LongHashSet();
  private final RecentPurges purges;
  private long stalledNanos;

  RegistrationCheck(Conditions conditions, Findings findings) {
    this.conditions = conditions;
    this.findings = findings;
    purges = new RecentPurges(conditions.stragglerNanos());
    settled = new Words(conditions.subscribers().count());
    int first =
        switch (conditions.start()) {
          case NEW -> Event.ABSENT;
          case USED -> Register.ANY_PRESENT;
          case UNKNOWN -> Register.ANY;
        };
    for (int i = 0; i < conditions.subscribers().count(); i++) {
      settled.set(i, Registration.word(first));
    }
  }

  long prefetch(int[] subscribers) {
    long sum = 0;
    for (int subscriber : subscribers) {
      sum += settled.get(index(subscriber));
    }
    return sum;
  }

  void onSent(Sent sent) {
    Registration state = state(sent.subject());
    switch (sent.procedure()) {
      case REGISTER -> state.register.beginWrite(sent, sent.party(), stalledNanos);
      case PURGE -> {
        state.forget(sent.party());
        purges.onSent(sent);
        state.register.beginWrite(sent, Event.ABSENT);
      }
      case CREATE, DELETE -> {
        reprovisioned.set(index(sent.subject()));
        boolean create = sent.procedure() == Procedure.CREATE;
        state.register.beginWrite(sent, create ? Event.ABSENT : Register.MISSING);
      }
      default -> state.register.beginRead(sent);
    }
  }

  /** An AIR can only tell whether a subscriber exists, which for most is never in question. */
  void onAuthenticating(Sent sent) {
    if (isReprovisioned(sent.subject())) {
      existenceReads.add(sent.call());
      state(sent.subject()).register.beginRead(sent);
    }
  }

  /** Vectors say nothing of existence: a site that is cut off serves from what it last heard. */
  void onAuthenticated(Sent sent, Outcome outcome, long nanos) {
    findings.checked(Promise.PROVISIONING_KEPT);
    if (existenceReads.remove(sent.call())) {
      onEnded(sent, new Event.Ended(nanos, sent.call(), outcome, 0));
    } else if (outcome == Outcome.USER_UNKNOWN && !isReprovisioned(sent.subject())) {
      fail(Promise.PROVISIONING_KEPT, state(sent.subject()), sent, nanos, "found unknown user");
    }
  }

  void onEnded(Sent sent, Event.Ended ended) {
    Registration state = state(sent.subject());
    if (ended.outcome() == Outcome.USER_UNKNOWN) {
      onSeen(state, sent, Register.MISSING, ended.nanos());
    }
    switch (sent.procedure()) {
      case REGISTER, PURGE, CREATE, DELETE -> onWritten(state, sent, ended);
      case QUERY -> {
        if (ended.outcome() == Outcome.SUCCESS) {
          onSeen(state, sent, ended.value(), ended.nanos());
        }
      }
      default -> {}
    }
    state.register.end(sent);
    settle(sent.subject(), state, ended.nanos());
  }

  void allowDelay(Sent sent, long nanos) {
    state(sent.subject()).register.allowDelay(sent, nanos);
  }

  void onStalled(long forNanos) {
    stalledNanos += forNanos;
  }

  void onCancelled(Event.Cancelled cancel) {
    Registration state = state(cancel.subscriber());
    if (state.believers.containsInt(cancel.mme())) {
      findings.checked(Promise.REPLACED_IS_CANCELLED);
    }
    state.onCancelled(cancel.mme());
    settle(cancel.subscriber(), state, cancel.nanos());
  }

  void onQuiet(long nanos) {
    for (int i = 0; i < conditions.subscribers().count(); i++) {
      int subscriber = conditions.subscribers().first() + i;
      if (Registration.isCancelled(settled.get(i)) || unsettled.containsKey(subscriber)) {
        checkBeliefs(subscriber, state(subscriber), nanos);
      } else if (Registration.isBelieved(settled.get(i))) {
        findings.checked(Promise.REGISTERED_IS_NOT_CANCELLED);
      }
    }
  }

  int[] unsettled() {
    return unsettled.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
  }

  boolean awaitsCancels() {
    return unsettled.values().stream().anyMatch(s -> s.awaitsCancel(conditions.stragglerNanos()));
  }

  boolean isReprovisioned(int subscriber) {
    return conditions.start() == Conditions.Start.UNKNOWN || reprovisioned.get(index(subscriber));
  }

  private void onWritten(Registration state, Sent sent, Event.Ended ended) {
    boolean registers = sent.procedure() == Procedure.REGISTER;
    if (sent.procedure() == Procedure.PURGE) {
      purges.onEnded(sent, ended);
    }
    // A refusal changes nothing, so it cannot excuse a cancel.
    if (registers && ended.outcome() != Outcome.REFUSED) {
      state.onUpdateEnded(
          sent.party(), ended.outcome() == Outcome.SUCCESS, state.register.hasStraggler(sent));
      if (purges.mayUndo(sent)) {
        state.forget(sent.party());
      }
    }
    switch (ended.outcome()) {
      case SUCCESS -> onAcknowledged(state, sent, ended.nanos());
      case IN_DOUBT, WRONG -> state.register.inDoubt(sent, ended.nanos());
      case REFUSED, USER_UNKNOWN -> {
        findings.checked(Promise.BUSY_HAS_NO_EFFECT);
        if (!state.register.refused(sent, ended.nanos())) {
          fail(Promise.BUSY_HAS_NO_EFFECT, state, sent, ended.nanos(), "was seen, then refused");
        } else if (registers) {
          state.failedMme = sent.party();
          state.failedAsBusy = true;
        }
      }
    }
  }

  private void onAcknowledged(Registration state, Sent sent, long nanos) {
    if (sent.procedure() == Procedure.PURGE) {
      state.register.acknowledgedIf(sent, sent.party(), nanos);
      return;
    }
    boolean creates = sent.procedure() == Procedure.CREATE;
    findings.checked(Promise.PROVISIONING_KEPT);
    if (!state.register.mayHaveHeld(
        sent, v -> creates ? Register.matches(v, Register.MISSING) : v != Register.MISSING)) {
      String found = creates ? "found no subscriber" : "found a deleted subscriber";
      fail(Promise.PROVISIONING_KEPT, state, sent, nanos, found);
    }
    state.register.acknowledged(sent, nanos);
  }

  private void onSeen(Registration state, Sent sent, int value, long nanos) {
    Promise promise =
        value == Register.MISSING ? Promise.PROVISIONING_KEPT : Promise.LATEST_REGISTRATION;
    findings.checked(promise);
    if (state.register.saw(sent, value, nanos)) {
      if (sent.nanos() > state.lastSeenNanos) {
        state.lastSeen = value;
        state.lastSeenNanos = sent.nanos();
      }
      return;
    }
    if (value >= 0 && state.register.wouldStraggle(value, sent.nanos())) {
      promise = Promise.NO_TAKE_BACK;
    } else if (value >= 0 && value == state.failedMme) {
      promise = state.failedAsBusy ? Promise.BUSY_HAS_NO_EFFECT : Promise.NO_TAKE_BACK;
    }
    fail(promise, state, sent, nanos, "found " + Register.name(value));
  }

  private void checkBeliefs(int subscriber, Registration state, long nanos) {
    List<Integer> possible = state.possibleValues(conditions.stragglerNanos());
    findings.checked(Promise.REPLACED_IS_CANCELLED);
    if (state.awaitsCancel(conditions.stragglerNanos())) {
      findings.violated(
          Promise.REPLACED_IS_CANCELLED,
          nanos,
          subscriber,
          () -> "MMEs " + state.believers + " believe that they serve it " + state.register);
    }
    findings.checked(Promise.REGISTERED_IS_NOT_CANCELLED);
    if (state.cancelled.containsAll(possible)) {
      findings.violated(
          Promise.REGISTERED_IS_NOT_CANCELLED,
          nanos,
          subscriber,
          () -> "MMEs " + possible + " last heard a cancel " + state.register);
    }
  }

  private Registration state(int subscriber) {
    Registration state = unsettled.get(subscriber);
    if (state == null) {
      state = new Registration(settled.get(index(subscriber)), conditions.stragglerNanos());
      unsettled.put(subscriber, state);
    }
    return state;
  }

  private void settle(int subscriber, Registration state, long nanos) {
    int tooLate = state.register.forgetReplaced(nanos);
    if (tooLate >= 0) {
      findings.checked(Promise.NO_TAKE_BACK);
      state.failedMme = tooLate;
      state.failedAsBusy = false;
    }
    long word = state.pack();
    if (word != 0) {
      settled.set(index(subscriber), word);
      unsettled.remove(subscriber);
    }
  }

  private int index(int subscriber) {
    return subscriber - conditions.subscribers().first();
  }

  private void fail(Promise promise, Registration state, Sent sent, long nanos, String what) {
    findings.violated(
        promise,
        nanos,
        sent.subject(),
        () ->
            "%s sent to site %d at %s %s %s"
                .formatted(
                    sent.procedure(),
                    sent.site(),
                    Findings.seconds(sent.nanos()),
                    what,
                    state.register));
  }
}
