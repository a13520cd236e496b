package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Refusal;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import io.kestrel.store.Column;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One application's last writes to each subscriber, by rows. They outlast a deletion. */
public final class RecentWrites {
  private static final int KEY_BITS = 36;

  /** The entry of the last. */
  private static final Column INDEX = Column.at(0, 44);

  // Parts of their request keys.
  private static final Column LAST = INDEX.next(KEY_BITS);
  private static final Column SECOND = LAST.next(KEY_BITS);
  private static final Column THIRD = SECOND.next(KEY_BITS);

  public final Rows rows;

  /** The kind of the chunk of {@link #earlier}. */
  private final int earlierChunk;

  /** The keys that have dropped out of their rows while recent. Null until one has. */
  private @Nullable EarlierRequests earlier;

  public RecentWrites(int earlierChunk, Memory memory) {
    this.earlierChunk = earlierChunk;
    rows = new Rows(THIRD.end(), memory);
  }

  public long index(int row) {
    return row < rows.size() ? rows.get(row, INDEX) : 0;
  }

  /**
   * Why a write must yield, or null if it is in time. It is late if it has taken effect before, or
   * may be older than the entry at {@code lastIndex}. It then passes only if it would change
   * nothing.
   */
  public @Nullable Refusal refusal(
      Applying entry,
      int row,
      long requestKey,
      boolean mayBeACopy,
      long lastIndex,
      BooleanSupplier changesNothing) {
    boolean repeats = has(entry, row, requestKey);
    if (mayBeACopy) {
      entry.ageAsRetransmission();
    }
    if ((!repeats && lastIndex <= entry.stragglerIndex()) || changesNothing.getAsBoolean()) {
      return null;
    }
    return repeats || mayBeACopy ? Refusal.OLD_COPY : Refusal.STRAGGLER;
  }

  boolean has(Applying entry, int row, long requestKey) {
    long key = partOf(requestKey);
    return isRecent(entry, row)
        && (rows.get(row, LAST) == key
            || rows.get(row, SECOND) == key
            || rows.get(row, THIRD) == key
            || (earlier != null
                && earlier.indexOf(nameOf(row, key)) > Math.max(0, entry.expiredIndex())));
  }

  public void add(Applying entry, int row, long requestKey) {
    rows.growTo(row + 1);
    if (!has(entry, row, requestKey)) {
      boolean recent = isRecent(entry, row);
      if (recent && rows.get(row, THIRD) != 0 && entry.since(Level.V10)) {
        earlier().add(entry.index(), nameOf(row, rows.get(row, THIRD)), entry.index());
      }
      rows.put(row, THIRD, recent ? rows.get(row, SECOND) : 0);
      rows.put(row, SECOND, recent ? rows.get(row, LAST) : 0);
      rows.put(row, LAST, partOf(requestKey));
    }
    rows.put(row, INDEX, entry.index());
  }

  /** Its owner saves the rows. */
  public void saveEarlier(Chunks chunks) {
    if (earlier != null) {
      chunks.add(earlierChunk, earlier::save);
    }
  }

  /** Returns false if the kind of chunk is another's. */
  public boolean loadEarlier(int chunk, Decoder in) {
    if (chunk == earlierChunk) {
      earlier().load(in);
    }
    return chunk == earlierChunk;
  }

  public long bytes() {
    return (long) rows.size() * THIRD.end();
  }

  /** RFC 6733 3: a sender may use an End-to-End id again after 4 minutes. */
  private boolean isRecent(Applying entry, int row) {
    return index(row) > Math.max(0, entry.expiredIndex());
  }

  private EarlierRequests earlier() {
    if (earlier == null) {
      earlier = new EarlierRequests();
    }
    return earlier;
  }

  private static long nameOf(int row, long key) {
    return (long) row << KEY_BITS | key;
  }

  private static long partOf(long requestKey) {
    return requestKey >>> Long.SIZE - KEY_BITS;
  }
}
