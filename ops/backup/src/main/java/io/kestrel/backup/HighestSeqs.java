package io.kestrel.backup;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Subscriber;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/** The highest bound of each IMSI in those parts of an archive whose data is not restored. */
public final class HighestSeqs {
  private static final long NONE = Long.MIN_VALUE;

  /** The bits of a bound are inverted once a restored row has taken it. */
  private final Long2LongHashMap seqs = new Long2LongHashMap(NONE);

  public void add(Subscriber row) {
    seqs.put(row.imsi(), Math.max(seqs.get(row.imsi()), row.seq()));
  }

  /** The bound for a row that is restored. Nothing may be added afterwards. */
  public long take(Subscriber row) {
    long stored = seqs.get(row.imsi());
    if (stored == NONE) {
      return row.seq();
    }
    long seq = stored < 0 ? ~stored : stored;
    seqs.put(row.imsi(), ~seq);
    return Math.max(seq, row.seq());
  }

  /**
   * A tombstone for each IMSI whose bound no row has taken by the time that the stream gets to it.
   */
  public Stream<Subscriber> untaken() {
    return seqs.keySet().stream()
        .filter(imsi -> seqs.get((long) imsi) >= 0)
        .map(imsi ->
            new Subscriber(
                imsi, Digits.NONE, new byte[0], 0, seqs.get((long) imsi), "", false, List.of()));
  }
}
