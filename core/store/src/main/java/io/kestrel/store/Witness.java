package io.kestrel.store;

/**
 * A few numbers that outlive the process but not the machine, and say what the disk must hold. All
 * are 0 after a reboot. Each write is atomic, and a thread's writes take effect in order.
 */
public interface Witness {
  /** The order is part of the witness file's format. */
  enum Slot {
    /** The disk that is vouched for, or 0 for none. */
    ID,
    /** The log reaches this batch. */
    LAST_BATCH,
    /** The log lacks no batch above this one. */
    TRUNCATED,
    /** The digest of the set of snapshots. */
    SNAPSHOTS,
    /** The same, once a change that is under way has been made. */
    NEXT_SNAPSHOTS,
    /** The id of the newest segment that counts. */
    SEGMENT
  }

  /** Stands for the id from a repair until the log has a note of the damage. Real ids are odd. */
  long DAMAGED = 2;

  /** Two for each partition that a cluster can have. */
  int POSITION_NOTES = 2 * 4096;

  /** The next, up to this one, keep what the lanes have written behind their answers. */
  int LANE_NOTES_END = 2 * POSITION_NOTES + 1 + (1 << 16);

  /** The next say when each partition last trusted its keys. */
  int KEY_NOTES_END = LANE_NOTES_END + POSITION_NOTES / 2;

  /** The next are four for each partition: the generations last seen at each site, and a time. */
  int SEEN_NOTES_END = KEY_NOTES_END + 2 * POSITION_NOTES;

  /** The rest are two for each: this site's last change of keys, and the generation that had it. */
  int NOTES = SEEN_NOTES_END + POSITION_NOTES;

  long get(Slot slot);

  void set(Slot slot, long value);

  /** A number that the store's owner keeps here, since it also outlives the disk. */
  long note(int index);

  void setNote(int index, long value);

  /** Room for what the notes cannot hold. */
  default Spill spill() {
    return Spill.NONE;
  }
}
