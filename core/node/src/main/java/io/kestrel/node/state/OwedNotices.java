package io.kestrel.node.state;

import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The notices that are owed, by subscriber. Each stays until it is answered or overtaken. MMEs that
 * die with their site are owed millions, so they are chained rows off the heap. Rows count from 1,
 * and a free one has the id 0.
 *
 * <pre>0 IMSI   8 id   16 carrier   24 answer index   32 SMS centre   40 target   44 next row, kind
 * </pre>
 */
public final class OwedNotices {
  private static final int ID = 8;
  private static final int CARRIER = 16;
  private static final int ANSWER_INDEX = 24;
  private static final int CENTRE = 32;
  private static final int TARGET = 40;
  private static final int NEXT_AND_KIND = 44;
  private static final int ROW_BYTES = 48;
  private static final int KIND_BITS = 2;
  private static final int NONE = 0;
  private static final int LEAST_BUCKETS = 64;
  private static final Owed.Kind[] KINDS = Owed.Kind.values();

  /** Hears of each change as it is applied. */
  public interface Listener {
    void onOwed(Owed notice);

    void onEnded(Owed notice);
  }

  private final Catalogue<Host> targets =
      new Catalogue<>(Integer.MAX_VALUE, Host::fingerprint, UnaryOperator.identity());
  private final Long2ObjectHashMap<Withdrawn> withdrawnById = new Long2ObjectHashMap<>();
  private final Rows rows;
  private final Listener listener;
  private int[] buckets = new int[LEAST_BUCKETS];
  private int firstFree = NONE;
  private int size;
  long lastId;

  OwedNotices(Memory memory, Listener listener) {
    this.listener = listener;
    rows = new Rows(ROW_BYTES, memory);
  }

  public int size() {
    return size;
  }

  public List<Owed> all() {
    List<Owed> all = new ArrayList<>(size);
    for (int row = 1; row < rows.size(); row++) {
      if (rows.getLong(row, ID) != 0) {
        all.add(read(row));
      }
    }
    return all;
  }

  /** A copy, so a caller may walk it while it adds and removes. */
  public List<Owed> of(long imsi) {
    List<Owed> found = List.of();
    for (int row = buckets[bucketOf(imsi)]; row != NONE; row = next(row)) {
      if (rows.getLong(row, 0) == imsi) {
        found = new ArrayList<>(found);
        found.add(read(row));
      }
    }
    return found;
  }

  void add(Owed notice) {
    load(notice);
    listener.onOwed(notice);
  }

  void load(Owed notice) {
    if (++size > buckets.length) {
      rehash(2 * buckets.length);
    }
    int row = takeFreeRow();
    rows.putLong(row, 0, notice.imsi());
    rows.putLong(row, ID, notice.id());
    rows.putLong(row, CARRIER, notice.carrier());
    rows.putLong(row, ANSWER_INDEX, notice.answerIndex());
    rows.putLong(row, CENTRE, notice.centreAddress());
    rows.putInt(row, TARGET, targets.acquire(notice.target()));
    rows.putInt(row, NEXT_AND_KIND, notice.kind().ordinal());
    if (notice.kind() == Owed.Kind.UPDATE) {
      withdrawnById.put(notice.id(), notice.withdrawn());
    }
    link(row);
  }

  void remove(long imsi, long id) {
    int before = NONE;
    int row = buckets[bucketOf(imsi)];
    while (row != NONE && rows.getLong(row, ID) != id) {
      before = row;
      row = next(row);
    }
    if (row == NONE) {
      return;
    }
    Owed notice = read(row);
    if (before == NONE) {
      buckets[bucketOf(imsi)] = next(row);
    } else {
      setNext(before, next(row));
    }
    free(row);
    listener.onEnded(notice);
  }

  /**
   * Drops all that is owed to a peer that will never return, and says how many notices that was.
   */
  int forget(long hostKey) {
    List<Owed> owed = all().stream().filter(notice -> notice.target().key() == hostKey).toList();
    owed.forEach(notice -> remove(notice.imsi(), notice.id()));
    return owed.size();
  }

  long bytes() {
    return rows.bytes();
  }

  void close() {
    rows.close();
    buckets = new int[LEAST_BUCKETS];
    firstFree = NONE;
  }

  private Owed read(int row) {
    long id = rows.getLong(row, ID);
    Owed.Kind kind = KINDS[rows.getInt(row, NEXT_AND_KIND) & (1 << KIND_BITS) - 1];
    return new Owed(
        id,
        rows.getLong(row, 0),
        kind,
        targets.get(rows.getInt(row, TARGET)),
        rows.getLong(row, CARRIER),
        rows.getLong(row, ANSWER_INDEX),
        kind == Owed.Kind.UPDATE ? withdrawnById.get(id) : Withdrawn.NOTHING,
        rows.getLong(row, CENTRE));
  }

  private int takeFreeRow() {
    if (firstFree == NONE) {
      rows.growTo(1);
      return rows.append();
    }
    int row = firstFree;
    firstFree = next(row);
    return row;
  }

  private void free(int row) {
    targets.release(rows.getInt(row, TARGET));
    if (!withdrawnById.isEmpty()) {
      withdrawnById.remove(rows.getLong(row, ID));
    }
    rows.putLong(row, ID, 0);
    setNext(row, firstFree);
    firstFree = row;
    if (--size == 0 && buckets.length > LEAST_BUCKETS) {
      close();
    }
  }

  private void rehash(int bucketCount) {
    buckets = new int[bucketCount];
    for (int row = 1; row < rows.size(); row++) {
      if (rows.getLong(row, ID) != 0) {
        link(row);
      }
    }
  }

  private void link(int row) {
    int bucket = bucketOf(rows.getLong(row, 0));
    setNext(row, buckets[bucket]);
    buckets[bucket] = row;
  }

  private int next(int row) {
    return rows.getInt(row, NEXT_AND_KIND) >>> KIND_BITS;
  }

  private void setNext(int row, int next) {
    int kind = rows.getInt(row, NEXT_AND_KIND) & (1 << KIND_BITS) - 1;
    rows.putInt(row, NEXT_AND_KIND, next << KIND_BITS | kind);
  }

  private int bucketOf(long imsi) {
    return (int) Hashes.mix(imsi) & buckets.length - 1;
  }
}
