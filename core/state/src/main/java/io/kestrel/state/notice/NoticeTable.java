package io.kestrel.state.notice;

import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ToNode;
import io.kestrel.store.KeyIndex;
import io.kestrel.store.Lookahead;
import io.kestrel.store.Memory;
import io.kestrel.store.Rows;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The notices of a partition, chained by IMSI. MMEs that die with their site are owed millions, so
 * they are rows off the heap. Rows count from 1, and each replica numbers them for itself. Whoever
 * looks for a row, by its IMSI or among all, first has the {@link FreshCancels} moved in that it
 * could find.
 *
 * <pre>
 *  0 IMSI   8 id   16 carrier   24 answer index   32 topic   40 next row   44 kind, debt
 * 46 failures, wear
 * </pre>
 */
public final class NoticeTable {
  public static final int NONE = 0;

  static final long NO_TOPIC = Digits.NONE;

  private static final long ANY_HOST = ToNode.Reaches.ANY_HOST;
  static final long NOBODY = Long.MIN_VALUE;

  private static final int ID = 8;
  private static final int CARRIER = 16;
  private static final int ANSWER_INDEX = 24;
  private static final int TOPIC = 32;
  private static final int NEXT = 40;
  private static final int KIND = 44;
  private static final int FAILURES = 46;
  private static final int ROW_BYTES = 48;
  private static final int OWED = 1 << 8;
  private static final int INSISTENT = 1 << 9;
  private static final int HELD = 1 << 10;
  private static final int ACCEPTED_ONCE = 1 << 11;
  private static final int OVERDUE = 1 << 12;
  private static final int PURGED = 1 << 13;
  private static final int LEAST_PLACES = 64;
  private static final int WORD_SHIFT = 6;

  /** A table that has grown past this gives its memory back when it is empty. */
  private static final int USUAL_PLACES = 4096;

  /** Each other subscriber's row in a chain is a cache miss. A huge table saves memory instead. */
  private static final int BUCKETS_A_PLACE = 4;

  private static final int MOST_SPARSE_BUCKETS = 1 << 17;

  private static final Owed.Kind[] KINDS = Owed.Kind.values();

  private final Int2ObjectHashMap<Withdrawn> withdrawn = new Int2ObjectHashMap<>();
  private final Int2IntHashMap availableUntil = new Int2IntHashMap(Notice.Alert.NO_TIME);
  final FreshCancels fresh;
  private final LiveCopies copies;
  private final Memory memory;
  final Rows rows;

  /**
   * The low half of each is its first row. The high half has one bit, chosen by the hash, for each
   * IMSI that has joined since it was last empty. So the search for an absent IMSI seldom reads a
   * row.
   */
  private long[] buckets = new long[LEAST_PLACES];

  /**
   * A bit for each bucket that has rows. Unlike the buckets, these stay in the processor's cache.
   */
  private long[] filled = new long[LEAST_PLACES / Long.SIZE];

  /** Kept here, since the array's length lies in another cache line than most of its buckets. */
  private int bucketMask = LEAST_PLACES - 1;

  /** Null in a free row. */
  private @Nullable Host[] targets = new Host[LEAST_PLACES + 1];

  /** A stack of the free rows. */
  private int[] free = new int[LEAST_PLACES];

  private int freeRows;
  private int size;

  /** The last IMSI that had no notice, until any is added. A ULR's rules ask several times. */
  private long imsiWithout = NOBODY;

  private LongConsumer backedUpDebts = _ -> {};
  private @Nullable KeyIndex watchedIndex;

  NoticeTable(Memory memory, LiveCopies copies) {
    this.memory = memory;
    this.copies = copies;
    fresh = new FreshCancels(copies);
    rows = new Rows(ROW_BYTES, memory);
  }

  /** A table that can only {@link #read} this one's rows, once they are loaded into it. */
  NoticeTable withoutRows() {
    var copy = new NoticeTable(memory, copies);
    copy.targets = targets.clone();
    copy.withdrawn.putAll(withdrawn);
    copy.availableUntil.putAll(availableUntil);
    return copy;
  }

  /**
   * The listener gets the IMSI of each notice that begins or ends to be owed. A cancel counts only
   * if it is overdue or insistent.
   *
   * @param index where the listener looks that IMSI up
   */
  public void watchDebts(LongConsumer listener, KeyIndex index) {
    watchedIndex = index;
    backedUpDebts = listener;
  }

  /** No row has this number, or a higher one. */
  public int end() {
    for (long id = copies.firstId(); copies.freshCount() > 0; id++) {
      if (copies.isFresh(id)) {
        moveIn(id);
      }
    }
    return endWithoutFresh();
  }

