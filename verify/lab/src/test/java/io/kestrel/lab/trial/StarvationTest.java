package io.kestrel.lab.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StarvationTest {
  private static final long TICK = Starvation.LEAST_NANOS / 1000;
  private static final Map<String, Long> PROCESSES = Map.of("a-node1", 1L, "dead", 2L);

  @TempDir Path proc;

  @Test
  void onlyAPhaseWithLongWaitsForACoreIsNamed() throws IOException {
    var starvation = new Starvation(proc);
    thread(10, 100, 9000);
    starvation.beginPhase("busy", PROCESSES, 0);
    thread(10, 700, 9400);
    starvation.beginPhase("idle", PROCESSES, 1000 * TICK);
    thread(10, 710, 9500);
    starvation.beginPhase("starved", PROCESSES, 2000 * TICK);
    thread(10, 810, 10_000);
    thread(11, 100, 100);
    starvation.beginPhase("end", PROCESSES, 3000 * TICK);
    assertThat(starvation.findings())
        .containsExactly("in 'starved', a-node1 waited for a core 3.0 times as long as it ran");
  }

  private void thread(int id, long ran, long waited) throws IOException {
    Path folder = Files.createDirectories(proc.resolve("1/task/" + id));
    Files.writeString(folder.resolve("stat"), id + " (shard-0) R" + " 0".repeat(49));
    Files.writeString(folder.resolve("schedstat"), ran * TICK + " " + waited * TICK + " 5\n");
  }
}
