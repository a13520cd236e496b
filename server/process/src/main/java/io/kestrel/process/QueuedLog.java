package io.kestrel.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.PatternLayout;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes the log to standard error on a thread of its own, so that a hung disk or a full pipe stops
 * no other. Logback's AsyncAppender would drop lines without saying so, and lose the error that is
 * logged just before a halt.
 */
public final class QueuedLog extends UnsynchronizedAppenderBase<ILoggingEvent> {
  static final int MAX_LINES = 4096;

  private static final long PATIENCE_MILLIS = 1000;
  private static final String PATTERN =
      "%d{\"yyyy-MM-dd'T'HH:mm:ss.SSSX\", UTC} %-5level [%thread] %msg%n";

  private final PrintStream output;
  private final PatternLayout layout = new PatternLayout();
  private final AtomicLong dropped = new AtomicLong();
  private final Executor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_LINES),
          Thread.ofPlatform().name("log").daemon().factory(),
          (_, _) -> dropped.incrementAndGet());

  /** Whether the output has outlasted someone's patience, and has taken nothing since. */
  private volatile boolean hung;

  public QueuedLog() {
    // Not System.err, whose lock a hung write would keep from its other users.
    this(new PrintStream(new FileOutputStream(FileDescriptor.err), false, UTF_8));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> writeAndWait("")));
  }

  QueuedLog(PrintStream output) {
    this.output = output;
  }

  @Override
  public void start() {
    layout.setContext(getContext());
    layout.setPattern(PATTERN);
    layout.start();
    super.start();
  }

  @Override
  protected void append(ILoggingEvent event) {
    String line = layout.doLayout(event);
    // An event loop logs an error only as the last act of its process.
    if (event.getLevel().isGreaterOrEqual(Level.ERROR) && !hung) {
      writeAndWait(line);
    } else {
      writer.execute(() -> write(line));
    }
  }

  private void writeAndWait(String line) {
    hung =
        CompletableFuture.runAsync(() -> write(line), writer)
            .thenApply(_ -> false)
            .completeOnTimeout(true, PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
            .join();
  }

  private void write(String line) {
    output.print(line);
    hung = false;
    long count = dropped.getAndSet(0);
    if (count > 0) {
      var notice = new LoggingEvent();
      notice.setTimeStamp(System.currentTimeMillis());
      notice.setLevel(Level.WARN);
      notice.setMessage(count + " lines were dropped, since the log's output took none");
      output.print(layout.doLayout(notice));
    }
  }
}
