package io.kestrel.node.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.node.Tuning;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Timings;
import io.kestrel.raft.StateMachine;
import io.kestrel.store.Keyring;
import io.kestrel.store.Store;
import io.kestrel.store.file.DiskFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log grows faster than one chunk of a checkpoint in each turn can make up for. */
class CheckpointsTest {
  private static final byte[] CHUNK = new byte[1000];
  private static final int PARTITIONS = 8;
  private static final int CHUNKS_EACH = 100;
  private static final long STATE_BYTES = (long) PARTITIONS * CHUNKS_EACH * CHUNK.length;

  private final List<Table> tables = IntStream.range(0, PARTITIONS).mapToObj(Table::new).toList();

  @TempDir Path folder;

  @Test
  void anImportLeavesAShortLog() throws IOException {
    assertThat(logBytesAfterTurnsThatAdd(4)).isLessThan(STATE_BYTES / 3);
  }

  @Test
  void aSurgeLengthensIt() throws IOException {
    assertThat(logBytesAfterTurnsThatAdd(0)).isBetween(STATE_BYTES / 2, STATE_BYTES * 9 / 8);
  }

  /** The log grows by 26 MB a second, and a turn could write 100. */
  @Test
  void aLongSurgeIsKeptUpWithEvenly() throws IOException {
    tables.forEach(table -> table.chunks = 4 * CHUNKS_EACH); // So that each outlasts many flushes.
    int[] chunksByTick = new int[60];
    long logBytes =
        play(
            chunksByTick.length * 1000,
            Timings.TICK_NANOS / 1000,
            260,
            turn -> chunksByTick[turn / 1000] += takeWrittenChunks());
    assertThat(logBytes).isLessThan(4 * STATE_BYTES);
    // The first checkpoint spends what the log has earned before it was due.
    assertThat(IntStream.of(chunksByTick).skip(3).max().orElseThrow() * CHUNK.length)
        .isLessThan(2 * 260_000);
  }

  private long logBytesAfterTurnsThatAdd(int subscribers) throws IOException {
    return play(
        600,
        Timings.TICK_NANOS,
        CHUNK.length,
        turn -> tables.get(turn % PARTITIONS).subscribers += subscribers);
  }

  private int takeWrittenChunks() {
    int chunks = tables.stream().mapToInt(table -> table.writtenChunks).sum();
    tables.forEach(table -> table.writtenChunks = 0);
    return chunks;
  }

  /** Returns how long the log then is. */
  private long play(int turns, long turnNanos, int bytesEach, IntConsumer eachTurn)
      throws IOException {
    var random = new SplittableRandom(1);
    var context = new Context(new Endpoint(Endpoint.Role.NODE, 0, 1, 0), Timings.DEFAULT, random);
    var keys = new Keyring(new byte[Keyring.KEY_BYTES], List.of());
    try (var disk = new DiskFolder(folder)) {
      var store =
          new Store(disk, new Blank(), keys, random, Runnable::run, Runnable::run, Runnable::run);
      var log = new GroupCommit(context, store, Tuning.DEFAULT.busyBytes(), () -> true);
      log.start(store.open(new Blank()).lastBatch());
      var checkpoints = new Checkpoints(context, store, log, 1, Long.MAX_VALUE, tables);
      for (int turn = 0; turn < turns; turn++) {
        context.setTime(turn * turnNanos);
        log.records().putRaw(CHUNK, 0, bytesEach);
        log.afterFlush(() -> {});
        eachTurn.accept(turn);
        checkpoints.tick();
        log.endTurn();
        checkpoints.endTurn();
      }
      return log.totalBytes()
          - tables.stream().mapToLong(table -> table.mark.logBytes()).min().orElseThrow();
    }
  }

  private static final class Table implements Checkpoints.Subject, StateMachine.Source {
    final int id;
    Checkpoints.Mark mark = new Checkpoints.Mark(0, 0);
    int subscribers;
    int chunks = CHUNKS_EACH;
    int chunksLeft;
    int writtenChunks;

    Table(int id) {
      this.id = id;
    }

    @Override
    public int id() {
      return id;
    }

    @Override
    public Checkpoints.Mark mark() {
      return mark;
    }

    @Override
    public long bytes() {
      return (long) chunks * CHUNK.length;
    }

    @Override
    public int subscribers() {
      return subscribers;
    }

    @Override
    public boolean isClosed() {
      return false;
    }

    @Override
    public StateMachine.Source checkpoint() {
      chunksLeft = chunks;
      return this;
    }

    @Override
    public void onCheckpointed(Checkpoints.Mark newMark) {
      mark = newMark;
    }

    @Override
    public boolean hasNext() {
      return chunksLeft > 0;
    }

    @Override
    public void next(Encoder out) {
      chunksLeft--;
      writtenChunks++;
      out.putRaw(CHUNK, 0, CHUNK.length);
    }

    @Override
    public void close() {}
  }
}
