package io.kestrel.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.Tuning;
import io.kestrel.node.context.Context;
import io.kestrel.node.context.Stat;
import io.kestrel.protocol.Timings;
import io.kestrel.store.Keyring;
import io.kestrel.store.Store;
import io.kestrel.store.file.DiskFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy shard's batch waits for its beat. Random runs seldom cut the power in that moment. */
class GroupCommitTest extends GroupCommit.Writer {
  private static final long TURN_NANOS = 100_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Context context =
      new Context(new Endpoint(Endpoint.Role.NODE, 0, 1, 0), Timings.DEFAULT, random);
  private long writtenBytes;
  private long sealedBytes;
  private int flushes;

  /** The rates of a calm shard, of one with large batches, and of a busy one. */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 0.9, 4})
  void aWriterGoesOnOnlyOnceItsRecordsAreOnDisk(double shareOfBusy, @TempDir Path folder)
      throws IOException {
    int busyBytes = Tuning.DEFAULT.busyBytes();
    byte[] record = new byte[(int) (shareOfBusy * busyBytes / 10)];
    var keys = new Keyring(new byte[Keyring.KEY_BYTES], List.of());
    try (var disk = new DiskFolder(folder)) {
      var store =
          new Store(disk, new Blank(), keys, random, Runnable::run, Runnable::run, Runnable::run);
      var log = new GroupCommit(context, store, busyBytes, () -> true);
      log.start(store.open(new Blank()).lastBatch());
      for (int turn = 0; turn < 400; turn++) {
        context.setTime(turn * TURN_NANOS);
        log.records().putRaw(record, 0, record.length);
        writtenBytes += record.length;
        log.requestFlush(this);
        log.endTurn();
      }
    }
    assertThat(flushes).isBetween(5, 41);
  }

  @Override
  protected void onSeal() {
    sealedBytes = writtenBytes;
  }

  @Override
  protected void onFlushed() {
    flushes++;
    assertThat(context.total(Stat.LOG_BYTES)).as("the bytes on disk").isEqualTo(sealedBytes);
  }
}
