package io.kestrel.node.lane;

import io.kestrel.codec.Encodable;
import io.kestrel.node.disk.GroupCommit;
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
 */
public final class SlotRing implements LaneDisk {
  private static final int END = 2 * Witness.POSITION_NOTES;
  private static final int ENTRIES = (Witness.LANE_NOTES_END - END - 1) / 2;

  /** The two lower kinds are the halves. */
  private static final int MME_ID = 2;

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
    restartsNote = Witness.POSITION_NOTES + 2 * partition;
    firstNote = restartsNote + 1;
  }

  /** Starts with a lane that has not run on this disk and witness. */
  public void begin(Lane lane) {
    awaitedEnd = store.note(END);
    store.setNote(firstNote, awaitedEnd);
    store.setNote(restartsNote, lane.restarts());
  }

  /** Gives a lane what its last run had not flushed. Release 0.7.0 leaves the ring as it was. */
  public void restore(Lane lane) {
    awaitedEnd = store.note(firstNote);
    long end = store.note(END);
    if (end - awaitedEnd >= ENTRIES || store.note(restartsNote) < lane.restarts()) {
      lane.onSlotsLost();
      begin(lane);
      return;
    }
    for (long entry = awaitedEnd; entry < end; entry++) {
      long head = store.note(noteOf(entry));
      if (head >>> 50 == partition) {
        LaneRecord record = decode(head, store.note(noteOf(entry) + 1));
        lane.replay(record);
        keepIfRoom(record);
      }
    }
  }

  public void tick(long checkpointedBatch) {
    if (log.flushedNumber() >= awaitedBatch && checkpointedBatch > droppedBatch) {
      store.setNote(firstNote, awaitedEnd);
      awaitedEnd = store.note(END);
      awaitedBatch = log.lastNumber();
    }
  }

  @Override
  public void writeBehind(Encodable record) {
    if (record instanceof LaneRecord.Slots(int row, int half, long first, int last)) {
      add(half, last, row, first);
    }
    keepIfRoom(record);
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
      store.setNote(restartsNote, epoch.restarts());
    }
    disk.write(record, durable);
  }

  private void keepIfRoom(Encodable record) {
    if (log.hasRoom()) {
      disk.keep(record);
    } else {
      log.onDropped();
      droppedBatch = log.sealedNumber();
    }
  }

  private void add(long kind, long last, int row, long body) {
    long end = store.note(END);
    store.setNote(noteOf(end), (long) partition << 50 | kind << 48 | last << 32 | row);
    store.setNote(noteOf(end) + 1, body);
    store.setNote(END, end + 1);
  }

  private static LaneRecord decode(long head, long body) {
    int kind = (int) (head >>> 48) & 3;
    int last = (char) (head >>> 32);
    return kind == MME_ID
        ? new LaneRecord.MmeId(last, body)
        : new LaneRecord.Slots((int) head, kind, body, last);
  }

  private static int noteOf(long entry) {
    return END + 1 + 2 * (int) (entry % ENTRIES);
  }
}
