package io.kestrel.load.measure;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** How long this machine's cores have worked, and how long its hypervisor has kept them from it. */
public record HostTime(long busyTicks, long stolenTicks) {
  private static final long TICK_NANOS = 10_000_000;

  public static HostTime now() {
    return of(lines().getFirst());
  }

  /** Of these cores alone. */
  public static HostTime now(List<Integer> cores) {
    Set<String> names = cores.stream().map(core -> "cpu" + core).collect(toSet());
    return lines().stream()
        .filter(line -> names.contains(line.substring(0, line.indexOf(' '))))
        .map(HostTime::of)
        .reduce(
            new HostTime(0, 0),
            (a, b) -> new HostTime(a.busyTicks + b.busyTicks, a.stolenTicks + b.stolenTicks));
  }

  public long stolenNanosSince(HostTime earlier) {
    return TICK_NANOS * (stolenTicks - earlier.stolenTicks);
  }

  private static List<String> lines() {
    try {
      return Files.readAllLines(Path.of("/proc/stat"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** By proc_stat(5): user, nice, system, idle, iowait, irq, softirq and steal. */
  static HostTime of(String cpuLine) {
    long[] ticks = Arrays.stream(cpuLine.split(" +")).skip(1).mapToLong(Long::parseLong).toArray();
    return new HostTime(ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[7]);
  }

  /** Of the time in which cores had work. Idle cores would water it down. */
  public double stolenPercentSince(HostTime earlier) {
    long stolen = stolenTicks - earlier.stolenTicks;
    return 100.0 * stolen / Math.max(1, stolen + busyTicks - earlier.busyTicks);
  }
}
