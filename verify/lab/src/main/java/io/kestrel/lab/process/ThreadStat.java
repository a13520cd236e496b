package io.kestrel.lab.process;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A thread's times, from its stat (proc(5)) and schedstat (the kernel's sched-stats.rst).
 *
 * @param waitedNanos for a core
 */
public record ThreadStat(
    String name, long ranNanos, long waitedNanos, long userTicks, long systemTicks) {
  public static final ThreadStat NONE = new ThreadStat("", 0, 0, 0, 0);

  /** The live threads of a process, by their ids. */
  public static Map<String, ThreadStat> of(Path proc, long pid) {
    Map<String, ThreadStat> threads = new HashMap<>();
    File[] tasks = proc.resolve(pid + "/task").toFile().listFiles();
    for (File task : tasks == null ? new File[0] : tasks) {
      try {
        threads.put(task.getName(), read(task.toPath()));
      } catch (IOException _) {
        // The thread has just ended.
      }
    }
    return threads;
  }

  /** What each of the later threads has used since the earlier reading, or since it began. */
  public static List<ThreadStat> between(
      Map<String, ThreadStat> earlier, Map<String, ThreadStat> later) {
    return later.entrySet().stream()
        .map(thread -> thread.getValue().minus(earlier.getOrDefault(thread.getKey(), NONE)))
        .toList();
  }

  /** The kernel samples this split at its ticks. */
  public long kernelNanos() {
    return (long) ((double) ranNanos * systemTicks / Math.max(1, userTicks + systemTicks));
  }

  private ThreadStat minus(ThreadStat earlier) {
    return new ThreadStat(
        name,
        ranNanos - earlier.ranNanos,
        waitedNanos - earlier.waitedNanos,
        userTicks - earlier.userTicks,
        systemTicks - earlier.systemTicks);
  }

  private static ThreadStat read(Path task) throws IOException {
    String stat = Files.readString(task.resolve("stat"));
    String[] fields = ProcessStat.fieldsOf(stat);
    String[] times = Files.readString(task.resolve("schedstat")).split(" ", -1);
    return new ThreadStat(
        stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')')),
        Long.parseLong(times[0]),
        Long.parseLong(times[1]),
        Long.parseLong(fields[ProcessStat.USER_TICKS]),
        Long.parseLong(fields[ProcessStat.SYSTEM_TICKS]));
  }
}
