package io.kestrel.node.procedure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.Tuning;
import io.kestrel.node.context.Context;
import io.kestrel.node.disk.Blank;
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

class DowntimeTest {
  private static final long SECOND = 1_000_000_000L;

  /** The others change keys without a suspended site, however current it was a moment ago. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQuickRestartIsHarmlessUnlessTheSiteWasSuspended(boolean suspended, @TempDir Path folder)
      throws IOException {
    var random = new SplittableRandom(1);
    var context = new Context(new Endpoint(Endpoint.Role.NODE, 0, 1, 0), Timings.DEFAULT, random);
    var keys = new Keyring(new byte[Keyring.KEY_BYTES], List.of());
    try (var disk = new DiskFolder(folder)) {
      var store =
          new Store(disk, new Blank(), keys, random, Runnable::run, Runnable::run, Runnable::run);
      long suspendNanos = Tuning.DEFAULT.suspendNanos();
      context.setTime(100 * SECOND);
      var running = new Downtime(context, store, 0, suspendNanos, 5 * suspendNanos, false);
      running.noteRunning(false, false, false);
      running.noteRunning(false, false, suspended);

      context.setTime(101 * SECOND);
      var restarted = new Downtime(context, store, 0, suspendNanos, 5 * suspendNanos, false);
      restarted.onStart();
      assertThat(restarted.awaitsLinks()).isEqualTo(suspended);
    }
  }
}
