package io.kestrel.state;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Dating;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.notice.NoticeEvents;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.ShardTables;
import io.kestrel.store.Memory;

/** Entries as they stand in a log, and machines to apply them. */
public final class Logged {
  public static final Dating NO_CLOCK =
      new Dating() {
        @Override
        public long nowNanos() {
          return 0;
        }

        @Override
        public void stamp(byte[] bytes, int commandOffset, long bornNanos) {
          throw new AssertionError("a test dates its own entries");
        }

        @Override
        public void learn(Applying entry, boolean hasOwnDate) {}
      };

  private Logged() {}

  public static PartitionMachine newMachine() {
    return newMachine(new Epochs.Rules(1 << 14, 16));
  }

  static PartitionMachine newMachine(Epochs.Rules rules) {
    var tables = new ShardTables(new Memory(), rules);
    return new PartitionMachine(tables, NO_CLOCK, new NoticeEvents());
  }

  /** An entry whose times the owner has yet to write. */
  public static byte[] proposal(Command command) {
    return proposal(command, Level.LATEST);
  }

  public static byte[] proposal(Command command, Level level) {
    return Entries.write(command, level, EntryTimes.reserve(new Encoder(), 0, 0)).toBytes();
  }

  /** An entry as formats 1 to 4 had it, whose three indexes are the same. */
  public static byte[] earlierEntry(
      long index, boolean stale, boolean guardsReports, Command command) {
    Encoder times =
        new Encoder()
            .putLong(index)
            .putByte((stale ? 1 : 0) | (guardsReports ? 2 : 0))
            .putLong(index)
            .putLong(index);
    return Entries.write(command, Level.V6, times).toBytes();
  }
}
