package io.kestrel.operator.transfer;

import io.kestrel.backup.Baselines;
import io.kestrel.backup.HighestSeqs;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The one rule for a restored SEQ: the highest net SEQ of any reading of the IMSI, plus the total
 * surcharge that its partition has now. {@link Baselines} explains the terms.
 */
final class RestoredSeqs {
  final HighestSeqs highest = new HighestSeqs();

  /** Where the partitions stood at the end of each part of the backup. */
  private final Set<Baselines> ends = new HashSet<>();

  private Surcharge surcharge = Surcharge.NONE;

  /** {@code isLatest} says that the part follows all that were added before. */
  void addEnd(Baselines end, Surcharge stated, boolean isLatest) {
    ends.add(end);
    Surcharge last = end.highest().max(stated);
    // With no new total between them, the later one tells whether the surcharge was ended.
    if (last.totalSeqs() > surcharge.totalSeqs()) {
      surcharge = surcharge.max(last);
    } else if (isLatest && last.totalSeqs() == surcharge.totalSeqs()) {
      surcharge = last;
    }
  }

  Surcharge surcharge() {
    return surcharge;
  }

  List<Surcharge> announced() {
    return ends.stream()
        .flatMap(end -> end.partitions().stream())
        .map(Baselines.Baseline::announced)
        .distinct()
        .toList();
  }

  /** The bound at the backup's end. */
  long boundOf(long imsi, long netSeq) {
    return netSeq + totalSeqs(imsi);
  }

  /** What to write for a row with such a bound. The cluster adds the surcharge that is in force. */
  long toWrite(Subscriber row, Baselines cluster) {
    Surcharge now = cluster.of(row.imsi()).surcharge();
    long rise = Math.max(0, now.totalSeqs() - totalSeqs(row.imsi()));
    return Math.max(0, row.seq() + rise - now.seqs());
  }

  private long totalSeqs(long imsi) {
    long total = 0;
    for (Baselines end : ends) {
      total = Math.max(total, end.totalSeqs(imsi));
    }
    return total;
  }
}