  /** The same, for one that knows of the {@link FreshCancels} or has no use for them. */
  public int endWithoutFresh() {
    return rows.size();
  }

  /** False for a free row, and for one that is kept only for its live copy. */
  public boolean isOwed(int row) {
    return row < rows.size() && (rows.getShort(row, KIND) & OWED) != 0;
  }

  public long imsi(int row) {
    return rows.getLong(row, 0);
  }

  /** New with each copy and each debt, and the same at every replica. */
  public long id(int row) {
    return rows.getLong(row, ID);
  }

  public Owed.Kind kind(int row) {
    return KINDS[rows.getShort(row, KIND) & OWED - 1];
  }

  public Host target(int row) {
    return Objects.requireNonNull(targets[row]);
  }

  public long carrier(int row) {
    return rows.getLong(row, CARRIER);
  }

  /** This replica's own count, for its back-off. */
  public int failures(int row) {
    return rows.getShort(row, FAILURES) & 0xff;
  }

  /** The same, weighted, for its choice of a route. It wraps. */
  public int wear(int row) {
    return rows.getShort(row, FAILURES) >> Byte.SIZE & 0xff;
  }

  /** Counts one, and sets the wear. */
  public void addFailure(int row, int wear) {
    rows.putShort(row, FAILURES, Math.min(failures(row) + 1, 0xff) | (wear & 0xff) << Byte.SIZE);
  }

  /** This replica's own note that the last copy was held back by a route. A new debt clears it. */
  public boolean isHeld(int row) {
    return (rows.getShort(row, KIND) & HELD) != 0;
  }

  public void setHeld(int row, boolean held) {
    rows.putShort(row, KIND, rows.getShort(row, KIND) & ~HELD | (held ? HELD : 0));
  }

  public Owed read(int row) {
    Withdrawn plain = isPurged(row) ? Owed.PURGED : withdrawn.getOrDefault(row, Withdrawn.NOTHING);
    return new Owed(
        id(row),
        imsi(row),
        kind(row),
        target(row),
        carrier(row),
        answerIndex(row),
        isInsistent(row),
        isOverdue(row) ? plain.withSilences(1) : plain,
        topic(row));
  }

  int size() {
    return size;
  }

  boolean isUsed(int row) {
    return targets[row] != null;
  }

  public long answerIndex(int row) {
    return rows.getLong(row, ANSWER_INDEX);
  }

  long topic(int row) {
    return rows.getLong(row, TOPIC);
  }

  /** A subscriber's first row, or {@link #NONE}. */
  int first(long imsi) {
    return imsi == imsiWithout ? NONE : search(imsi);
  }

  private int search(long imsi) {
    long id = fresh.find(imsi);
    if (id != FreshCancels.NO_ID) {
      moveIn(id);
    }
    int row = firstWithoutFresh(imsi);
    imsiWithout = row == NONE ? imsi : NOBODY;
    return row;
  }

  void addFresh(long id, long imsi, Host mme, long carrier, long answerIndex, boolean purged) {
    imsiWithout = NOBODY;
    fresh.add(id, imsi, mme, carrier, answerIndex, purged);
  }

  /** Gives a fresh cancel its row. */
  void moveIn(long id) {
    Owed cancel = fresh.read(id);
    copies.setRow(id, add(cancel, cancel.target()));
  }

  private int firstWithoutFresh(long imsi) {
    long bucket = mayHaveRows(imsi) ? buckets[bucketOf(imsi)] : 0;
    return bucket == 0 || (bucket & bitOf(imsi)) == 0 ? NONE : seek((int) bucket, imsi);
  }

  private boolean mayHaveRows(long imsi) {
    if (size == 0) {
      return false;
    }
    int bucket = bucketOf(imsi);
    return (filled[bucket >>> WORD_SHIFT] & 1L << bucket) != 0;
  }

  /** Adds what a ULR reads here. */
  public void expect(long imsi, Lookahead lookahead) {
    fresh.expect(imsi, lookahead);
    if (mayHaveRows(imsi)) {
      expectBucket(imsi, lookahead);
    }
  }

  public void expectRow(int row, Lookahead lookahead) {
    if (row < rows.size()) {
      lookahead.add(rows, row);
    }
  }

  /** Adds the subscriber whose row the watcher will look for. */
  void expectEndOfDebt(int row, Lookahead lookahead) {
    if (watchedIndex != null && isBackedUp(row)) {
      lookahead.add(watchedIndex, imsi(row), Long.BYTES, null);
    }
  }

