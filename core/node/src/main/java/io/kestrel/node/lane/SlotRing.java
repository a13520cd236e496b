package io.kestrel.node.lane;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.node.disk.GroupCommit;
import io.kestrel.store.Spill;
import io.kestrel.store.Store;
import io.kestrel.store.Witness;

/**
 * Copies each change of a lane's {@link IndSlots} to the witness before the answer leaves. So the
 * end of the process loses no slot, and the lane can stay on its half of the INDs.
 *
 * <p>A shard's lanes share one ring. Its notes follow the replicas' positions:
 *
 * <pre>
 * each partition: restarts | first entry that the disk may lack
 * entries so far
 * each entry:     partition 12, kind 2, last or id 16, row 32 | first or host key
 * </pre>
 *
 * <p>An entry that the ring drops before the disk has it goes to the {@link Spill}. That has an
 * area for each partition and kind, and keeps the last entry of each row or id.
 */
public final class SlotRing implements LaneDisk {
  private static final int END = 2 * Witness.POSITION_NOTES;
  private static final int ENTRIES = (Witness.LANE_NOTES_END - END - 1) / 2;

  /** The two lower kinds are the halves. */
  private static final int MME_ID = 2;

  private static final int KINDS = 3;

  /** Marks the restarts of a run that spills. Release 0.8.1 and those before it do not. */
  private static final long SPILLS = 1L << Integer.SIZE;

  /** Stands for the first entry while one is neither on disk nor in the witness. */
  private static final long LOST = -ENTRIES;

  /** A {@link LaneRecord.Slots} that is reused, since most AIRs write one. */
  private static final class Changed implements Encodable {
    int row;
    int half;
    long first;
    int last;

    @Override
    public void encode(Encoder out) {
      LaneRecord.Slots.put(out, row, half, first, last);
    }
  }

  private final Changed changed = new Changed();
  private final int partition;
  private final int restartsNote;
  private final int firstNote;
  private final Store store;
  private final GroupCommit log;
  private final LaneDisk disk;

  // The entries before this end are on disk once that batch is.
  private long awaitedEnd;
  private long awaitedBatch;

  /** Only a checkpoint behind this batch has the records that the log had no room for. */
  private long droppedBatch = -1;

  public SlotRing(int partition, Store store, GroupCommit log, LaneDisk disk) {
    this.partition = partition;
    this.store = store;
    this.log = log;
    this.disk = disk;
    firstNote = firstNoteOf(partition);
    restartsNote = firstNote - 1;
  }

  /** Starts with a lane that has not run on this disk and witness. */
  public void begin(Lane lane) {
    awaitedEnd = store.note(END);
    store.setNote(firstNote, awaitedEnd);
    clearSpill();
    store.setNote(restartsNote, lane.restarts() | SPILLS);
  }

  /** Gives a lane what its last run had not flushed. Release 0.7.0 leaves the ring as it was. */
  public void restore(Lane lane) {
    awaitedEnd = store.note(firstNote);
    long end = store.note(END);
    long restarts = store.note(restartsNote);
    boolean overflowed = awaitedEnd < oldestEntry();
    if (awaitedEnd == LOST
        || (overflowed && (restarts & SPILLS) == 0)
        || (int) restarts < lane.restarts()) {
      lane.onSlotsLost();
      begin(lane);
      return;
    }
    if (overflowed) {
      for (int kind = 0; kind < KINDS; kind++) {
        store.spill().forEach(areaOf(partition, kind), (head, body) -> replay(lane, head, body));
      }
    } else {
      clearSpill();
    }
    for (long entry = Math.max(awaitedEnd, oldestEntry()); entry < end; entry++) {
      long head = store.note(noteOf(entry));
      if (partitionOf(head) == partition) {
        replay(lane, head, store.note(noteOf(entry) + 1));
      }
    }
  }

  public void tick(long checkpointedBatch) {
    if (log.flushedNumber() >= awaitedBatch && checkpointedBatch > droppedBatch) {
      // Until the ring holds all that the disk may lack, the spill goes on taking every entry.
      if (awaitedEnd >= oldestEntry()) {
        if (store.note(firstNote) < oldestEntry()) {
          clearSpill();
        }
        store.setNote(firstNote, awaitedEnd);
      }
      awaitedEnd = store.note(END);
      awaitedBatch = log.lastNumber();
    }
  }

  @Override
  public void writeBehind(int row, int half, long first, int last) {
    add(half, last, row, first);
    changed.row = row;
    changed.half = half;
    changed.first = first;
    changed.last = last;
    keepIfRoom(changed);
  }

  @Override
  public boolean isQuick() {
    return log.canWrite();
  }

  @Override
  public void keep(Encodable record) {
    disk.keep(record);
  }

  @Override
  public void write(Encodable record, Runnable durable) {
    if (record instanceof LaneRecord.MmeId(int id, long hostKey)) {
      add(MME_ID, id, 0, hostKey);
    } else if (record instanceof LaneRecord.Epoch epoch) {
      store.setNote(restartsNote, epoch.restarts() | SPILLS);
    }
    disk.write(record, durable);
  }

  private void replay(Lane lane, long head, long body) {
    LaneRecord record = decode(head, body);
    lane.replay(record);
    keepIfRoom(record);
  }

  private void keepIfRoom(Encodable record) {
    if (log.hasRoom()) {
      disk.keep(record);
    } else {
      disk.passOn(record);
      log.onDropped();
      droppedBatch = log.sealedNumber();
    }
  }

  private void add(long kind, long last, int row, long body) {
    long end = store.note(END);
    if (end >= ENTRIES - 1) {
      spillIfNeeded(end - ENTRIES + 1);
    }
    store.setNote(noteOf(end), (long) partition << 50 | kind << 48 | last << 32 | row);
    store.setNote(noteOf(end) + 1, body);
    store.setNote(END, end + 1);
  }

  /** The one before it may be half overwritten. */
  private long oldestEntry() {
    return Math.max(0, store.note(END) - ENTRIES + 1);
  }

  private void spillIfNeeded(long entry) {
    long head = store.note(noteOf(entry));
    int owner = partitionOf(head);
    long first = store.note(firstNoteOf(owner));
    if (entry >= first && first != LOST) {
      int place = kindOf(head) == MME_ID ? lastOf(head) : (int) head;
      long body = store.note(noteOf(entry) + 1);
      if (!store.spill().put(areaOf(owner, kindOf(head)), place, head, body)) {
        store.setNote(firstNoteOf(owner), LOST);
      }
    }
  }

  private void clearSpill() {
    for (int kind = 0; kind < KINDS; kind++) {
      store.spill().clear(areaOf(partition, kind));
    }
  }

  private static int firstNoteOf(int partition) {
    return Witness.POSITION_NOTES + 2 * partition + 1;
  }

  private static int areaOf(int partition, int kind) {
    return partition * KINDS + kind;
  }

  private static int partitionOf(long head) {
    return (int) (head >>> 50);
  }

  private static int kindOf(long head) {
    return (int) (head >>> 48) & 3;
  }

  private static int lastOf(long head) {
    return (char) (head >>> 32);
  }

  private static LaneRecord decode(long head, long body) {
    int kind = kindOf(head);
    int last = lastOf(head);
    return kind == MME_ID
        ? new LaneRecord.MmeId(last, body)
        : new LaneRecord.Slots((int) head, kind, body, last);
  }

  private static int noteOf(long entry) {
    return END + 1 + 2 * (int) (entry % ENTRIES);
  }
}
