package io.kestrel.check;

import static java.util.Objects.requireNonNull;

import io.kestrel.check.Event.Sent;
import java.util.BitSet;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/** Checks each subscriber's existence and MME or AMF, and the cancels that follow from them. */
final class RegistrationCheck {
  private final Core core;
  private final Conditions conditions;
  private final Findings findings;
  private final SerialMap<Sent> open;
  private final RegistrationTable table;
  private final BitSet reprovisioned = new BitSet();
  private final LongHashSet existenceReads = new LongHashSet();
  private final RecentPurges purges;
  private final BitSet anyOrder = new BitSet();

  /** How long the clients had been stalled in all, at the start and after each stall. */
  private final LongArrayList stalledNanos = new LongArrayList();

  RegistrationCheck(Core core, Conditions conditions, SerialMap<Sent> open, Findings findings) {
    this.core = core;
    this.open = open;
    stalledNanos.addLong(0);
    this.conditions = conditions;
    this.findings = findings;
    purges = new RecentPurges(conditions.stragglerNanos());
    int first =
        switch (conditions.start()) {
          case NEW -> core.nobody;
          case USED -> Register.ANY_PRESENT;
          case UNKNOWN -> Register.ANY;
        };
    table = new RegistrationTable(conditions.subscribers(), first, conditions.stragglerNanos());
  }

  long prefetch(int[] subscribers, int count) {
    return table.prefetch(subscribers, count);
  }

  /**
   * Most ULRs and queries are their subscriber's only call. Their beginning is applied only when
   * they end or another begins, which gives the same state, and keeps no objects meanwhile.
   */
  void onSent(Sent sent) {
    if (!mayDefer(sent) || !table.defer(sent, stalls())) {
      Registration state = state(sent);
      begin(state, sent, stalls());
      table.put(sent.subject(), state);
    }
  }

  /** An AIR can only tell whether a subscriber exists, which for most is never in question. */
  void onAuthenticating(Sent sent) {
    if (isReprovisioned(sent.subject())) {
      existenceReads.add(sent.call());
      onSent(sent);
    }
  }

  /** Vectors say nothing of existence: a site that is cut off serves from what it last heard. */
  void onAuthenticated(Sent sent, Outcome outcome, long nanos) {
    findings.checked(Promise.PROVISIONING_KEPT);
    if (!existenceReads.isEmpty() && existenceReads.remove(sent.call())) {
      onEnded(sent, new Event.Ended(nanos, sent.call(), outcome, 0));
    } else if (outcome == Outcome.USER_UNKNOWN && !isReprovisioned(sent.subject())) {
      Registration state = state(sent);
      fail(Promise.PROVISIONING_KEPT, state, sent, nanos, "found unknown user");
      table.put(sent.subject(), state);
    }
  }

  void onEnded(Sent sent, Event.Ended ended) {
    Registration state = state(sent);
    if (ended.outcome() == Outcome.USER_UNKNOWN) {
      onSeen(state, sent, Register.MISSING, ended.nanos());
    }
    switch (sent.procedure()) {
      case REGISTER, PURGE, CREATE, DELETE, REGISTER_AMF, DISPLACE_MME, DISPLACE_AMF ->
          onWritten(state, sent, ended);
      case QUERY, QUERY_AMF -> {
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
    Registration state = state(sent);
    state.register.allowDelay(sent, nanos);
    table.put(sent.subject(), state);
  }

  void onHeldUp(Sent sent, long forNanos) {
    Registration state = state(sent);
    state.register.heldUp(sent, forNanos);
    table.put(sent.subject(), state);
  }

  void keep(Sent sent) {
    Registration state = state(sent);
    state.register.keep(sent);
    table.put(sent.subject(), state);
  }

  void release(Sent sent, long nanos) {
    Registration state = state(sent);
    state.register.release(sent);
    settle(sent.subject(), state, nanos);
  }

  void excuseOrder(int subscriber) {
    anyOrder.set(subscriber);
  }

  void onStalled(long forNanos) {
    stalledNanos.addLong(stalledNanos.getLong(stalls()) + forNanos);
  }

  /** It changes beliefs alone, so a deferred call may stay so. */
  void onCancelled(Event.Cancelled cancel) {
    Registration state = table.get(cancel.subscriber());
    if (state.believers.containsInt(cancel.mme())) {
      findings.checked(core.replacedIsTold);
    }
    state.onCancelled(cancel.mme());
    settle(cancel.subscriber(), state, cancel.nanos());
  }

  /** An AMF drops the phone at any notice, so none may come behind the answer to its return. */
  void onNotice(Sent notice) {
    Registration state = table.get(notice.subject());
    findings.checked(core.registeredIsNotTold);
    if (state.isSurelyAt(notice.party())) {
      findings.violated(
          core.registeredIsNotTold,
          notice.nanos(),
          notice.subject(),
          () ->
              "#"
                  + notice.party()
                  + " got a notice, and nothing has replaced it "
                  + state.register);
    }
    onCancelled(new Event.Cancelled(notice.nanos(), notice.subject(), notice.party()));
  }

  void onQuiet(long nanos) {
    applyDeferred();
    for (int i = 0; i < conditions.subscribers().count(); i++) {
      int subscriber = conditions.subscribers().first() + i;
      if (anyOrder.get(subscriber)) {
        continue;
      }
      long word = table.word(subscriber);
      if (word == 0 || Registration.isCancelled(word)) {
        checkBeliefs(subscriber, table.get(subscriber), nanos);
      } else if (Registration.isBelieved(word)) {
        findings.checked(core.registeredIsNotTold);
      }
    }
    anyOrder.clear();
  }

  int[] unsettled() {
    applyDeferred();
    return table.unsettled().keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
  }

  boolean awaitsCancels() {
    return table.unsettled().values().stream()
        .anyMatch(state -> state.awaitsCancel(conditions.stragglerNanos()));
  }

  boolean isReprovisioned(int subscriber) {
    return conditions.start() == Conditions.Start.UNKNOWN || reprovisioned.get(index(subscriber));
  }

  private void onWritten(Registration state, Sent sent, Event.Ended ended) {
    boolean registers =
        sent.procedure() == Procedure.REGISTER || sent.procedure() == Procedure.REGISTER_AMF;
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
        sent, creates ? v -> Register.matches(v, Register.MISSING) : v -> v != Register.MISSING)) {
      String found = creates ? "found no subscriber" : "found a deleted subscriber";
      fail(Promise.PROVISIONING_KEPT, state, sent, nanos, found);
    }
    state.register.acknowledged(sent, nanos);
  }

