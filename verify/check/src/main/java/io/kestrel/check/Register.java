package io.kestrel.check;

import io.kestrel.check.Event.Sent;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks on line that the reads and writes of one value are linearizable. A write and the reads
 * that saw it must be adjacent in any order, so a history is wrong when two such groups must each
 * come before the other. That is exact while each read can have seen only one write. A read that
 * several could explain constrains the others less, so no correct history is ever rejected.
 */
final class Register {
  /** Values of 0 and above are MMEs or subscribers; -1 is {@link Event#ABSENT}. */
  static final int MISSING = -2;

  /** A first value that is not known, except that it is not MISSING. */
  static final int ANY_PRESENT = -3;

  static final int ANY = -4;

  /** A change in doubt either takes effect within this time of being given up, or never. */
  private static final long DOUBT_NANOS = 120_000_000_000L;

  private record Call(Sent sent, @Nullable Write write) {}

  private final long stragglerNanos;
  private final Write settled = new Write(ANY, Write.LONG_AGO);
  private final List<Write> writes = new ArrayList<>(3);
  private final ArrayDeque<Call> open = new ArrayDeque<>(1);

  /**
   * Starts from a settled value.
   *
   * @param stragglerNanos writes of 0 and above that were sent further apart keep their order
   */
  Register(int value, long stragglerNanos) {
    this.stragglerNanos = stragglerNanos;
    settleOn(value);
  }

  /** Forgets all else. */
  void settleOn(int value) {
    settled.value = value;
    settled.latestStartNanos = Write.LONG_AGO;
    settled.inForce(Write.LONG_AGO, Write.LONG_AGO);
    settled.closedNanos = Write.LONG_AGO;
    open.clear();
    writes.clear();
    writes.add(settled);
  }

  void beginRead(Sent sent) {
    open.add(new Call(sent, null));
  }

  void beginWrite(Sent sent, int value) {
    var write = new Write(value, sent.nanos());
    writes.add(write);
    open.add(new Call(sent, write));
  }

  /** Begins a write to which the rule on stragglers applies, after this much stalling in all. */
  void beginWrite(Sent sent, int value, long stalledNanos) {
    beginWrite(sent, value);
    writes.getLast().runningNanos -= stalledNanos;
  }

  void allowDelay(Sent sent, long nanos) {
    keptFor(sent).forEach(write -> write.allowedNanos += nanos);
  }

  void heldUp(Sent sent, long forNanos) {
    writeOf(sent).allowedNanos = forNanos;
  }

  void keep(Sent sent) {
    writeOf(sent).keptFor = sent;
  }

  void release(Sent sent) {
    keptFor(sent).forEach(write -> write.keptFor = null);
  }

  /** There is none once the write has been refused, or has become the settled value. */
  private List<Write> keptFor(Sent sent) {
    return writes.stream().filter(write -> sent.equals(write.keptFor)).toList();
  }

  /** Whether another write of the same value is in doubt, and may yet come after this one. */
  boolean hasStraggler(Sent sent) {
    Write own = writeOf(sent);
    for (Write write : writes) {
      if (write != own && write.value == own.value && !write.certain && !isFarApart(write, own)) {
        return true;
      }
    }
    return false;
  }

  /** Returns false if no write explains what the call saw. */
  boolean saw(Sent sent, int value, long nanos) {
    Write only = null;
    int candidates = 0;
    for (Write write : writes) {
      if (!write.witness && matches(write.value, value) && fits(write, value, sent, nanos)) {
        only = write;
        candidates++;
      }
    }
    if (only != null && candidates == 1) {
      only.value = value;
      only.inForce(sent.nanos(), nanos);
    } else if (candidates > 1) {
      addWitness(value, sent.nanos(), nanos);
    }
    return candidates > 0;
  }

  /** The write took effect. */
  void acknowledged(Sent sent, long nanos) {
    Write write = writeOf(sent);
    write.inForce(sent.nanos(), nanos);
    write.closedNanos = nanos;
  }

  /** The write has taken effect by now, or it never will. */
  void possiblyDone(Sent sent, long nanos) {
    Write write = writeOf(sent);
    write.earliestEndNanos = Math.min(write.earliestEndNanos, nanos);
    write.closedNanos = nanos;
  }

  void inDoubt(Sent sent, long nanos) {
    possiblyDone(sent, nanos + DOUBT_NANOS);
    writeOf(sent).closedNanos = nanos;
  }

  /** The write has no effect. Returns false if it has been seen all the same. */
  boolean refused(Sent sent, long nanos) {
    Write write = writeOf(sent);
    write.closedNanos = nanos;
    return !write.certain && writes.remove(write);
  }

  /** Settles an acknowledged write that takes effect only if the value was the expected one. */
  void acknowledgedIf(Sent sent, int expected, long nanos) {
    int result = writeOf(sent).value;
    if (!mayHaveHeld(sent, value -> value != expected && value != result)) {
      // Either it took effect or the value was the same already, unless it raced a write.
      if (writes.stream().allMatch(w -> w.value == result || w.earliestEndNanos < sent.nanos())) {
        acknowledged(sent, nanos);
        return;
      }
    }
    boolean possible = mayHaveHeld(sent, value -> matches(value, expected));
    if (possible || !refused(sent, nanos)) {
      possiblyDone(sent, nanos);
    }
  }

