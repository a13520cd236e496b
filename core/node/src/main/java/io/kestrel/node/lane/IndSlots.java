package io.kestrel.node.lane;

import io.kestrel.codec.Encoder;
import io.kestrel.state.table.GivenInds;
import io.kestrel.state.table.PeerKeys;
import io.kestrel.store.Rows;
import org.agrona.collections.Long2LongHashMap;

/**
 * Gives each MME its own IND for a subscriber, so that one's vectors do not spoil another's. A
 * site's ten INDs are two {@link Halves} of five. A lane that may have lost some of one half's
 * table goes on with the other, which cannot collide with it.
 *
 * <p>A half is five 16-bit entries, the most recently used first: an MME's id, then 3 bits of slot.
 * Its <i>order</i> is the slots alone: each plus 1 is a digit in base 5, and the most recently used
 * is the highest.
 *
 * <p>Beside an HLR, the last slot of each half is never given. An entry that has it from before
 * stays in the table, and is passed over.
 */
final class IndSlots {
  static final int HALF_SLOTS = 5;
  static final int BYTES = 2 * HALF_SLOTS * Short.BYTES;
  private static final int SLOT_BITS = 3;
  private static final int ORDER_BITS = GivenInds.BITS / 2;

  private static final int NO_MME = -1;

  /** Each step of {@link #freeIds} looks at so many. */
  private static final int STEP_ROWS = 4096;

  final Unreported unreported = new Unreported();
  final MmeIds ids;

  private final Rows rows;
  private final int offset;
  private final LaneDisk disk;

  /** A bit for each slot of a half that may be given. */
  private final int ours;

  IndSlots(Rows rows, int offset, LaneDisk disk, PeerKeys keys, boolean leavesIndsToHlr) {
    ours = (1 << (leavesIndsToHlr ? HALF_SLOTS - 1 : HALF_SLOTS)) - 1;
    ids = new MmeIds(keys, disk);
    this.rows = rows;
    this.offset = offset;
    this.disk = disk;
  }

  /**
   * The MME's slot, from 0 to 9: the one it had, else a free one, else the least recently used.
   *
   * @param fromTop whether the highest free slot goes first, or the lowest
   */
  int take(int row, int half, boolean fromTop, long hostKey) {
    int id = ids.of(hostKey);
    int holder = ids.isUnknown(id) ? NO_MME : id;
    int base = baseOf(half);
    long first = rows.getLong(row, base);
    int entry = (char) first;
    if (!isHeldBy(holder, entry)) {
      int last = rows.getShort(row, base + Long.BYTES);
      int place = 0;
      int free = ours;
      // The last of our slots to appear is the least recently used.
      while (entry != 0 && !isHeldBy(holder, entry) && free != 1 << slotOf(entry)) {
        free &= ~(1 << slotOf(entry));
        entry = LaneRecord.Slots.entry(first, last, ++place);
      }
      entry = id << SLOT_BITS | (entry == 0 ? firstOf(free, fromTop) : slotOf(entry));
      // The entries before that place move back by one.
      boolean allMove = place == HALF_SLOTS - 1;
      long staying = allMove ? 0 : -1L << Short.SIZE << place * Short.SIZE;
      last = allMove ? (int) (first >>> Long.SIZE - Short.SIZE) : last;
      first = first & staying | first << Short.SIZE & ~staying | entry;
      rows.putLong(row, base, first);
      rows.putShort(row, base + Long.BYTES, last);
      int order = order(first, last) << half * ORDER_BITS;
      unreported.add(row, order | order(row, 1 - half) << (1 - half) * ORDER_BITS);
      disk.writeBehind(row, half, first, last);
    }
    return half * HALF_SLOTS + slotOf(entry);
  }

  /**
   * Joins another table's half with ours. The older one's entries follow as the least recently
   * used, where their slots are free.
   */
  void merge(LaneRecord.Slots other, Long2LongHashMap otherHostKeys, boolean isNewer) {
    int row = other.row();
    int half = other.half();
    LaneRecord.Slots own = recordOf(row, half);
    if (isNewer) {
      replay(new LaneRecord.Slots(row, half, 0, 0));
    }
    appendAll(other, otherHostKeys);
    appendAll(own, ids.hostKeys);
    if (!recordOf(row, half).equals(own)) {
      onChanged(row, half);
    }
  }

  /** The orders of both halves. */
  int orders(int row) {
    return order(row, 0) | order(row, 1) << ORDER_BITS;
  }

  /**
   * Adds the slots that these orders have and the table lacks, as the most recently used. A table
   * never frees a slot, so they were given behind its back. The log keeps them, so the disk need
   * not.
   */
  void addUnknown(int row, int orders) {
    for (int half = 0; half < 2; half++) {
      int order = orders >>> half * ORDER_BITS & (1 << ORDER_BITS) - 1;
      for (; order > 0; order = (order - 1) / HALF_SLOTS) {
        addIfFree(row, half, (order - 1) % HALF_SLOTS);
      }
    }
  }

  /**
   * Takes a half's order from these orders, if they have another. Its names are then unknown. A
   * slot that they lack stays given, as the least recently used. The lane must flush before it
   * issues again.
   */
  void reorder(int row, int half, int orders) {
    int theirs = orders & (1 << ORDER_BITS) - 1 << half * ORDER_BITS;
    if (theirs != 0 && theirs != order(row, half) << half * ORDER_BITS) {
      LaneRecord.Slots own = recordOf(row, half);
      replay(new LaneRecord.Slots(row, half, 0, 0));
      addUnknown(row, theirs);
      for (int place = 0; place < HALF_SLOTS && own.entry(place) != 0; place++) {
        append(row, half, ids.unknown(), slotOf(own.entry(place)));
      }
      unreported.mark(row);
      disk.keep(recordOf(row, half)); // All rows at once would overflow the ring.
    }
  }

