package io.kestrel.lab.process;

import io.kestrel.load.Affinity;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A background process, known by its pid file, so that a later command can find it. */
public record Daemon(String name, Path pidFile, Path log) {

  /** What a process can be sent. */
  public enum Signal {
    TERM,
    KILL,
    STOP,
    CONT
  }

  /**
   * Starts {@code hss}.
   *
   * @param javaOptions used unless HSS_JAVA_OPTS is set
   * @param addedOption used in any case
   * @param cores empty for any
   * @param launcher another release's; null for this program's own jars, which no rebuild changes
   */
  public void startHss(
      List<String> arguments,
      String javaOptions,
      String addedOption,
      List<Integer> cores,
      @Nullable String launcher)
      throws IOException {
    List<String> command = new ArrayList<>(Affinity.prefix(cores));
    command.add(launcher == null ? System.getProperty("hss.launcher", "hss") : launcher);
    command.addAll(arguments);
    String users = System.getenv().getOrDefault("HSS_JAVA_OPTS", "");
    start(
        command,
        Map.of(
            "JAVA_HOME", System.getProperty("java.home"),
            "HSS_CLASSPATH", launcher == null ? System.getProperty("java.class.path") : "",
            "HSS_JAVA_OPTS",
                ((users.isBlank() ? javaOptions : users) + " " + addedOption).strip()));
  }

  /** Its own session keeps it from the terminal's signals. */
  void start(List<String> command, Map<String, String> environment) throws IOException {
    var builder =
        new ProcessBuilder(Stream.concat(Stream.of("setsid"), command.stream()).toList())
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    builder.environment().putAll(environment);
    Optional<ProcessStat> started = ProcessStat.of(builder.start().pid());
    if (started.isPresent()) {
      Path draft = pidFile.resolveSibling(name + ".new");
      Files.writeString(draft, started.get().identity());
      Files.move(draft, pidFile, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  /** Empty unless the very process that was started still runs. */
  public Optional<ProcessStat> stat() {
    try {
      String identity = Files.readString(pidFile);
      return ProcessStat.of(Long.parseLong(identity.substring(0, identity.indexOf(' '))))
          .filter(stat -> stat.identity().equals(identity));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  public boolean isRunning() {
    return stat().isPresent();
  }

  /** Signals those that run, all in one call, so that a site fails at one moment. */
  public static void signal(List<Daemon> daemons, Signal signal)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("bash", "-c", "kill -s $0 $@", signal.name()));
    daemons.forEach(daemon -> daemon.stat().ifPresent(stat -> command.add("" + stat.pid())));
    // It fails only if the processes have ended by themselves.
    new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start().waitFor();
  }

  /** The last line of its log that is no part of a stack trace. */
  public String lastWords() throws IOException {
    try (Stream<String> lines = Files.lines(log)) {
      return lines
          .filter(line -> !line.isBlank() && !line.startsWith("\t"))
          .reduce("it logged nothing", (_, later) -> later);
    }
  }
}
