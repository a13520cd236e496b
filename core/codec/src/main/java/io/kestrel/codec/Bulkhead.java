package io.kestrel.codec;

import static java.util.stream.Collectors.joining;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bug that one request or entry runs into from ending its thread. See journal/one-bug.md.
 */
public final class Bulkhead {
  /** Each line that it logs begins so. */
  public static final String PREFIX = "a bug was contained: ";

  private static final int MAX_PLACES = 256;
  private static final int SHOWN_FRAMES = 12;

  private final Consumer<String> log;
  private final @Nullable Runnable tidy;
  private final Set<String> places = new HashSet<>();
  private long count;

  /** {@code tidy} drops what was left half written in buffers that others share. */
  public Bulkhead(Consumer<String> log, @Nullable Runnable tidy) {
    this.log = log;
    this.tidy = tidy;
  }

  /** For a thread that serves one user, who is better told. */
  public static Bulkhead none() {
    return new Bulkhead(_ -> {}, null);
  }

  /**
   * Takes a fault that has been caught, and throws it again if the process cannot go on. It logs
   * the first from each place in the code.
   *
   * @param outcome what has come of it, for the log
   */
  public void contain(Throwable fault, String outcome) {
    if (tidy == null || fault instanceof FatalException || fault instanceof UncheckedIOException) {
      throw fault instanceof RuntimeException thrown ? thrown : new FatalException(outcome, fault);
    }
    tidy.run();
    count++;
    String frames = framesOf(fault);
    if (places.size() < MAX_PLACES && places.add(fault.getClass().getName() + frames)) {
      log.accept(PREFIX + outcome + ": " + describe(fault));
    }
  }

  /** The same, but a message that cannot be read closes its link, if that is a connection. */
  public void containUnlessMalformed(Throwable fault, Link from, String outcome) {
    if (fault instanceof MalformedException unreadable && !from.isLocal()) {
      throw unreadable;
    }
    contain(fault, outcome);
  }

  /** Runs a step whose failure harms only its own request. */
  public void run(Runnable step) {
    try {
      step.run();
    } catch (RuntimeException | StackOverflowError fault) {
      contain(fault, "a request has failed");
    }
  }

  public long count() {
    return count;
  }

  /** On one line, since a message may quote a peer. */
  public static String describe(Throwable fault) {
    return fault.toString().replaceAll("\\p{Cntrl}", " ") + framesOf(fault);
  }

  private static String framesOf(Throwable fault) {
    return Stream.of(fault.getStackTrace())
        .limit(SHOWN_FRAMES)
        .map(frame -> " at " + frame)
        .collect(joining());
  }
}
