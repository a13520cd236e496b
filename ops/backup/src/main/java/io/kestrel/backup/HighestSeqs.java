package io.kestrel.backup;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/** The highest net SEQ of each IMSI, among those readings whose data is not restored. */
public final class HighestSeqs {
  private static final long NONE = Long.MIN_VALUE;

  /** The lowest bit of a value, which is set once a restored row has taken the SEQ above it. */
  private static final long TAKEN = 1;

  private final Long2LongHashMap seqs = new Long2LongHashMap(NONE);

  public void add(long imsi, long netSeq) {
    seqs.put(imsi, Math.max(seqs.get(imsi), netSeq << 1));
  }

  /** The highest for a row that is restored, whose own reading has this one. */
  public long take(long imsi, long netSeq) {
    long stored = seqs.get(imsi);
    if (stored != NONE) {
      seqs.put(imsi, stored | TAKEN);
    }
    return Math.max(stored >> 1, netSeq);
  }

  /**
   * A tombstone for each IMSI whose SEQ no row has taken by the time that the stream gets to it.
   */
  public Stream<Subscriber> untaken() {
    return seqs.keySet().stream()
        .filter(imsi -> (seqs.get((long) imsi) & TAKEN) == 0)
        .map(imsi ->
            new Subscriber(
                imsi,
                Digits.NONE,
                new byte[0],
                0,
                seqs.get((long) imsi) >> 1,
                "",
                false,
                List.of()));
  }
}
