package io.kestrel.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** One run of bin/hss, as a user types it, on the classes under test. */
record Run(int exitCode, String output) {

  /** The words are split at spaces, and then each of the rest is one more argument. */
  static Run hss(String words, Object... rest) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(System.getProperty("hss.launcher")));
    command.addAll(List.of(words.split(" ", -1)));
    for (Object argument : rest) {
      command.add(argument.toString());
    }
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("HSS_CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().remove("JAVA_TOOL_OPTIONS"); // The JVM would announce it.
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Run(process.waitFor(), output.strip());
  }
}
