package io.kestrel.admin.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import ch.qos.logback.core.ContextBase;
import ch.qos.logback.core.FileAppender;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;

/**
 * Where the audit log lies, and how much of it is kept.
 *
 * @param fileBytes the size at which the file is rotated
 * @param oldFiles how many rotated ones stay, up to 20
 */
public record AuditPlace(Path file, long fileBytes, int oldFiles) {
  /** Time for somebody to read or ship a file. */
  private static final Duration KEPT = Duration.ofDays(1);

  /**
   * The lines of the file that the next rotation deletes, unless that has been kept long enough.
   */
  long linesAtStake() {
    Path oldest = Path.of(file + "." + oldFiles);
    if (oldest.toFile().lastModified() < Instant.now().minus(KEPT).toEpochMilli()) {
      return 0;
    }
    try (Stream<String> lines = Files.lines(oldest, ISO_8859_1)) {
      return lines.count();
    } catch (IOException | UncheckedIOException _) {
      return 1; // No empty file is rotated.
    }
  }

  /**
   * Renames the file to FILE.1, and each older one to the next number. Logback's appender would do
   * the writing too, but it hides a failed write, after which no change may be sent.
   */
  void rotate() {
    var appender = new FileAppender<>();
    appender.setFile(file.toString());
    var policy = new FixedWindowRollingPolicy();
    policy.setContext(new ContextBase());
    policy.setParent(appender);
    policy.setFileNamePattern(file + ".%i");
    policy.setMaxIndex(oldFiles);
    policy.start();
    policy.rollover();
  }
}
