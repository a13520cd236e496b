package io.kestrel.lab.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * A live process, from /proc/PID/stat (see proc(5)).
 *
 * @param startTicks with the pid, tells it from a later process that is given the same pid
 */
public record ProcessStat(
    long pid, long startTicks, boolean paused, double cpuSeconds, long residentBytes) {
  private static final double TICKS_PER_SECOND = 100;
  private static final long PAGE_BYTES = 4096;

  // The fields, counted from the one after the name.
  private static final int STATE = 0;
  static final int USER_TICKS = 11;
  static final int SYSTEM_TICKS = 12;
  private static final int THREADS = 17;
  private static final int START_TICKS = 19;
  private static final int RESIDENT_PAGES = 21;

  /** Empty once the process has ended and let go of its files and ports. */
  public static Optional<ProcessStat> of(long pid) {
    String line;
    try {
      line = Files.readString(Path.of("/proc/" + pid + "/stat"));
    } catch (IOException e) {
      return Optional.empty();
    }
    String[] fields = fieldsOf(line);
    if ("ZX".contains(fields[STATE]) && Long.parseLong(fields[THREADS]) <= 1) {
      return Optional.empty();
    }
    long ticks = Long.parseLong(fields[USER_TICKS]) + Long.parseLong(fields[SYSTEM_TICKS]);
    return Optional.of(
        new ProcessStat(
            pid,
            Long.parseLong(fields[START_TICKS]),
            fields[STATE].equals("T"),
            ticks / TICKS_PER_SECOND,
            Long.parseLong(fields[RESIDENT_PAGES]) * PAGE_BYTES));
  }

  static String[] fieldsOf(String stat) {
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
  }

  String identity() {
    return pid + " " + startTicks;
  }
}