  /** Whether some other write, with such a value, may have been in force during this call. */
  boolean mayHaveHeld(Sent sent, IntPredicate such) {
    Write own = writeOf(sent);
    for (Write write : writes) {
      if (write != own
          && !write.witness
          && such.test(write.value)
          && !isSuperseded(write, sent.nanos())) {
        return true;
      }
    }
    return false;
  }

  void end(Sent sent) {
    open.remove(callOf(sent));
  }

  /**
   * Forgets the writes that no open or later call can see.
   *
   * @return the value of a write in doubt that is now too late to take effect, or ABSENT
   */
  int forgetReplaced(long nanos) {
    // A call that is sent later in this same instant still comes after all that has ended.
    long horizonNanos = open.isEmpty() ? nanos + 1 : open.element().sent().nanos();
    int tooLate = Event.ABSENT;
    for (int i = writes.size() - 1; i >= 0; i--) {
      Write write = writes.get(i);
      if (!write.isOpen() && write.keptFor == null && isSuperseded(write, horizonNanos)) {
        writes.remove(i);
        tooLate = write.certain || write.value < 0 ? tooLate : write.value;
      }
    }
    return tooLate;
  }

  /** The writes that may still be in force, with the witnesses. */
  List<Write> writes() {
    return writes;
  }

  boolean isSettled() {
    return open.isEmpty() && writes.size() == 1;
  }

  /** Whether {@link #settleOn} with the value of its one write would say all that it knows. */
  boolean isCertain() {
    return isSettled() && writes.getFirst().certain && !writes.getFirst().witness;
  }

  /** Whether only the rule on stragglers keeps a write of this value from explaining a read. */
  boolean wouldStraggle(int value, long sentNanos) {
    return writes.stream()
        .filter(w -> w.value == value && !w.witness)
        .anyMatch(w ->
            writes.stream()
                .noneMatch(o ->
                    o != w
                        && o.certain
                        && w.earliestEndNanos < o.latestStartNanos
                        && o.earliestEndNanos < sentNanos));
  }

  static boolean matches(int written, int seen) {
    return written == seen || written == ANY || written == ANY_PRESENT && seen != MISSING;
  }

  private boolean fits(Write write, int value, Sent read, long nanos) {
    long end = Math.min(write.earliestEndNanos, nanos);
    long start = Math.max(write.latestStartNanos, read.nanos());
    for (Write other : writes) {
      if (other != write
          && other.certain
          && !(other.witness && other.value == value)
          && (end < other.latestStartNanos || outruns(write, other))
          && (other.earliestEndNanos < start || outruns(other, write))) {
        return false;
      }
    }
    return true;
  }

  private boolean isSuperseded(Write write, long byNanos) {
    for (Write other : writes) {
      if (other != write
          && other.certain
          && other.earliestEndNanos < byNanos
          && !(other.witness && !write.witness && matches(write.value, other.value))
          && (write.earliestEndNanos < other.latestStartNanos || outruns(write, other))) {
        return true;
      }
    }
    return false;
  }

  /** Whether the first was sent so long before the second that it may not take effect after it. */
  private boolean outruns(Write first, Write second) {
    return first.value >= 0
        && second.value >= 0
        && first.value != second.value
        && !first.witness
        && !second.witness
        && isFarApart(first, second);
  }

  private boolean isFarApart(Write first, Write second) {
    return second.runningNanos - first.runningNanos - first.allowedNanos > stragglerNanos;
  }

  /** Overlapping reads say little more than one does, so a busy subscriber keeps few. */
  private void addWitness(int value, long fromNanos, long toNanos) {
    for (Write write : writes) {
      if (write.witness && write.value == value && write.earliestEndNanos >= fromNanos) {
        return;
      }
    }
    var witness = new Write(value, fromNanos);
    witness.witness = true;
    witness.inForce(fromNanos, toNanos);
    witness.closedNanos = toNanos;
    writes.add(witness);
  }

  private Write writeOf(Sent sent) {
    Write write = callOf(sent).write();
    if (write == null) {
      throw new IllegalArgumentException(sent + " changes nothing");
    }
    return write;
  }

  private Call callOf(Sent sent) {
    for (Call call : open) {
      if (call.sent().call() == sent.call()) {
        return call;
      }
    }
    throw new IllegalArgumentException(sent + " is not open");
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    for (Write write : writes) {
      text.append(text.isEmpty() ? "" : "; ").append(name(write.value));
      if (write.sentNanos == Write.LONG_AGO) {
        text.append(" from earlier");
        continue;
      }
      text.append(write.witness ? " seen from " : " sent at ");
      text.append(Findings.seconds(write.sentNanos));
      text.append(
          write.certain
              ? ", in force by " + Findings.seconds(write.earliestEndNanos)
              : ", in doubt");
    }
    return "[" + text + "]";
  }

  static String name(int value) {
    return switch (value) {
      case Event.ABSENT, Event.NO_AMF -> "absent";
      case MISSING -> "unknown user";
      case ANY, ANY_PRESENT -> "any";
      default -> "#" + value;
    };
  }
}
