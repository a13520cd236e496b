package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class DiskThreadsTest {
  @Test
  void thePacedOneHasAShortSlice() throws Exception {
    String[] kernel = System.getProperty("os.version").split("\\D", -1);
    assumeTrue(Integer.parseInt(kernel[0]) * 1000 + Integer.parseInt(kernel[1]) >= 6012);
    Path report = Path.of("/proc/thread-self/sched");
    assumeTrue(Files.exists(report));
    var reading = new FutureTask<>(() -> Files.readString(report));
    DiskThreads.paced("test").execute(reading);
    assertThat(reading.get()).containsPattern("se.slice +: +" + ShortSlice.NANOS + "\n");
  }
}
