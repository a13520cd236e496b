package io.kestrel.check;

import io.kestrel.aka.Sqn;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Writes a history of subscriber 0, a millisecond for each step. */
final class Story {
  static final Conditions CONDITIONS = Conditions.strict(new Range(0, 4), 500_000_000);
  static final Conditions UNDER_LOAD =
      new Conditions(new Range(0, 1), Conditions.Start.NEW, 0, 0, true, 0.002, false);

  final List<Event> events = new ArrayList<>();
  private long nanos;
  private long calls;

  long send(Procedure procedure, int party, int site) {
    events.add(new Event.Sent(step(), ++calls, procedure, 0, party, site));
    return calls;
  }

  long send(Procedure procedure, int party) {
    return send(procedure, party, 0);
  }

  Story end(long call, Outcome outcome, int value) {
    events.add(new Event.Ended(step(), call, outcome, value));
    return this;
  }

  Story end(long call, Outcome outcome) {
    return end(call, outcome, 0);
  }

  Story call(Procedure procedure, int party, Outcome outcome) {
    return end(send(procedure, party), outcome);
  }

  Story register(int mme) {
    return call(Procedure.REGISTER, mme, Outcome.SUCCESS);
  }

  Story query(int found) {
    return end(send(Procedure.QUERY, 0), Outcome.SUCCESS, found);
  }

  Story cancel(int mme) {
    events.add(new Event.Cancelled(step(), 0, mme));
    return this;
  }

  Story vectors(long call, int ind, long... seqs) {
    long[] sqns = LongStream.of(seqs).map(seq -> Sqn.of(seq, ind)).toArray();
    events.add(new Event.Vectors(step(), call, sqns));
    return this;
  }

  Story fetch(int mme, int ind, long... seqs) {
    return vectors(send(Procedure.AUTHENTICATE, mme), ind, seqs);
  }

  Story challenge(long seq, int ind, Freshness verdict, boolean afterResynchronisation) {
    events.add(new Event.Challenged(step(), 0, Sqn.of(seq, ind), verdict, afterResynchronisation));
    return this;
  }

  Story moveSim() {
    events.add(new Event.SimMoved(step(), 0));
    return this;
  }

  Story mark(Fault fault, int site) {
    events.add(new Event.Marked(step(), fault, site));
    return this;
  }

  Story waitMillis(int millis) {
    nanos += millis * 1_000_000L;
    return this;
  }

  Story waitSeconds(int seconds) {
    return waitMillis(seconds * 1000);
  }

  Story stallSeconds(int seconds) {
    events.add(new Event.Stalled(waitSeconds(seconds).step(), seconds * 1_000_000_000L));
    return this;
  }

  Story heldUp(long call, long forNanos) {
    events.add(new Event.HeldUp(step(), call, forNanos));
    return this;
  }

  Story quiet() {
    events.add(new Event.Quiet(step()));
    return this;
  }

  List<Promise> broken() {
    return broken(CONDITIONS);
  }

  List<Promise> broken(Conditions conditions) {
    return broken(new Checker(conditions));
  }

  List<Promise> broken(Checker checker) {
    events.forEach(checker);
    return checker.verdicts().stream()
        .filter(verdict -> verdict.violations() > 0)
        .map(Verdict::promise)
        .toList();
  }

  private long step() {
    nanos += 1_000_000;
    return nanos;
  }
}
