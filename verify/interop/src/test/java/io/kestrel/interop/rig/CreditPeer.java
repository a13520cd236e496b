package io.kestrel.interop.rig;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An Erlang process of its own that runs credit.erl, so that a test can kill it. */
public final class CreditPeer implements AutoCloseable {
  private static final Path SOURCES = Path.of("src/test/erlang").toAbsolutePath();
  private static final Path FOLDER = TestLab.FOLDER.resolve("credit");

  private final Process process;

  public CreditPeer(String role, String host, String transport) throws IOException {
    process =
        new ProcessBuilder(
                "erl", "+S", "1", "-noshell", "-run", "credit", "main", role, host, transport)
            .directory(FOLDER.toFile())
            .redirectErrorStream(true)
            .start();
  }

  public static void compile() throws IOException, InterruptedException {
    Program.run("diameterc -o", Files.createDirectories(FOLDER), SOURCES.resolve("credit.dia"));
    Program.run("erlc -o", FOLDER, FOLDER.resolve("credit_dictionary.erl"));
    Program.run("erlc -Werror +warn_missing_spec_all -o", FOLDER, SOURCES.resolve("credit.erl"));
  }

  /** Since the last call. A client's keys are the request's type, the result and who gave it. */
  public Map<String, Integer> counts() throws IOException {
    process.outputWriter().append("\n").flush();
    String line = process.inputReader().readLine();
    assertThat(line).startsWith("counts");
    return Stream.of(line.split(";", -1))
        .skip(1)
        .map(count -> count.split("=", -1))
        .collect(Collectors.toMap(count -> count[0], count -> Integer.parseInt(count[1])));
  }

  @Override
  public void close() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }
}
