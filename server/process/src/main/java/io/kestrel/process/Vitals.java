package io.kestrel.process;

import io.kestrel.protocol.Counter;
import io.kestrel.store.Aside;
import io.kestrel.store.Folder;
import io.kestrel.store.Keyring;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** What a node's cores cannot see: its disk, its JVM, and the keys that its files need. */
final class Vitals {
  /** A table on disk has its snapshot, its share of the log, and the next snapshot beside it. */
  private static final int DISK_FOR_A_BYTE = 2;

  private static final long SPARE_MEMORY_BYTES = 256 << 20;

  private final FileStore disk;
  private final List<Folder> folders;
  private volatile List<Counter> latest = List.of();
  private volatile long roomBytes;
  private volatile boolean reloadRefused;

  Vitals(Path dataDir, List<Folder> folders) throws IOException {
    disk = Files.getFileStore(dataDir);
    this.folders = folders;
  }

  /** As of the last measurement. Any thread may ask, and none waits. */
  List<Counter> latest() {
    return Stream.concat(
            latest.stream(), Stream.of(new Counter("reload_refused", reloadRefused ? 1 : 0)))
        .toList();
  }

  void setReloadRefused(boolean refused) {
    reloadRefused = refused;
  }

  /** The bytes of further tables that fit both the memory and the disk. */
  long roomBytes() {
    return roomBytes;
  }

  /** Reads the header of every file, so keep it off the reactors. */
  void measure(Keyring currentKey, Instant certificateExpiry) throws IOException {
    roomBytes =
        Math.clamp(
            FreeMemory.bytes() - SPARE_MEMORY_BYTES, 0, disk.getUsableSpace() / DISK_FOR_A_BYTE);
    latest =
        List.of(
            new Counter("room_bytes", roomBytes),
            new Counter("disk_free_bytes", disk.getUsableSpace()),
            new Counter("disk_size_bytes", disk.getTotalSpace()),
            new Counter("gc_pauses_total", overPauses(GarbageCollectorMXBean::getCollectionCount)),
            new Counter(
                "gc_pause_millis_total", overPauses(GarbageCollectorMXBean::getCollectionTime)),
            new Counter(
                "heap_used_bytes",
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed()),
            new Counter(
                "cpu_millis_total",
                ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis()),
            new Counter("certificate_expiry_seconds", certificateExpiry.getEpochSecond()),
            new Counter("files_aside", filesAside()),
            // Half of it, since Prometheus holds 53 bits.
            new Counter("master_key_id", currentKey.currentId() >>> Integer.SIZE),
            new Counter("old_key_needed", opensAll(currentKey) ? 0 : 1));
  }

  boolean opensAll(Keyring keys) throws IOException {
    for (Folder folder : folders) {
      if (!keys.opensAll(folder)) {
        return false;
      }
    }
    return true;
  }

  private long filesAside() throws IOException {
    long files = 0;
    for (Folder folder : folders) {
      files += Aside.list(folder).size();
    }
    return files;
  }

  /** ZGC and Shenandoah report their concurrent cycles as collectors of their own. */
  private static long overPauses(ToLongFunction<GarbageCollectorMXBean> figure) {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .filter(collector -> !collector.getName().endsWith("Cycles"))
        .mapToLong(figure)
        .sum();
  }
}
