package io.kestrel.admin.access;

import ch.qos.logback.core.ContextBase;
import ch.qos.logback.core.FileAppender;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import java.nio.file.Path;

/**
 * Where the audit log lies, and how much of it is kept.
 *
 * @param fileBytes the size at which the file is rotated
 * @param oldFiles how many rotated ones stay, up to 20
 */
public record AuditPlace(Path file, long fileBytes, int oldFiles) {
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
