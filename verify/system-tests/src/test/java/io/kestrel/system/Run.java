package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One run of bin/hss, as a user types it, on the classes under test. */
record Run(int exitCode, String output) {

  /** The words are split at spaces, and then each of the rest is one more argument. */
  static Run hss(String words, Object... rest) throws IOException, InterruptedException {
    return hssIn(Path.of("."), words, rest);
  }

  /** The same in another working folder. */
  static Run hssIn(Path folder, String words, Object... rest)
      throws IOException, InterruptedException {
    return of(launcher(words, rest).directory(folder.toFile()));
  }

  /** The same with more variables in its environment. */
  static Run hssWith(Map<String, String> variables, String words, Object... rest)
      throws IOException, InterruptedException {
    ProcessBuilder builder = launcher(words, rest);
    builder.environment().putAll(variables);
    return of(builder);
  }

  private static ProcessBuilder launcher(String words, Object... rest) {
    List<String> command = new ArrayList<>(List.of(System.getProperty("hss.launcher")));
    command.addAll(List.of(words.split(" ", -1)));
    for (Object argument : rest) {
      command.add(argument.toString());
    }
    return new ProcessBuilder(command);
  }

  /** The same on a pseudo-terminal. */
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
    builder.redirectErrorStream(true);
    builder.environment().keySet().removeAll(List.of("HSS_ADMIN", "HSS_TOKEN_FILE", "HSS_CA"));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("HSS_CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().remove("JAVA_TOOL_OPTIONS"); // The JVM would announce it.
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(process.waitFor(), output.strip());
  }
}
