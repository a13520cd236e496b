package io.kestrel.load.measure;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** How long this machine's cores have worked, and how long its hypervisor has kept them from it. */
public record HostTime(long busyTicks, long stolenTicks) {
  public static HostTime now() {
    try {
      return of(Files.readAllLines(Path.of("/proc/stat")).getFirst());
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
