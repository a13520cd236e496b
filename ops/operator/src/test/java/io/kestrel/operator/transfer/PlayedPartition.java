package io.kestrel.operator.transfer;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Request;
import io.kestrel.state.Entries;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.PartitionState;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Dating;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.ShardTables;
import io.kestrel.store.Memory;

/** A partition's real state, with no log, clock or peer. */
final class PlayedPartition implements Dating, OwedNotices.Listener {
  private final PartitionMachine machine =
      new PartitionMachine(
          new ShardTables(new Memory(), new Epochs.Rules(1 << 14, 16)), this, this);
  final PartitionState state = machine.state();
  long index;

  Answer call(Request.Change request) {
    return apply(new Command.Call(0, request));
  }

  Answer apply(Command command) {
    byte[] entry =
        Entries.write(command, Level.LATEST, EntryTimes.reserve(new Encoder(), 0, 0)).toBytes();
    machine.order(entry, 0, 0);
    return machine.apply(++index, new Decoder(entry));
  }

  void close() {
    machine.close();
  }

  @Override
  public long nowNanos() {
    return 0;
  }

  @Override
  public void stamp(byte[] bytes, int commandOffset, long bornNanos) {
    new EntryTimes(index, false, index, index).writeInto(bytes, commandOffset);
  }

  @Override
  public void learn(Applying entry, boolean hasOwnDate) {}

  @Override
  public void onCopy(int row, long carrier, boolean anyRoute) {}

  @Override
  public void onCancel(long copyId, long imsi, Host mme, long carrier, boolean anyRoute) {}

  @Override
  public void onWaiting(int row, CopyOutcome last, boolean awaited) {}

  @Override
  public void onAnswered(int row, long carrier, CopyOutcome outcome) {}

  @Override
  public void onAwaited(long imsi) {}

  @Override
  public void onReplaced() {}
}
