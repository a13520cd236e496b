package io.kestrel.operator;

import static java.util.Objects.requireNonNull;

import io.kestrel.api.AdminClient;
import io.kestrel.api.Json;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that calls the admin API and prints what it learns. */
public abstract class ApiCommand implements Callable<Integer> {
  @Mixin protected final ApiOptions connection = new ApiOptions();
  @Spec @Nullable CommandSpec spec;
  private boolean failed;

  protected abstract void run(AdminClient api) throws IOException, InterruptedException;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (AdminClient api = connection.open()) {
      run(api);
    }
    return exitCode();
  }

  protected final int exitCode() {
    return failed ? CommandLine.ExitCode.SOFTWARE : CommandLine.ExitCode.OK;
  }

  /** Makes the exit code 1. */
  protected final void fail() {
    failed = true;
  }

  /** Prints a line. Peers choose their own names, so control characters never reach a terminal. */
  protected final void say(String line) {
    requireNonNull(spec).commandLine().getOut().println(printable(line));
  }

  protected final void warn(String line) {
    requireNonNull(spec).commandLine().getErr().println(printable(line));
  }

  protected final void sayJson(Object value) {
    Json.MAPPER.valueToTree(value).toPrettyString().lines().forEach(this::say);
  }

  /** Prints rows in columns. The first is the heading. */
  protected final void sayTable(List<List<Object>> rows) {
    String format =
        IntStream.range(0, rows.getFirst().size())
            .mapToObj(column ->
                "%-"
                    + rows.stream()
                        .mapToInt(row -> row.get(column).toString().length())
                        .max()
                        .orElseThrow()
                    + "s")
            .collect(Collectors.joining("  "));
    rows.forEach(row -> say(format.formatted(row.toArray()).stripTrailing()));
  }

  private static String printable(String line) {
    return line.replaceAll("\\p{Cc}", "?");
  }
}