  /** Adds its first row too. */
  void expectBucket(long imsi, Lookahead lookahead) {
    lookahead.add(buckets, bucketOf(imsi), rows);
  }

  /** The same subscriber's next row, or {@link #NONE}. */
  int after(int row) {
    return seek(next(row), imsi(row));
  }

  /** The row of the notice that has this id, or {@link #NONE}. */
  int find(long imsi, long id) {
    int row = seekId(firstWithoutFresh(imsi), id);
    return row != NONE ? row : seekId(first(imsi), id);
  }

  private int seekId(int first, long id) {
    int row = first;
    while (row != NONE && id(row) != id) {
      row = after(row);
    }
    return row;
  }

  /** Before level 6, an address had one alert, whichever of its hosts had asked. */
  int findAlert(long imsi, ServiceCentre centre, boolean byHost) {
    return find(
        imsi, byHost ? centre.host().key() : ANY_HOST, NoticeApplication.S6C, centre.address());
  }

  int findForMme(long imsi, long hostKey) {
    return find(imsi, hostKey, NoticeApplication.S6A, NO_TOPIC);
  }

  int find(long imsi, long hostKey, NoticeApplication application, long topic) {
    int row = first(imsi);
    while (row != NONE
        && (kind(row).application != application
            || topic(row) != topic
            || (hostKey != ANY_HOST && target(row).key() != hostKey))) {
      row = after(row);
    }
    return row;
  }

  /** A row that holds this debt. {@code target} is equal to its own. */
  int add(Owed notice, Host target) {
    int row = add(notice.imsi(), target, notice.topic());
    setId(row, notice.id());
    setDebt(row, notice.kind(), target, notice.carrier(), notice.answerIndex(), notice.withdrawn());
    setInsistent(row, notice.insistent());
    return row;
  }

  /** A row with no debt and no id. */
  int add(long imsi, Host target, long topic) {
    imsiWithout = NOBODY;
    if (++size > free.length) {
      grow();
    }
    rows.growTo(1);
    int row = freeRows == 0 ? rows.append() : free[--freeRows];
    targets[row] = target;
    rows.putLong(row, 0, imsi);
    rows.putLong(row, TOPIC, topic);
    rows.putShort(row, KIND, 0); // Its next reader then need not wait for the row to be fetched.
    setId(row, 0);
    link(row);
    return row;
  }

  void setAnswerIndex(int row, long index) {
    rows.putLong(row, ANSWER_INDEX, index);
  }

  void setId(int row, long id) {
    rows.putLong(row, ID, id);
  }

  void setCarrier(int row, long carrier) {
    if (Carrier.route(carrier(row)) == Carrier.NO_ULR) {
      onDebtChanged(row); // It may now hold other MMEs back.
    }
    rows.putLong(row, CARRIER, carrier);
  }

  public boolean isInsistent(int row) {
    return (rows.getShort(row, KIND) & INSISTENT) != 0;
  }

  /** Of a notice that is owed. It lasts when another debt takes this one's place. */
  void setInsistent(int row, boolean insistent) {
    if (insistent != isInsistent(row)) {
      backedUpDebts.accept(imsi(row));
    }
    rows.putShort(
        row,
        KIND,
        rows.getShort(row, KIND) & ~(INSISTENT | HELD) | OWED | (insistent ? INSISTENT : 0));
  }

  void setDebt(
      int row, Owed.Kind kind, Host target, long carrier, long answerIndex, Withdrawn gone) {
    boolean insistent = isInsistent(row);
    clearDebt(row);
    targets[row] = target;
    setCarrier(row, carrier);
    rows.putLong(row, ANSWER_INDEX, answerIndex);
    rows.putShort(row, KIND, kind.ordinal() | OWED | (insistent ? INSISTENT : 0));
    rows.putShort(row, FAILURES, 0);
    onDebtChanged(row);
    if (kind.countsSilences()) {
      withdrawn.put(row, gone);
      return;
    }
    if (gone.silences() > 0) {
      setOverdue(row);
    }
    if (gone.flags() == Owed.PURGED.flags()) {
      setPurged(row);
    }
  }

  /** Of an update that is owed. */
  void forgetPcscf(int row) {
    withdrawn.put(row, withdrawn.get(row).withoutPcscf());
  }

  /** Of an RTR that is owed. */
  void mark(int row, Withdrawn mark) {
    withdrawn.put(row, withdrawn.get(row).and(mark));
  }

  /** Of a cancel or a withdrawal that is owed. See {@link Owed#PURGED}. */
  void setPurged(int row) {
    rows.putShort(row, KIND, rows.getShort(row, KIND) | PURGED);
  }

