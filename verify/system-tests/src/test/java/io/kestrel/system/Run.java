package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.cli.Hss;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One run of hss, as a user types it, on the classes under test. */
record Run(int exitCode, String output) {

  /**
   * Runs in this JVM, since starting another takes two seconds. The words are split at spaces, and
   * then each of the rest is one more argument.
   */
  static synchronized Run hss(String words, Object... rest) {
    String[] arguments = arguments(words, rest).toArray(String[]::new);
    PrintStream out = System.out;
    PrintStream err = System.err;
    var output = new ByteArrayOutputStream();
    try (var both = new PrintStream(output, true, UTF_8)) {
      System.setOut(both);
      System.setErr(both);
      int exitCode = Hss.commandLine(arguments).execute(arguments);
      return new Run(exitCode, output.toString(UTF_8).strip());
    } finally {
      System.setOut(out);
      System.setErr(err);
    }
  }

  /** The same through bin/hss, in a process of its own. */
  static Run launched(String words, Object... rest) throws IOException, InterruptedException {
    return of(launcher(words, rest));
  }

  /** Launched in another working folder. */
  static Run hssIn(Path folder, String words, Object... rest)
      throws IOException, InterruptedException {
    return of(launcher(words, rest).directory(folder.toFile()));
  }

  /** Launched with more variables in its environment. */
  static Run hssWith(Map<String, String> variables, String words, Object... rest)
      throws IOException, InterruptedException {
    ProcessBuilder builder = launcher(words, rest);
    builder.environment().putAll(variables);
    return of(builder);
  }

  /** Launched, and left running. */
  static Process started(String words, Object... rest) throws IOException {
    return start(launcher(words, rest));
  }

  private static ProcessBuilder launcher(String words, Object... rest) {
    Stream<String> launcher = Stream.of(System.getProperty("hss.launcher"));
    return new ProcessBuilder(Stream.concat(launcher, arguments(words, rest)).toList());
  }

  private static Stream<String> arguments(String words, Object... rest) {
    return Stream.concat(Stream.of(words.split(" ", -1)), Stream.of(rest).map(String::valueOf));
  }

  /** Launched on a pseudo-terminal. */
  static Run onTerminal(Path script, String words) throws IOException, InterruptedException {
    return of(
        List.of(
            script.toString(),
            "-qec",
            "stty cols 100; '" + System.getProperty("hss.launcher") + "' " + words,
            "/dev/null"));
  }

  static Run of(List<String> command) throws IOException, InterruptedException {
    return of(new ProcessBuilder(command));
  }

  private static Run of(ProcessBuilder builder) throws IOException, InterruptedException {
    Process process = start(builder);
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(process.waitFor(), output.strip());
  }

  private static Process start(ProcessBuilder builder) throws IOException {
    builder.redirectErrorStream(true);
    builder.environment().keySet().removeAll(List.of("HSS_ADMIN", "HSS_TOKEN_FILE", "HSS_CA"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("HSS_CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().remove("JAVA_TOOL_OPTIONS"); // The JVM would announce it.
    return builder.start();
  }
}
