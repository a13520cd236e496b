package io.kestrel.state.table;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedEvent.Kind;
import io.kestrel.protocol.FeedRecord;
import io.kestrel.protocol.Hashes;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.Chunks;
import io.kestrel.store.Memory;
import io.kestrel.store.RecordRing;
import io.kestrel.store.Rows;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a partition remembers for the change feed. Its marks are replicated, and say with the rows'
 * own indexes what has changed since any entry. Its rings of recent events are this replica's own,
 * and run only once a reader has asked. See journal/change-feed.md.
 */
public final class Journal {
  /** The replica's time. No entry's effect depends on it. */
  public interface Clock {
    long nowNanos();

    /** Whether an entry that is applied now was committed a moment ago. */
    boolean isPrompt();
  }

  // The kinds of its chunks.
  private static final int MARKS = 90;
  private static final int TOUCHES = 91;

  private static final int ROWS_A_MARK = Long.SIZE;

  // Beside each mark: a bit for each row, and the entry after which those bits tell all touches.
  private static final int BITS = 0;
  private static final int SINCE = Long.BYTES;

  /** The bits begin anew after so many entries without a touch, lest they all come to be set. */
  private static final long QUIET_ENTRIES = 1 << 17;

  /** How long ULRs are still recorded for a reader that has gone. */
  private static final long WATCH_NANOS = TimeUnit.MINUTES.toNanos(5);

  public final RecordRing provisioning;

  /** It has the touches too, so that no traffic pushes provisioning out. */
  public final RecordRing registrations;

  private final IntToLongFunction imsis;
  private final Rows touches;

  /** This replica's own. It spares a scan the neighbours of the rows that it saw being touched. */
  private final Rows touchedRows;

  private final Encoder record;
  private long catalogueIndex;
  private long lossMark;
  private @Nullable Clock clock;
  private boolean keepsItems;
  private long watchedNanos;

  /** This replica's own. A snapshot does not have it. */
  private long swapIndex = Long.MAX_VALUE;

  Journal(Memory memory, IntToLongFunction imsis) {
    this.imsis = imsis;
    provisioning = new RecordRing(memory);
    registrations = new RecordRing(memory);
    touches = new Rows(Long.BYTES, memory);
    touchedRows = new Rows(2 * Long.BYTES, memory);
    record = new Encoder(0);
  }

  /** Keeps the events that this reader wants, from the next entry on. */
  public void watch(Feed reader, long appliedIndex, long ringBytes, Clock replicaClock) {
    provisioning.growTo(ringBytes / 4);
    registrations.growTo(ringBytes);
    clock = replicaClock;
    swapIndex = Math.min(swapIndex, appliedIndex);
    keepsItems = reader.partition() == Feed.CATALOGUE_PARTITION;
    if (!provisioning.isOpen()) {
      provisioning.beginAfter(appliedIndex);
    }
    if (reader.scope() != Feed.Scope.PROVISIONING) {
      watchedNanos = replicaClock.nowNanos();
      if (!registrations.isOpen()) {
        registrations.beginAfter(appliedIndex);
      }
    }
  }

  /**
   * Begins a record, which the caller completes and adds to the ring. Returns null if the ring
   * keeps none now. A replica that lags would give the event a wrong time, so it leaves a gap.
   */
  public @Nullable Encoder begin(RecordRing ring, long index, Kind kind, long imsi) {
    if (!ring.isOpen()) {
      return null;
    }
    long nowNanos = Objects.requireNonNull(clock).nowNanos();
    if (ring == registrations && nowNanos - watchedNanos > WATCH_NANOS) {
      ring.close();
      return null;
    }
    if (!clock.isPrompt()) {
      ring.beginAfter(index);
      return null;
    }
    record.clear();
    return FeedRecord.putHead(record, index, nowNanos, false, kind, imsi);
  }

  public void onProvisioned(Applying entry, Kind kind, long imsi, Encodable body) {
    Encoder out = begin(provisioning, entry.index(), kind, imsi);
    if (out != null) {
      provisioning.add(entry.index(), out.put(body));
    }
  }

  public void onItem(Applying entry, Kind kind, Encodable body) {
    if (entry.since(Level.V7)) {
      catalogueIndex = entry.index();
      if (keepsItems) {
        onProvisioned(entry, kind, Digits.NONE, body);
      }
    }
  }

  /**
   * Notes that something other than a put or a deletion has changed what a backup holds of a row.
   * {@link LastWrites} cannot serve for that, since late writes yield to it.
   */
  public void touch(Applying entry, int row) {
    touch(entry, row, Level.V7);
  }

  /** The ring is this replica's own, but only entries of that level may leave a mark. */
  void touch(Applying entry, int row, Level first) {
    if (entry.since(first)) {
      mark(row, entry.index());
    }
    Encoder out = begin(registrations, entry.index(), Kind.ROW, imsis.applyAsLong(row));
    if (out != null) {
      registrations.add(entry.index(), out);
    }
  }

  /** No later entry has touched this row. This one may have touched only a neighbour. */
  public long touchedIndex(int row) {
    int mark = row / ROWS_A_MARK;
    long bits = mark < touchedRows.size() ? touchedRows.getLong(mark, BITS) : 0;
    if (bits != 0 && (bits & 1L << row % ROWS_A_MARK) == 0) {
      return touchedRows.getLong(mark, SINCE);
    }
    return mark < touches.size() ? touches.getLong(mark, 0) : 0;
  }

  private void mark(int row, long index) {
    int mark = row / ROWS_A_MARK;
    touches.growTo(mark + 1);
    touchedRows.growTo(mark + 1);
    long lastIndex = touches.getLong(mark, 0);
    long bits = index - lastIndex > QUIET_ENTRIES ? 0 : touchedRows.getLong(mark, BITS);
    if (bits == 0) {
      touchedRows.putLong(mark, SINCE, lastIndex);
    }
    touchedRows.putLong(mark, BITS, bits | 1L << row % ROWS_A_MARK);
    touches.putLong(mark, 0, index);
  }

  public void onStepOfSwap(Applying entry) {
    swapIndex = entry.index();
  }

  /** No later entry was a step of a SIM swap. */
  public long swapIndex() {
    return swapIndex;
  }

  public long catalogueIndex() {
    return catalogueIndex;
  }

  /**
   * Changes may have been lost, and their indexes given to others. {@code name} tells losses apart.
   */
  public void onLoss(long name) {
    lossMark = Hashes.mix(lossMark + name);
  }

  /**
   * Names the log in which indexes count. {@code foundingId} tells one cluster's from another's.
   */
  public int history(long foundingId) {
    return (int) Hashes.mix(foundingId + lossMark) | 1;
  }

  public void save(Chunks chunks) {
    chunks.add(MARKS, out -> out.putLong(catalogueIndex).putLong(lossMark));
    chunks.addRows(TOUCHES, touches);
  }

  /** Returns false if the kind of chunk is another's. */
  public boolean load(int kind, Decoder in) {
    if (kind == MARKS) {
      catalogueIndex = in.getLong();
      lossMark = in.getLong();
    } else if (kind == TOUCHES) {
      touches.load(in);
    }
    return kind == MARKS || kind == TOUCHES;
  }

  public void close() {
    provisioning.close();
    registrations.close();
    touches.close();
    touchedRows.close();
  }
}