  boolean isPurged(int row) {
    return (rows.getShort(row, KIND) & PURGED) != 0;
  }

  /** Of a cancel that is owed. See {@link Owed#isOverdue}. */
  void setOverdue(int row) {
    if (!isOverdue(row)) {
      rows.putShort(row, KIND, rows.getShort(row, KIND) | OVERDUE);
      onDebtChanged(row);
    }
  }

  /** No copy that failed before level 8 has left that mark, and an absent MME gets no other. */
  public void makeCancelsOverdue() {
    for (int row = 1; row < end(); row++) {
      if (isOwed(row) && kind(row) == Owed.Kind.CANCEL) {
        setOverdue(row);
      }
    }
  }

  private boolean isOverdue(int row) {
    return (rows.getShort(row, KIND) & OVERDUE) != 0;
  }

  /** Of an update that is owed. */
  int silences(int row) {
    return withdrawn.get(row).silences();
  }

  void setSilences(int row, int count) {
    withdrawn.put(row, withdrawn.get(row).withSilences(count));
  }

  /** Of an alert that is owed: whether its next accepted copy may be its last. */
  boolean wasAcceptedOnce(int row) {
    return (rows.getShort(row, KIND) & ACCEPTED_ONCE) != 0;
  }

  void setAcceptedOnce(int row) {
    rows.putShort(row, KIND, rows.getShort(row, KIND) | ACCEPTED_ONCE);
  }

  /** Of an alert that is owed, as in {@link Notice.Alert}. Of a PNR, its subscription's expiry. */
  int availableUntil(int row) {
    return availableUntil.get(row);
  }

  void setAvailableUntil(int row, int time) {
    if (time != Notice.Alert.NO_TIME) {
      availableUntil.put(row, time);
    }
  }

  private void onDebtChanged(int row) {
    if (isBackedUp(row)) {
      backedUpDebts.accept(imsi(row));
    }
  }

  private boolean isBackedUp(int row) {
    return (kind(row) != Owed.Kind.CANCEL || isOverdue(row) || isInsistent(row)) && isOwed(row);
  }

  void clearDebt(int row) {
    onDebtChanged(row);
    if (kind(row).countsSilences()) {
      withdrawn.remove(row);
    } else if (!kind(row).isForMme()) {
      availableUntil.remove(row);
    }
    rows.putShort(row, KIND, kind(row).ordinal());
  }

  void remove(int row) {
    clearDebt(row);
    int bucket = bucketOf(imsi(row));
    int before = (int) buckets[bucket];
    if (before == row && next(row) == NONE) {
      buckets[bucket] = 0;
      filled[bucket >>> WORD_SHIFT] &= ~(1L << bucket);
    } else if (before == row) {
      buckets[bucket] += next(row) - row;
    } else {
      while (next(before) != row) {
        before = next(before);
      }
      rows.putInt(before, NEXT, next(row));
    }
    targets[row] = null;
    free[freeRows++] = row;
    if (--size == 0 && free.length > USUAL_PLACES) {
      close();
    }
  }

  long bytes() {
    return rows.bytes();
  }

  void close() {
    rows.close();
    resize(LEAST_PLACES);
    Arrays.fill(targets, null);
  }

  private int seek(int from, long imsi) {
    int row = from;
    while (row != NONE && imsi(row) != imsi) {
      row = next(row);
    }
    return row;
  }

  /** The table grows only when no row is free. */
  private void grow() {
    resize(2 * free.length);
    for (int row = 1; row < rows.size(); row++) {
      link(row);
    }
  }

  private void resize(int count) {
    buckets = new long[Math.max(count, Math.min(BUCKETS_A_PLACE * count, MOST_SPARSE_BUCKETS))];
    bucketMask = buckets.length - 1;
    filled = new long[buckets.length / Long.SIZE];
    targets = Arrays.copyOf(targets, count + 1);
    free = new int[count];
    freeRows = 0;
  }

  private void link(int row) {
    int bucket = bucketOf(imsi(row));
    int first = (int) buckets[bucket];
    rows.putInt(row, NEXT, first);
    buckets[bucket] = (buckets[bucket] - first + row) | bitOf(imsi(row));
    filled[bucket >>> WORD_SHIFT] |= 1L << bucket;
  }

  private int next(int row) {
    return rows.getInt(row, NEXT);
  }

  private int bucketOf(long imsi) {
    return (int) Hashes.mix(imsi) & bucketMask;
  }

  /** The hash's top bits choose the partition, and its lowest the bucket. */
  private static long bitOf(long imsi) {
    return 1L << (Integer.SIZE | (int) (Hashes.mix(imsi) >>> Integer.SIZE));
  }
}
