package io.kestrel.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The cores that a process may run on. */
public final class Affinity {
  private static final String FIELD = "Cpus_allowed_list:";
  private static final int ATTEMPTS = 5;

  private Affinity() {}

  public static List<Integer> of(long pid) throws IOException {
    return Files.readAllLines(Path.of("/proc/" + pid + "/status")).stream()
        .filter(line -> line.startsWith(FIELD))
        .flatMap(line -> Arrays.stream(line.substring(FIELD.length()).strip().split(",", -1)))
        .map(range -> range.split("-", -1))
        .flatMapToInt(ends ->
            IntStream.rangeClosed(
                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
        .boxed()
        .toList();
  }

  /** The words that hold a command to these cores. None stand for any. */
  public static List<String> prefix(List<Integer> cores) {
    return cores.isEmpty() ? List.of() : List.of("taskset", "-c", list(cores));
  }

  /** Moves every thread of a running process to these cores, if there are any. */
  public static void hold(long pid, List<Integer> cores) throws IOException, InterruptedException {
    // A thread that ends meanwhile makes taskset fail.
    for (int attempt = 1; !cores.isEmpty(); attempt++) {
      Process taskset =
          new ProcessBuilder("taskset", "-a", "-p", "-c", list(cores), Long.toString(pid))
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .start();
      String complaint = new String(taskset.getErrorStream().readAllBytes(), UTF_8);
      if (taskset.waitFor() == 0) {
        return;
      }
      if (attempt == ATTEMPTS) {
        throw new IOException(complaint.strip());
      }
    }
  }

  private static String list(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(joining(","));
  }
}
