package io.kestrel.check;

import io.kestrel.check.Event.Sent;
import org.agrona.collections.Int2ObjectHashMap;

/** Checks that each MSISDN that moves has one holder at a time, and that queries find that one. */
final class NumberCheck {
  private final Conditions conditions;
  private final Findings findings;
  private final Int2ObjectHashMap<Register> holders = new Int2ObjectHashMap<>();

  NumberCheck(Conditions conditions, Findings findings) {
    this.conditions = conditions;
    this.findings = findings;
  }

  void onSent(Sent sent) {
    Register holder = holders.computeIfAbsent(sent.subject(), this::atStart);
    switch (sent.procedure()) {
      case GIVE_NUMBER, SWAP_NUMBER -> holder.beginWrite(sent, sent.party());
      case RELEASE_NUMBER -> holder.beginWrite(sent, Register.MISSING);
      default -> holder.beginRead(sent);
    }
  }

  void onEnded(Sent sent, Event.Ended ended) {
    Register holder = holders.get(sent.subject());
    if (sent.procedure() == Procedure.QUERY_NUMBER) {
      onRead(holder, sent, ended);
    } else {
      onWritten(holder, sent, ended);
    }
    holder.end(sent);
    holder.forgetReplaced(ended.nanos());
  }

  private void onRead(Register holder, Sent sent, Event.Ended ended) {
    if (ended.outcome() == Outcome.SUCCESS || ended.outcome() == Outcome.USER_UNKNOWN) {
      int value = ended.outcome() == Outcome.SUCCESS ? ended.value() : Register.MISSING;
      findings.checked(Promise.ONE_HOLDER);
      if (!holder.saw(sent, value, ended.nanos())) {
        fail(holder, sent, ended, "a query found " + Register.name(value));
      }
    }
  }

  private void onWritten(Register holder, Sent sent, Event.Ended ended) {
    switch (ended.outcome()) {
      case SUCCESS -> {
        if (sent.procedure() == Procedure.RELEASE_NUMBER) {
          holder.acknowledgedIf(sent, sent.party(), ended.nanos());
          return;
        }
        findings.checked(Promise.ONE_HOLDER);
        if (sent.procedure() == Procedure.GIVE_NUMBER
            && !holder.mayHaveHeld(sent, value -> value < 0 || value == sent.party())) {
          fail(holder, sent, ended, "it was given to #" + sent.party() + " while another had it");
        }
        holder.acknowledged(sent, ended.nanos());
      }
      case REFUSED, USER_UNKNOWN -> {
        if (!holder.refused(sent, ended.nanos())) {
          fail(holder, sent, ended, "a refused change for #" + sent.party() + " was seen");
        }
      }
      case IN_DOUBT, WRONG -> holder.inDoubt(sent, ended.nanos());
    }
  }

  private Register atStart(int number) {
    int first = conditions.subscribers().contains(number) ? number : Register.MISSING;
    boolean known = conditions.start() != Conditions.Start.UNKNOWN;
    return new Register(known ? first : Register.ANY, Long.MAX_VALUE);
  }

  private void fail(Register holder, Sent sent, Event.Ended ended, String what) {
    findings.violated(
        Promise.ONE_HOLDER,
        ended.nanos(),
        () -> "MSISDN " + TestSubscribers.msisdn(sent.subject()) + ": " + what + " " + holder);
  }
}
