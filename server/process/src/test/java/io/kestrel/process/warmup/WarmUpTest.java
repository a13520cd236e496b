package io.kestrel.process.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
  @Test
  void attachesCompleteAndLeaveNothingBehind(@TempDir Path folder) throws Exception {
    Path scratch = folder.resolve("warm-up");
    assertThat(WarmUp.play(scratch, SplittableRandom::new, () -> Duration.ofMinutes(2)))
        .isGreaterThanOrEqualTo(60_000);
    assertThat(scratch).doesNotExist();
    assertThat(Thread.getAllStackTraces().keySet())
        .noneMatch(thread ->
            thread.getName().equals("warm-up") && thread.getState() == Thread.State.TIMED_WAITING);
  }

  @Test
  void phonesOf5gRegisterBesideTheAttaches(@TempDir Path folder) throws Exception {
    var registrations = new AtomicInteger();
    Supplier<Duration> limit = () -> Duration.ofSeconds(registrations.get() < 500 ? 50 : 0);
    assertThat(WarmUp.play(folder.resolve("warm-up"), SplittableRandom::new, limit, registrations))
        .isPositive();
    assertThat(registrations).hasValueGreaterThanOrEqualTo(500);
  }

  @Test
  void onlyANodeThatIsKnownToBeSmallStopsEarly() {
    assertThat(WarmUp.limitFor(10_000)).isEqualTo(Duration.ofSeconds(1));
    assertThat(WarmUp.limitFor(40_000_000)).isEqualTo(Duration.ofSeconds(5));
    assertThat(WarmUp.limitFor(0)).isEqualTo(Duration.ofSeconds(5));
  }

  @Test
  void aFolderThatCannotBeWrittenDoesNotStopTheStart(@TempDir Path folder) throws Exception {
    Path file = Files.writeString(folder.resolve("file"), "kept");
    WarmUp.run(file.resolve("warm-up"), SplittableRandom::new, () -> 0, false);
    assertThat(file).hasContent("kept");
  }
}
