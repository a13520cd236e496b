package io.kestrel.state.eps;

import io.kestrel.protocol.ServingNode;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What this replica knows of the last entries that moved a subscriber's registered index: which
 * were mere reports, and when it asked for and answered its own. It places a late request among
 * them. No entry's effect depends on them, and no snapshot has them.
 */
public final class RecentRegistrations {
  private static final int COUNT = 256;

  /** One such entry. */
  public static final class Stamp {
    long index;

    /** The subscriber's registered index before it. */
    long replacedIndex;

    /** A NOR or an RDR. Any other that is kept was proposed here. */
    public boolean report;

    /** A report's subscriber. */
    long imsi;

    /** A ULR that would have left no trace of a PUR just before it. */
    public boolean registersAnew;

    /** The MME before such a ULR, or 0. */
    public long formerHostKey;

    /** When its request was first proposed. It may have waited for a notice since. */
    public long askedNanos;

    public long appliedNanos;
  }

  private final @Nullable Stamp[] kept = new Stamp[COUNT];
  private Stamp last = new Stamp();
  private int next;

  /** Every report after this entry is kept. */
  private long completeIndex = Long.MAX_VALUE;

  /** It is forgotten at the next one, unless it is kept. */
  void add(long index, long replacedIndex) {
    completeIndex = Math.min(completeIndex, index - 1);
    last.index = index;
    last.replacedIndex = replacedIndex;
    last.report = false;
    last.registersAnew = false;
  }

  void onRegisteredAnew(@Nullable ServingNode former) {
    last.registersAnew = true;
    last.formerHostKey = former == null ? 0 : former.host().key();
  }

  void keepAsReport(long imsi) {
    last.imsi = imsi;
    last.report = true;
    keep();
  }

  /** An entry that this replica proposed has just been applied. */
  public void keepIfAt(long index, long askedNanos, long appliedNanos) {
    if (last.index == index) {
      last.askedNanos = askedNanos;
      last.appliedNanos = appliedNanos;
      keep();
    }
  }

  public @Nullable Stamp at(long index) {
    for (int age = 1; age <= COUNT; age++) {
      Stamp stamp = kept[(next - age + COUNT) % COUNT];
      if (stamp == null || stamp.index < index) {
        return null;
      }
      if (stamp.index == index) {
        return stamp;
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
    return completeIndex > afterIndex
        || Arrays.stream(kept)
            .anyMatch(
                one -> one != null && one.report && one.imsi == imsi && one.index > afterIndex);
  }

  private void keep() {
    Stamp oldest = kept[next];
    if (oldest != null && oldest.report) {
      completeIndex = oldest.index;
    }
    kept[next] = last;
    last = oldest == null ? new Stamp() : oldest;
    next = (next + 1) % COUNT;
  }
}
