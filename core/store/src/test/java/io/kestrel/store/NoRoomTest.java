package io.kestrel.store;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.store.file.DiskFolder;
import io.kestrel.store.file.Reserve;
import io.kestrel.store.file.Room;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NoRoomTest {
  private volatile boolean full = true;

  /** Here the room is made by removing a file that is in the folder's way, or its lock's. */
  @ParameterizedTest
  @ValueSource(strings = {"spool", "spool/lock"})
  void aNewFolderDrawsOnTheReserve(String name, @TempDir Path directory) throws IOException {
    Path obstacle = directory.resolve(name);
    Files.createDirectories(obstacle.getParent());
    Files.createSymbolicLink(obstacle, obstacle);
    Room room =
        new Room() {
          @Override
          public <T> T write(Write<T> write) throws IOException {
            try {
              return write.run();
            } catch (IOException e) {
              Files.delete(obstacle);
              return write.run();
            }
          }
        };
    try (var folder = new DiskFolder(directory.resolve("spool"), room)) {
      assertThat(folder.list()).containsExactly("lock");
    }
  }

  @Test
  void aSpoolThatFillsTheDiskLeavesTheReserveAloneAndIsMadeLater(@TempDir Path directory)
      throws IOException {
    var room =
        new Room() {
          int writesLeft = Integer.MAX_VALUE;

          @Override
          public <T> T write(Write<T> write) throws IOException {
            writesLeft--;
            return write.run();
          }

          @Override
          public boolean isFull() {
            return writesLeft < 0;
          }
        };
    try (Rig rig = new Rig(directory.resolve("shard"));
        var folder = new DiskFolder(directory.resolve("spool"), room);
        var spool = new Spool(folder, 16 << 20, new SplittableRandom(1), Runnable::run)) {
      spool.open(List.of(rig.store));
      rig.store.raise(Level.V9);
      room.writesLeft = 4;
      rig.append(2);
      assertThat(room.writesLeft).isEqualTo(-1);
      assertThat(folder.list()).doesNotContain(SpoolWriter.NAME);
      room.writesLeft = Integer.MAX_VALUE;
      rig.append(3);
      assertThat(rig.store.batchesPastSpool()).isLessThan(5);
    }
  }

  @Test
  void aSnapshotThatFindsNoRoomHoldsUpNoDeletion(@TempDir Path directory) throws Exception {
    Path shard = directory.resolve("shard");
    Rig rig = new Rig(shard);
    rig.writeSnapshot(0, Rig.batchBytes(1));
    rig.close();
    Room reserve = Reserve.in(directory, _ -> {}).share();
    Room room =
        new Room() {
          @Override
          public <T> T writeSnapshot(Write<T> write, Runnable whileWaiting) throws IOException {
            return reserve.writeSnapshot(
                () -> {
                  if (full) {
                    throw new IOException("No space left on device");
                  }
                  return write.run();
                },
                whileWaiting);
          }
        };
    try (var folder = new DiskFolder(shard, room);
        var thread = Executors.newSingleThreadExecutor()) {
      try {
        var random = new SplittableRandom(1);
        var store = new Store(folder, rig, rig.keys, random, Runnable::run, thread, Runnable::run);
        store.beginSnapshot(1, store.open(rig).lastBatch()).finish(() -> {});
        store.deleteSnapshot(0);
        var idle = new CountDownLatch(1);
        thread.execute(idle::countDown);
        boolean hasRunAll = idle.await(2, SECONDS);
        assertThat(Files.exists(rig.snapshotFile(0))).as("all jobs ran: %s", hasRunAll).isFalse();
      } finally {
        full = false;
      }
    }
  }
}
