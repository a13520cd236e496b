package io.kestrel.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class WarmUpTest {
  @Test
  @Timeout(60)
  void attachesCompleteAndLeaveNothingBehind() throws IOException {
    Path scratch = Files.createTempDirectory(Path.of("/dev/shm"), "kestrel-test");
    int completed =
        WarmUp.run(scratch, new SplittableRandom(1), 5000, Thread.currentThread()::isInterrupted);
    assertThat(completed).isGreaterThanOrEqualTo(5000);
    assertThat(scratch).doesNotExist();
  }
}
