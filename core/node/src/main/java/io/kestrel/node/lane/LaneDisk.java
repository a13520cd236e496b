package io.kestrel.node.lane;

import io.kestrel.codec.Encodable;

/** A lane's share of the write-ahead log. */
public interface LaneDisk {
  /**
   * Writes a half of a row's slots behind the answers. A power cut, or a long stall, can lose it.
   */
  default void writeBehind(int row, int half, long first, int last) {
    keep(new LaneRecord.Slots(row, half, first, last));
  }

  /** Whether an AIR can afford to wait for a write. */
  default boolean isQuick() {
    return true;
  }

  /** Writes a record, which is on disk no later than any that follows. */
  void keep(Encodable record);

  /** Gives a record for which the disk has no room to whatever else keeps a copy of the lane. */
  default void passOn(Encodable record) {}

  /** Writes a record, and calls back once it is on disk. */
  void write(Encodable record, Runnable durable);
}
