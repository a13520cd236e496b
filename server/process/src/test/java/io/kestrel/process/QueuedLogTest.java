package io.kestrel.process;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueuedLogTest {
  private final BlockingQueue<String> lines = new LinkedBlockingQueue<>();
  private final Semaphore disk = new Semaphore(0);
  private final LoggerContext context = new LoggerContext();
  private final Logger log = context.getLogger("test");

  @BeforeEach
  void start() {
    var appender =
        new QueuedLog(
            new PrintStream(OutputStream.nullOutputStream()) {
              @Override
              public void print(String line) {
                disk.acquireUninterruptibly();
                lines.add(line);
              }
            });
    context.setMDCAdapter(MDC.getMDCAdapter());
    appender.setContext(context);
    appender.start();
    log.addAppender(appender);
  }

  @Test
  void aHungOutputStopsNobodyAndWhatWasDroppedIsCounted() throws InterruptedException {
    int kept = 1 + QueuedLog.MAX_LINES;
    for (int i = 0; i < kept + 200; i++) {
      log.error("line {}", i);
    }
    disk.release(Integer.MAX_VALUE);
    assertThat(lines.take()).contains("line 0");
    assertThat(lines.take()).contains("WARN", " 200 lines were dropped");
    for (int i = 1; i < kept; i++) {
      assertThat(lines.take()).endsWith("line " + i + "\n");
    }
  }

  @Test
  void aProcessLogsThroughNothingElse() {
    var root = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);
    assertThat(root.iteratorForAppenders())
        .toIterable()
        .singleElement()
        .isInstanceOf(QueuedLog.class);
  }

  @Test
  void anErrorIsWrittenBeforeItsCallerCanHalt() {
    disk.release(Integer.MAX_VALUE);
    log.info("before");
    log.error("Stopping", new IllegalStateException("a broken invariant"));
    assertThat(lines).hasSize(2).last().asString().contains("Stopping", "a broken invariant");
  }
}
