package io.kestrel.operator;

import java.io.Console;
import java.io.InputStream;
import java.util.Optional;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import me.tongfei.progressbar.wrapped.ProgressBarWrappedInputStream;
import org.jspecify.annotations.Nullable;

/** A progress bar, drawn only where a person is watching. */
public final class TerminalProgress implements AutoCloseable {
  private static final long MEBIBYTE = 1 << 20;

  private final @Nullable ProgressBar bar;

  private TerminalProgress(ProgressBarBuilder builder) {
    bar =
        Optional.ofNullable(System.console()).filter(Console::isTerminal).isEmpty()
            ? null
            : builder
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(250)
                .clearDisplayOnFinish()
                .build();
  }

  public static TerminalProgress ofSteps(String task, long steps) {
    return new TerminalProgress(new ProgressBarBuilder().setTaskName(task).setInitialMax(steps));
  }

  /** A negative size is unknown. */
  public static TerminalProgress ofBytes(String task, long bytes) {
    return new TerminalProgress(
        new ProgressBarBuilder().setTaskName(task).setInitialMax(bytes).setUnit(" MiB", MEBIBYTE));
  }

  public void step(long steps) {
    if (bar != null) {
      bar.stepBy(steps);
    }
  }

  /** The stream, with each byte that is read from it counted as a step. */
  public InputStream watch(InputStream in) {
    return bar == null ? in : new ProgressBarWrappedInputStream(in, bar);
  }

  @Override
  public void close() {
    if (bar != null) {
      bar.close();
    }
  }
}
