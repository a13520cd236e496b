package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Provision;
import io.kestrel.raft.StateMachine;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import org.junit.jupiter.api.Test;

class LevelsTest {
  private static final Command DELETION = new Command.Call(0, new Provision.Delete(1, 0));

  private final PartitionMachine machine = Logged.newMachine();
  private long index;

  @Test
  void anEntryRaisesTheLevelForGood() {
    apply(Logged.proposal(new Command.Sweep(), Level.V6));
    assertThat(machine.state().level()).isEqualTo(Level.V6);
    apply(Logged.proposal(new Command.Sweep(), Level.V7));
    Snapshots.copy(machine, machine);
    apply(Logged.proposal(DELETION, Level.V6));
    assertThat(machine.state().level()).isEqualTo(Level.V7);
    assertThat(machine.state().subscribers.lastWrites.index(0))
        .as("the entry of a proposer that lags gets the new rules")
        .isEqualTo(index);
  }

  @Test
  void anEntryOfALaterLevelStopsTheReplicaAndChangesNothing() {
    byte[] entry = Logged.proposal(DELETION, Level.LATEST);
    entry[EntryTimes.reserve(new Encoder(), 0, 0).size()]++;
    assertThatThrownBy(() -> apply(entry)).hasMessageContaining("cannot read log entry 1");
    assertThat(machine.state().subscribers.size()).isZero();
  }

  @Test
  void aSnapshotOfALaterLevelIsRefusedAtItsFirstChunk() {
    apply(Logged.proposal(DELETION, Level.LATEST));
    StateMachine.Source snapshot = machine.snapshot();
    byte[] first = Encoder.bytesOf(snapshot::next);
    snapshot.close();
    first[1]++;
    StateMachine.Sink sink = machine.restore();
    assertThatThrownBy(() -> sink.accept(new Decoder(first)))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("feature level");
    sink.abort();
  }

  private void apply(byte[] entry) {
    new EntryTimes(index, false, index, index).writeInto(entry, 0);
    machine.apply(++index, new Decoder(entry));
  }
}
