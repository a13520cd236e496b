package io.kestrel.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.raft.StateMachine;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.table.Epochs;
import java.io.IOException;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/**
 * Until an upgrade is finalized, replicas of this release and of 0.7.0 apply the same log. These
 * logs are from 0.7.0's simulator, with each entry's answer and every 25th state's snapshot. Never
 * record them again with a later release.
 */
class RecordedLogsTest {
  private static final long NO_SNAPSHOT = 0;

  @Test
  void entriesAnswersAndSnapshotsAreThoseOfTheLastRelease() throws IOException {
    Decoder logs;
    try (var file = new GZIPInputStream(getClass().getResourceAsStream("logs-0.7.0.gz"))) {
      logs = new Decoder(file.readAllBytes());
    }
    int entries = 0;
    while (logs.remaining() > 0) {
      PartitionMachine machine = Logged.newMachine(new Epochs.Rules(logs.getLong(), logs.getInt()));
      for (Decoder log = logs.getSized(); log.remaining() > 0; entries++) {
        replay(machine, log.getVarLong(), log.getBytes(), log.getBytes(), log.getVarLong());
      }
      machine.close();
    }
    assertThat(entries).isGreaterThan(8000);
  }

  private static void replay(
      PartitionMachine machine, long index, byte[] entry, byte[] answer, long snapshot) {
    var in = new Decoder(entry);
    EntryTimes.skip(in);
    Encoder times = new Encoder().putRaw(entry, 0, in.position());
    Command command = Entries.read(in, Level.V6);
    assertThat(Entries.write(command, Level.V6, times).toBytes())
        .as("the bytes of %s", command)
        .isEqualTo(entry);
    // Fields that were added follow the others, and 0.7.0 passes over them.
    assertThat(Encoder.bytesOf(machine.apply(index, new Decoder(entry))))
        .as("the answer to entry %d, %s", index, command)
        .startsWith(answer);
    if (snapshot != NO_SNAPSHOT) {
      assertThat(sumOfChunks(machine)).as("the snapshot at entry %d", index).isEqualTo(snapshot);
    }
  }

  private static long sumOfChunks(PartitionMachine machine) {
    long sum = 0;
    StateMachine.Source chunks = machine.snapshot();
    while (chunks.hasNext()) {
      var checksum = new CRC32();
      checksum.update(Encoder.bytesOf(chunks::next));
      sum += checksum.getValue();
    }
    chunks.close();
    return sum;
  }
}