  void replay(LaneRecord.Slots slots) {
    rows.putLong(slots.row(), baseOf(slots.half()), slots.first());
    rows.putShort(slots.row(), baseOf(slots.half()) + Long.BYTES, slots.last());
  }

  void replay(LaneRecord.MmeId mme) {
    ids.replay(mme);
  }

  /** Puts a half back as it was before a slot was taken for a vector that never left. */
  void restore(LaneRecord.Slots before) {
    replay(before);
    onChanged(before.row(), before.half());
  }

  /** Takes ending ids off a few more rows. Their slots stay given, and keep their order. */
  void freeIds() {
    if (!ids.mustEnd()) {
      return;
    }
    int end = Math.min(rows.size(), ids.clearedRows + STEP_ROWS);
    for (int row = ids.clearedRows; row < end; row++) {
      dropEndingIds(row, 0);
      dropEndingIds(row, 1);
    }
    ids.clearedRows = end;
    if (end == rows.size()) {
      ids.onEnded();
    }
  }

  /** Writes the records whose replay gives these rows of the table. */
  void putRecords(Encoder out, int fromRow, int toRow) {
    ids.putRecords(out);
    for (int row = fromRow; row < toRow; row++) {
      for (int half = 0; half < 2; half++) {
        if (rows.getShort(row, baseOf(half)) != 0) {
          out.put(recordOf(row, half));
        }
      }
    }
  }

  private boolean isHeldBy(int id, int entry) {
    return entry >>> SLOT_BITS == id && (ours & 1 << slotOf(entry)) != 0;
  }

  private void dropEndingIds(int row, int half) {
    boolean changed = false;
    for (int at = baseOf(half); at < baseOf(half + 1); at += Short.BYTES) {
      int entry = rows.getShort(row, at);
      if (ids.isEnding(entry >>> SLOT_BITS)) {
        rows.putShort(row, at, ids.unknown() << SLOT_BITS | slotOf(entry));
        changed = true;
      }
    }
    if (changed) {
      onChanged(row, half);
    }
  }

  private void appendAll(LaneRecord.Slots entries, Long2LongHashMap names) {
    for (int place = 0; place < HALF_SLOTS && entries.entry(place) != 0; place++) {
      int entry = entries.entry(place);
      long hostKey = names.get(entry >>> SLOT_BITS);
      if (hostKey != 0) { // A damaged disk may have lost the name.
        append(entries.row(), entries.half(), ids.of(hostKey), slotOf(entry));
      }
    }
  }

  /** Does nothing if the MME has a slot already, or the slot an MME that is known. */
  private void append(int row, int half, int id, int slot) {
    for (int at = baseOf(half); at < baseOf(half + 1); at += Short.BYTES) {
      if (rows.getShort(row, at) >>> SLOT_BITS == id && !ids.isUnknown(id)) {
        return;
      }
    }
    int at = placeOf(row, half, slot);
    int entry = rows.getShort(row, at);
    if (entry == 0 || ids.isUnknown(entry >>> SLOT_BITS)) {
      rows.putShort(row, at, id << SLOT_BITS | slot);
    }
  }

  private void addIfFree(int row, int half, int slot) {
    int at = placeOf(row, half, slot);
    if (rows.getShort(row, at) == 0) {
      for (; at > baseOf(half); at -= Short.BYTES) {
        rows.putShort(row, at, rows.getShort(row, at - Short.BYTES));
      }
      rows.putShort(row, at, ids.unknown() << SLOT_BITS | slot);
      unreported.markReport(); // It may have this row without the slot.
    }
  }

  /** The offset of the slot's entry, or else of the first empty one. */
  private int placeOf(int row, int half, int slot) {
    int at = baseOf(half);
    while (rows.getShort(row, at) != 0 && slotOf(rows.getShort(row, at)) != slot) {
      at += Short.BYTES;
    }
    return at;
  }

  private int order(int row, int half) {
    long first = rows.getLong(row, baseOf(half));
    return first == 0 ? 0 : order(first, rows.getShort(row, baseOf(half) + Long.BYTES));
  }

  /** It has no branch, since how many slots a subscriber has given is anybody's guess. */
  private static int order(long first, int last) {
    int order = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Short.SIZE) {
      order = withDigit(order, (char) (first >>> shift));
    }
    return withDigit(order, last);
  }

  private static int withDigit(int order, int entry) {
    return order + (order * (HALF_SLOTS - 1) + slotOf(entry) + 1 & -entry >> Integer.SIZE - 1);
  }

  private void onChanged(int row, int half) {
    unreported.mark(row);
    LaneRecord.Slots now = recordOf(row, half);
    disk.writeBehind(row, half, now.first(), now.last());
  }

  LaneRecord.Slots recordOf(int row, int half) {
    int base = baseOf(half);
    return new LaneRecord.Slots(
        row, half, rows.getLong(row, base), rows.getShort(row, base + Long.BYTES));
  }

  private static int firstOf(int free, boolean fromTop) {
    return Integer.numberOfTrailingZeros(fromTop ? Integer.highestOneBit(free) : free);
  }

  private int baseOf(int half) {
    return offset + half * HALF_SLOTS * Short.BYTES;
  }

  private static int slotOf(int entry) {
    return entry & (1 << SLOT_BITS) - 1;
  }
}