  private void onSeen(Registration state, Sent sent, int value, long nanos) {
    Promise promise = value == Register.MISSING ? Promise.PROVISIONING_KEPT : core.latest;
    findings.checked(promise);
    if (state.register.saw(sent, value, nanos)) {
      if (sent.nanos() > state.lastSeenNanos) {
        state.lastSeen = value;
        state.lastSeenNanos = sent.nanos();
      }
      return;
    }
    if (value >= 0 && state.register.wouldStraggle(value, sent.nanos())) {
      promise = core.noTakeBack;
    } else if (value >= 0 && value == state.failedMme) {
      promise = state.failedAsBusy ? Promise.BUSY_HAS_NO_EFFECT : core.noTakeBack;
    }
    fail(promise, state, sent, nanos, "found " + Register.name(value));
  }

  private void checkBeliefs(int subscriber, Registration state, long nanos) {
    List<Integer> possible = state.possibleValues(conditions.stragglerNanos());
    findings.checked(core.replacedIsTold);
    if (state.awaitsCancel(conditions.stragglerNanos())) {
      findings.violated(
          core.replacedIsTold,
          nanos,
          subscriber,
          () ->
              core.nodes + " " + state.believers + " believe that they serve it " + state.register);
    }
    findings.checked(core.registeredIsNotTold);
    if (state.cancelled.containsAll(possible)) {
      findings.violated(
          core.registeredIsNotTold,
          nanos,
          subscriber,
          () -> core.nodes + " " + possible + " last heard a cancel " + state.register);
    }
  }

  private int stalls() {
    return stalledNanos.size() - 1;
  }

  private void begin(Registration state, Sent sent, int stallsBefore) {
    switch (sent.procedure()) {
      case DISPLACE_MME, DISPLACE_AMF ->
          state.register.beginWrite(sent, core.nobody, stalledNanos.getLong(stallsBefore));
      case REGISTER, REGISTER_AMF ->
          state.register.beginWrite(sent, sent.party(), stalledNanos.getLong(stallsBefore));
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

  /** The whole state of this call's subscriber, which must be put back. */
  private Registration state(Sent sent) {
    Registration state = table.get(sent.subject());
    if (table.hasDeferred(sent.subject())) {
      int stallsBefore = table.stallsBeforeDeferred(sent.subject());
      long call = table.takeDeferred(sent.subject());
      begin(state, call == sent.call() ? sent : requireNonNull(open.get(call)), stallsBefore);
    }
    return state;
  }

  private static boolean mayDefer(Sent sent) {
    return sent.procedure() == Procedure.REGISTER || sent.procedure() == Procedure.QUERY;
  }

  private void applyDeferred() {
    open.forEach(sent -> {
      if (mayDefer(sent)) {
        table.put(sent.subject(), state(sent));
      }
    });
  }

  private void settle(int subscriber, Registration state, long nanos) {
    int tooLate = state.register.forgetReplaced(nanos);
    if (tooLate >= 0) {
      findings.checked(core.noTakeBack);
      state.failedMme = tooLate;
      state.failedAsBusy = false;
    }
    table.put(subscriber, state);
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
