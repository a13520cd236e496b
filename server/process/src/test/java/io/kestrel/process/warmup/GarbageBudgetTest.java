package io.kestrel.process.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kestrel.protocol.Timings;
import io.kestrel.transport.Reactor;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Holds the way of an AIR, ULR, CLR and SRR to a budget, at three sites and the MMEs together. What
 * is allocated sets how often the collector pauses, and what survives sets for how long. The
 * budgets are for the tests' JVM, whose quick compiler removes no allocation.
 */
class GarbageBudgetTest {
  private static final int ATTACHES = 40_000;
  private static final long ALLOCATED_BYTES_AN_ATTACH = 7800;
  private static final long SURVIVING_BYTES = 2_300_000;

  /**
   * Most surviving bytes are a few buffers, whose sizes follow the longest turn and the checkpoint
   * that is under way. A pause pays for each object, and their number varies far less.
   */
  private static final long SURVIVING_OBJECTS = 15_000;

  /** This count begins with a full collection, and the other makes none. */
  private static final String LIVING = "-all=false";

  private static final String ALL = "-all=true";

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the allocation.
  private static volatile byte[] garbage = {};

  @Test
  void attachesAllocateAndKeepNoMoreThanTheirBudget(@TempDir Path folder) throws Exception {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    try (var cluster = new ScratchCluster(folder, SplittableRandom::new)) {
      var load =
          new WarmUp(
              cluster, new SplittableRandom(1), System.nanoTime(), () -> Duration.ofMinutes(5));
      Reactor mmes = load.begin();
      assertThat(load.awaitAttaches(ATTACHES)).as("every table has its size").isTrue();

      countObjects(LIVING); // The first call loads classes, whose objects stay.
      long objects = countObjects(LIVING);
      long kept = keptBytes();
      long allocated = threads.getTotalThreadAllocatedBytes();
      assertThat(load.awaitAttaches(ATTACHES)).isTrue();
      allocated = threads.getTotalThreadAllocatedBytes() - allocated;
      // What is under way depends on the machine's speed, so it gets the time to end.
      mmes.close();
      Thread.sleep(Duration.ofNanos(2 * Timings.DEFAULT.callNanos()));
      collectYoung();
      long surviving = keptBytes() - kept;
      objects = countObjects(ALL) - objects;

      assertThat(allocated / ATTACHES).as("allocated").isLessThan(ALLOCATED_BYTES_AN_ATTACH);
      // These follow the longest turn, and so need quiet cores. KeptObjectsTest counts exactly.
      if (Boolean.getBoolean("hss.benchmark")) {
        assertThat(surviving).as("bytes survived or promoted").isLessThan(SURVIVING_BYTES);
        assertThat(objects).as("objects survived or promoted").isLessThan(SURVIVING_OBJECTS);
      }
    }
  }

  /** The old generation counts with its dead objects, which a young collection leaves there. */
  private static long keptBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
        .mapToLong(pool -> pool.getUsage().getUsed())
        .sum();
  }

  private static long countObjects(String which) throws JMException {
    var histogram =
        (String)
            ManagementFactory.getPlatformMBeanServer()
                .invoke(
                    new ObjectName("com.sun.management:type=DiagnosticCommand"),
                    "gcClassHistogram",
                    new Object[] {new String[] {which}},
                    new String[] {String[].class.getName()});
    return Long.parseLong(histogram.replaceFirst("(?s).*\\nTotal +(\\d+).*", "$1"));
  }

  private static void collectYoung() {
    for (long before = collections(); collections() == before; ) {
      garbage = new byte[64 << 10];
    }
  }

  private static long collections() {
    return ManagementFactory.getGarbageCollectorMXBeans().stream()
        .mapToLong(GarbageCollectorMXBean::getCollectionCount)
        .sum();
  }
}
