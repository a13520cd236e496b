package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.util.Objects.requireNonNull;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ChangeLines;
import io.kestrel.api.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hss changes}. */
@Command(name = "changes", description = "Prints the change feed, as lines of JSON.")
public final class ChangesCommand extends EveryAgentCommand {
  private static final String CURSOR_LINE = ChangeLines.startOf(ChangeLines.CURSOR);
  private static final String ERROR_LINE = ChangeLines.startOf(ChangeLines.ERROR);
  private static final int PRINT_BYTES = 32 << 10;
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  /** After this long, "now" is no longer the moment at which the command was started. */
  private static final Duration NOW_LASTS = Duration.ofSeconds(2);

  enum Include {
    DEVICES,
    REGISTRATIONS
  }

  @Option(names = "--follow", description = "Go on until stopped, at whichever agent answers.")
  boolean follows;

  @Option(
      names = "--include",
      paramLabel = "WHAT",
      description = "Also 'registrations', or only those that change 'devices'.")
  @Nullable Include include;

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Go on from the cursor in this file, if it exists, and keep it current.")
  @Nullable Path cursorFile;

  @Option(
      names = "--from-now",
      description = "Without a cursor, begin with the next change and not with the whole state.")
  boolean fromNow;

  private final ByteArrayOutputStream unprinted = new ByteArrayOutputStream();
  private @Nullable FeedOutput output;
  private String cursor = "";
  private long beganNanos;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (cursorFile != null && Files.exists(cursorFile)) {
      cursor = new String(Files.readAllBytes(cursorFile), UTF_8).strip();
    }
    if (cursor.isEmpty() && fromNow) {
      cursor = ChangeLines.NOW;
    }
    output = FeedOutput.standard();
    List<AdminClient> agents = connection.openAll(others);
    try {
      readFromAny(agents);
    } finally {
      agents.forEach(AdminClient::close);
    }
    return exitCode();
  }

  private void readFromAny(List<AdminClient> agents) throws IOException, InterruptedException {
    beganNanos = System.nanoTime();
    for (int at = 0; ; at = (at + 1) % agents.size()) {
      try {
        run(agents.get(at));
        return;
      } catch (ApiException e) {
        boolean last = at == agents.size() - 1;
        if (e.status() != ApiException.UNAVAILABLE || (last && !follows)) {
          throw e;
        }
        warn("hss: " + e.reason());
        Thread.sleep(last ? RETRY_PAUSE : Duration.ZERO);
      }
    }
  }

  @Override
  protected void run(AdminClient agent) throws IOException, InterruptedException {
    do {
      if (hasNowPassed()) {
        warn("hss: no agent has told what changed since the start, so the whole state follows");
        cursor = "";
      }
    } while (!readToTheEnd(agent));
  }

  private boolean hasNowPassed() {
    return cursor.equals(ChangeLines.NOW) && System.nanoTime() - beganNanos > NOW_LASTS.toNanos();
  }

  /** Returns false if the answer began too late to be of "now". */
  private boolean readToTheEnd(AdminClient agent) throws IOException, InterruptedException {
    String path =
        "%s?follow=%s&cursor=%s%s"
            .formatted(
                ChangeLines.PATH,
                follows,
                URLEncoder.encode(cursor, UTF_8),
                include == null ? "" : "&include=" + include.name().toLowerCase(Locale.ROOT));
    unprinted.reset(); // They will come again.
    try (var lines = new ArrivingLines(agent, path)) {
      for (Optional<String> line = lines.next(); !hasNowPassed(); line = lines.next()) {
        if (line.isEmpty()) {
          return true;
        }
        take(line.get());
      }
    }
    return false;
  }

  private void take(String line) throws IOException {
    if (line.startsWith(ERROR_LINE)) {
      throw new ApiException(ApiException.UNAVAILABLE, field(line, ChangeLines.ERROR));
    }
    if (line.startsWith(CURSOR_LINE)) {
      print();
      keep(field(line, ChangeLines.CURSOR));
      return;
    }
    unprinted.writeBytes(line.getBytes(UTF_8));
    unprinted.write('\n');
    if (unprinted.size() >= PRINT_BYTES) {
      print();
    }
  }

  private void print() throws IOException {
    requireNonNull(output).print(unprinted.toByteArray());
    unprinted.reset();
  }

  private void keep(String next) throws IOException {
    if (cursorFile != null && !next.equals(cursor)) {
      // A power cut must not keep the cursor and lose the lines before it.
      requireNonNull(output).sync();
      Path draft = cursorFile.resolveSibling(cursorFile.getFileName() + ".part");
      Files.writeString(draft, next + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
      Files.move(draft, cursorFile, ATOMIC_MOVE);
    }
    cursor = next;
  }

  private static String field(String line, String name) throws IOException {
    return Json.MAPPER.readTree(line).path(name).asText();
  }
}
