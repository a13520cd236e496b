package io.kestrel.lab.trial;

import io.kestrel.config.Member;
import io.kestrel.lab.Lab;
import io.kestrel.lab.process.ProcessStat;
import io.kestrel.lab.wan.WanControl;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * The CPU time and memory of a lab's processes, and of this one, from its making to its last
 * sample.
 */
final class Usage {
  /** Who uses them. Only nodes and agents are the product. */
  enum User {
    NODES,
    AGENTS,
    WAN,
    LOAD
  }

  private final Lab lab;
  private final Map<Long, Double> seenSeconds = new HashMap<>();
  private final Map<User, Double> cpuSeconds = new EnumMap<>(User.class);
  private final Map<User, Long> largestBytes = new EnumMap<>(User.class);
  private long wanLateMicros;

  Usage(Lab lab) {
    this.lab = lab;
    sample();
    cpuSeconds.clear();
  }

  void sample() {
    for (Member member : lab.folder().cluster().members()) {
      User user = member.isNode() ? User.NODES : User.AGENTS;
      lab.folder().daemon(member.name()).stat().ifPresent(stat -> add(user, stat));
    }
    lab.network().daemon().stat().ifPresent(stat -> add(User.WAN, stat));
    ProcessStat.of(ProcessHandle.current().pid()).ifPresent(stat -> add(User.LOAD, stat));
    wanLateMicros = WanControl.takeLateMicros(lab.folder().wanSocket()).orElse(0);
  }

  double cpuSeconds(User user) {
    return cpuSeconds.getOrDefault(user, 0.0);
  }

  /** The 99th percentile, between the last two samples. */
  double wanLateMillis() {
    return wanLateMicros / 1e3;
  }

  /** The resident memory of the largest single process. */
  long largestBytes(User user) {
    return largestBytes.getOrDefault(user, 0L);
  }

  private void add(User user, ProcessStat stat) {
    cpuSeconds.merge(
        user, stat.cpuSeconds() - seenSeconds.getOrDefault(stat.pid(), 0.0), Double::sum);
    seenSeconds.put(stat.pid(), stat.cpuSeconds());
    largestBytes.merge(user, stat.residentBytes(), Math::max);
  }
}
