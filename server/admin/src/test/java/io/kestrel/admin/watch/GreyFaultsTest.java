package io.kestrel.admin.watch;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.ClusterStatus.Shard;
import io.kestrel.api.ClusterStatus.Site;
import io.kestrel.api.ClusterStatus.State;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GreyFaultsTest {
  private static final Map<String, Long> WELL = Map.of();
  private static final Map<String, Long> SLOW_DISK = Map.of("flush_millis", 40L);

  @Test
  void slowDisksAreNamedOnceChangesNeedThem() {
    assertThat(of(SLOW_DISK, WELL, WELL).slowDisks()).isEmpty();
    assertThat(of(WELL, null, null).slowDisks()).isEmpty();
    assertThat(of(SLOW_DISK, WELL, SLOW_DISK).slowDisks().orElseThrow())
        .contains("a-node1, c-node1", "40 ms");
    assertThat(of(null, SLOW_DISK, WELL).slowDisks().orElseThrow()).contains("of b-node1 are");
  }

  @Test
  void aLateThreadIsNoSlowDisk() {
    var late = Map.of("flush_millis", 40L, "late_percent", 60L);
    assertThat(of(late, late, WELL).slowDisks()).isEmpty();
  }

  @Test
  void aLinkIsSlowIfBothEndsSaySo() {
    var a = Map.of("slow_links", 0b010L, "site2_round_trip_millis", 350L);
    var b = Map.of("slow_links", 0b001L);
    assertThat(of(a, b, WELL).slowLink(0, 1).orElseThrow()).contains("site b", "350 ms");
    assertThat(of(a, b, WELL).slowLink(0, 2)).isEmpty();
    assertThat(of(a, WELL, WELL).slowLink(0, 1)).isEmpty();
    assertThat(of(a, null, WELL).slowLink(0, 1)).isEmpty();
  }

  @Test
  void filesDifferOnlyOnceARollOutHasStopped() {
    assertThat(of(file(1, 9000), file(2, 700), file(1, 9000)).differingFiles().orElseThrow())
        .endsWith("a-node1, c-node1; b-node1");
    assertThat(of(file(1, 9000), file(2, 700), file(2, 500)).differingFiles()).isEmpty();
    assertThat(of(file(1, 9000), WELL, null).differingFiles()).isEmpty();
  }

  @Test
  void soDoesThatOfASeparateAgent() {
    var beside =
        Map.of(
            "cluster_file_id",
            1L,
            "cluster_file_seconds",
            900L,
            "site_agent_other_file_seconds",
            900L);
    assertThat(of(file(1, 900), beside, file(1, 900)).differingFiles().orElseThrow())
        .endsWith("; an agent of site b");
  }

  private static Map<String, Long> file(long id, long seconds) {
    return Map.of("cluster_file_id", id, "cluster_file_seconds", seconds);
  }

  /** Null is a site that does not answer. */
  private static GreyFaults of(
      @Nullable Map<String, Long> a, @Nullable Map<String, Long> b, @Nullable Map<String, Long> c) {
    return new GreyFaults(List.of(site("a", a), site("b", b), site("c", c)));
  }

  private static Site site(String name, @Nullable Map<String, Long> counters) {
    var shard = new Shard(1, 0, counters != null, 1, counters == null ? WELL : counters);
    State state = counters == null ? State.UNREACHABLE : State.SERVING;
    return new Site(name, state, false, 0, 0, 0, 0, 0, 0, 0, List.of(shard));
  }
}
