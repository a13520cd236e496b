package io.kestrel.state.ims;

import static io.kestrel.codec.Level.V8;

import io.kestrel.state.entry.Applying;
import io.kestrel.state.ims.ShSubscriptions.Subject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/**
 * Numbers the things that are subscribed to. A full table gives out the numbers that nothing uses.
 */
final class Subjects {
  static final int BITS = 12;
  private static final int MAX = 1 << BITS;

  private final List<Subject> byNumber = new ArrayList<>();
  private final IntArrayList subscriptions = new IntArrayList();

  /** The numbers in the PNRs that are owed, which can outlast their subscriptions. */
  private final Supplier<IntStream> notified;

  Subjects(Supplier<IntStream> notified) {
    this.notified = notified;
  }

  Subject get(int number) {
    return byNumber.get(number);
  }

  int numberOf(Subject known) {
    return byNumber.indexOf(known);
  }

  List<Subject> all() {
    return List.copyOf(byNumber);
  }

  void count(int number, int more) {
    subscriptions.setInt(number, subscriptions.getInt(number) + more);
  }

  void append(Subject subject) {
    byNumber.add(subject);
    subscriptions.addInt(0);
  }

  boolean hasRoomFor(Applying entry, List<Subject> wanted) {
    Stream<Subject> unknown = wanted.stream().filter(each -> !byNumber.contains(each));
    long excess = byNumber.size() + (entry.since(V8) ? unknown.distinct() : unknown).count() - MAX;
    return excess <= 0 || (entry.since(V8) && excess <= unused(wanted).cardinality());
  }

  /**
   * Gives it a number, though none of those that are to be kept. Returns false if there is none.
   */
  boolean admit(Applying entry, Subject subject, List<Subject> kept) {
    if (byNumber.contains(subject)) {
      return true;
    }
    if (byNumber.size() < MAX) {
      append(subject);
      return true;
    }
    int number = entry.since(V8) ? unused(kept).nextSetBit(0) : -1;
    if (number >= 0) {
      byNumber.set(number, subject);
    }
    return number >= 0;
  }

  private BitSet unused(List<Subject> kept) {
    var unused = new BitSet();
    for (int number = 0; number < byNumber.size(); number++) {
      unused.set(number, subscriptions.getInt(number) == 0 && !kept.contains(get(number)));
    }
    notified.get().forEach(unused::clear);
    return unused;
  }
}
