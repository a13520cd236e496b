package io.kestrel.lab.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.Waiting;
import io.kestrel.lab.process.Daemon.Signal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DaemonTest {
  private static final Duration LIMIT = Duration.ofSeconds(20);

  @TempDir Path dir;
  private Daemon daemon;

  @BeforeEach
  void start() throws Exception {
    daemon = new Daemon("sleeper", dir.resolve("sleeper.pid"), dir.resolve("sleeper.log"));
    daemon.start(List.of("sleep", "60"), Map.of());
  }

  @AfterEach
  void kill() throws Exception {
    Daemon.signal(List.of(daemon), Signal.KILL);
  }

  @Test
  void isPausedAndKilledThroughItsPidFile() throws Exception {
    Daemon.signal(List.of(daemon), Signal.STOP);
    assertThat(Waiting.within(LIMIT, () -> daemon.stat().orElseThrow().paused())).isTrue();
    Daemon.signal(List.of(daemon), Signal.KILL);
    assertThat(Waiting.within(LIMIT, () -> !daemon.isRunning())).isTrue();
  }

  @Test
  void aLaterProcessWithTheSamePidIsLeftAlone() throws Exception {
    ProcessStat stat = daemon.stat().orElseThrow();
    var earlier = new Daemon("earlier", dir.resolve("earlier.pid"), dir.resolve("earlier.log"));
    Files.writeString(earlier.pidFile(), stat.pid() + " " + (stat.startTicks() - 1));
    Daemon.signal(List.of(earlier), Signal.KILL);
    assertThat(earlier.isRunning()).isFalse();
    assertThat(Waiting.within(Duration.ofMillis(200), () -> !daemon.isRunning())).isFalse();
  }
}
