package io.kestrel.process;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How much more memory this process can have. The JDK's own figure counts the page cache as used.
 */
final class FreeMemory {
  private FreeMemory() {}

  static long bytes() throws IOException {
    // In a container, this is the container's limit.
    long limit =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.min(
        read("/proc/meminfo", "MemAvailable:"), limit - read("/proc/self/status", "VmRSS:"));
  }

  private static long read(String file, String label) throws IOException {
    return Files.readAllLines(Path.of(file)).stream()
        .filter(line -> line.startsWith(label))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .findFirst()
        .orElseThrow(() -> new IOException(file + " lacks " + label));
  }
}
