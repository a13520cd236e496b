package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrainedClassesTest {
  private static final AtomicBoolean INITIALISED = new AtomicBoolean();

  static final class Rare {
    static {
      INITIALISED.set(true);
    }

    private Rare() {}
  }

  @Test
  void theListedAreInitialisedAndABadListStopsNoStart(@TempDir Path dir) throws IOException {
    Path list = dir.resolve("list");
    TrainedClasses.initialise(list);
    assertThat(INITIALISED).isFalse();
    TrainedClasses.initialise(Files.write(list, List.of(Rare.class.getName(), "no such class")));
    assertThat(INITIALISED).isTrue();
  }
}
