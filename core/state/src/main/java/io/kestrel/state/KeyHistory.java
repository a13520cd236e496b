package io.kestrel.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;

/**
 * Whose keys the last entries of a partition have replaced or deleted. With it, a replica that
 * lacks those entries refuses just these SIMs, and authenticates all others.
 */
public final class KeyHistory {
  static final int MOST_ENDS = 2048;

  /** The entry at this index has ended a SIM's keys. */
  public record End(long index, long imsi) {}

  /** Every end that came after one entry, up to a later change of keys. */
  public record Span(long afterIndex, long lastIndex, List<End> ends) implements Encodable {
    /** Keys have changed at this index, and it is not known whose. */
    public static Span unknownUpTo(long index) {
      return new Span(index, index, List.of());
    }

    public static Span decode(Decoder in) {
      return new Span(
          in.getVarLong(),
          in.getVarLong(),
          in.getAll(end -> new End(end.getVarLong(), end.getLong())));
    }

    @Override
    public void encode(Encoder out) {
      out.putVarLong(afterIndex).putVarLong(lastIndex);
      out.putAll(ends, end -> out.putVarLong(end.index).putLong(end.imsi));
    }
  }

  private final LongArrayList indexes = new LongArrayList();
  private final LongArrayList imsis = new LongArrayList();
  private long afterIndex;
  private long lastIndex;

  public KeyHistory(Span first) {
    afterIndex = first.afterIndex;
    append(first);
  }

  /** No end after this entry is missing. */
  public long afterIndex() {
    return afterIndex;
  }

  public long lastIndex() {
    return lastIndex;
  }

  public boolean hasEnded(long imsi, long sinceIndex) {
    for (int at = indexes.size() - 1; at >= 0 && indexes.getLong(at) > sinceIndex; at--) {
      if (imsis.getLong(at) == imsi) {
        return true;
      }
    }
    return false;
  }

  /** As much as is known of what came after an entry. */
  public Span since(long index) {
    List<End> ends = new ArrayList<>();
    for (int at = indexes.size() - 1; at >= 0 && indexes.getLong(at) > index; at--) {
      ends.add(new End(indexes.getLong(at), imsis.getLong(at)));
    }
    return new Span(Math.max(afterIndex, index), lastIndex, ends.reversed());
  }

  /** The span must begin where this history ends. The oldest ends make room. */
  public void append(Span next) {
    for (End end : next.ends) {
      if (indexes.size() == MOST_ENDS) {
        forgetTheOlderHalf();
      }
      indexes.addLong(end.index);
      imsis.addLong(end.imsi);
    }
    lastIndex = next.lastIndex;
  }

  private void forgetTheOlderHalf() {
    afterIndex = indexes.getLong(MOST_ENDS / 2 - 1);
    for (LongArrayList column : List.of(indexes, imsis)) {
      column.wrap(
          Arrays.copyOfRange(column.toLongArray(), MOST_ENDS / 2, MOST_ENDS), MOST_ENDS / 2);
    }
  }
}
