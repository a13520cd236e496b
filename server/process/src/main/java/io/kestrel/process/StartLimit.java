package io.kestrel.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;

/** Slows a crash loop, since each start spends sequence numbers of every subscriber. */
final class StartLimit {
  static final Duration GAP = Duration.ofMinutes(5);
  static final int BURST = 100;

  private StartLimit() {}

  /**
   * Counts a start, and returns how long it must wait.
   *
   * @param file its time is when all starts so far will have been paid for, at one for each gap
   */
  static Duration count(Path file, Instant now) throws IOException {
    if (Files.notExists(file)) {
      Files.setLastModifiedTime(Files.createFile(file), FileTime.from(now));
    }
    Duration allowed = GAP.multipliedBy(BURST);
    long owedMillis = Files.getLastModifiedTime(file).toMillis() - now.toEpochMilli();
    // The upper bound keeps a clock that was set back from stopping the node for longer.
    Duration owed = Duration.ofMillis(Math.clamp(owedMillis, 0, allowed.toMillis())).plus(GAP);
    Files.setLastModifiedTime(file, FileTime.from(now.plus(owed)));
    return owed.compareTo(allowed) > 0 ? owed.minus(allowed) : Duration.ZERO;
  }
}
