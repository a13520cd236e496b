package io.kestrel.state.eps;

import io.kestrel.protocol.ServingNode;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What this replica knows of the last entries that moved a subscriber's registered index: which
 * were mere reports, and when it asked for and answered its own. It places a late request among
 * them. No entry's effect depends on them, and no snapshot has them.
 *
 * <pre>
 * a slot:  0 index, kind   1 replaced index   2 a report's IMSI, or the MME before a ULR
 *          3 when it was asked for   4 when it was applied
 * </pre>
 */
public final class RecentRegistrations {
  private static final int COUNT = 256;

  private static final int INDEX_AND_KIND = 0;
  private static final int REPLACED_INDEX = 1;
  private static final int SUBJECT = 2;
  private static final int ASKED = 3;
  private static final int APPLIED = 4;
  private static final int WORDS = 5;

  // The kinds of slot. Any other is 0.
  private static final int REPORT = 1;
  private static final int ANEW = 2;
  private static final int KIND_BITS = 2;

  /**
   * One such entry.
   *
   * @param replacedIndex the subscriber's registered index before it
   * @param report a NOR or an RDR. Any other that is kept was proposed here.
   * @param registersAnew a ULR that would have left no trace of a PUR just before it
   * @param formerHostKey the MME before such a ULR, or 0
   * @param askedNanos when its request was first proposed. It may have waited for a notice since.
   */
  public record Stamp(
      long replacedIndex,
      boolean report,
      boolean registersAnew,
      long formerHostKey,
      long askedNanos,
      long appliedNanos) {}

  private final long[] kept = new long[COUNT * WORDS];
  private int next;

  /** How many of the slots are reports. The next slot need not be read while there is none. */
  private int reports;

  // The last one, until it is kept.
  private long lastIndex;
  private long lastReplacedIndex;
  private int lastKind;
  private long lastSubject;

  /** Every report after this entry is kept. */
  private long completeIndex = Long.MAX_VALUE;

  /** It is forgotten at the next one, unless it is kept. */
  void add(long index, long replacedIndex) {
    completeIndex = Math.min(completeIndex, index - 1);
    lastIndex = index;
    lastReplacedIndex = replacedIndex;
    lastKind = 0;
  }

  void onRegisteredAnew(@Nullable ServingNode former) {
    lastKind = ANEW;
    lastSubject = former == null ? 0 : former.host().key();
  }

  void keepAsReport(long imsi) {
    lastKind = REPORT;
    lastSubject = imsi;
    keep(0, 0);
    reports++;
  }

  /** An entry that this replica proposed has just been applied. */
  public void keepIfAt(long index, long askedNanos, long appliedNanos) {
    if (lastIndex == index) {
      keep(askedNanos, appliedNanos);
    }
  }

  public @Nullable Stamp at(long index) {
    for (int age = 1; age <= COUNT && index > 0; age++) {
      int at = (next - age & COUNT - 1) * WORDS;
      if (indexAt(at) < index) {
        return null;
      }
      if (indexAt(at) == index) {
        return new Stamp(
            kept[at + REPLACED_INDEX],
            is(REPORT, at),
            is(ANEW, at),
            is(ANEW, at) ? kept[at + SUBJECT] : 0,
            kept[at + ASKED],
            kept[at + APPLIED]);
      }
    }
    return null;
  }

  /**
   * Goes back from a subscriber's registered index to the first that is not known to be harmless.
   * Returns 0 if there is none after {@code knownIndex}.
   */
  public long obstacle(long registeredIndex, long knownIndex, Predicate<Stamp> harmless) {
    long index = registeredIndex;
    while (index > knownIndex) {
      Stamp stamp = at(index);
      if (stamp == null || !harmless.test(stamp)) {
        return index;
      }
      index = stamp.replacedIndex;
    }
    return 0;
  }

  public boolean mayHaveReport(long imsi, long afterIndex) {
    boolean found = completeIndex > afterIndex;
    for (int at = 0; at < kept.length && !found; at += WORDS) {
      found = is(REPORT, at) && kept[at + SUBJECT] == imsi && indexAt(at) > afterIndex;
    }
    return found;
  }

  private void keep(long askedNanos, long appliedNanos) {
    int at = next * WORDS;
    if (reports > 0 && is(REPORT, at)) {
      completeIndex = indexAt(at);
      reports--;
    }
    kept[at + INDEX_AND_KIND] = lastIndex << KIND_BITS | lastKind;
    kept[at + REPLACED_INDEX] = lastReplacedIndex;
    kept[at + SUBJECT] = lastSubject;
    kept[at + ASKED] = askedNanos;
    kept[at + APPLIED] = appliedNanos;
    next = next + 1 & COUNT - 1;
    lastIndex = 0;
  }

  private long indexAt(int at) {
    return kept[at + INDEX_AND_KIND] >>> KIND_BITS;
  }

  private boolean is(int kind, int at) {
    return (kept[at + INDEX_AND_KIND] & kind) != 0;
  }
}
