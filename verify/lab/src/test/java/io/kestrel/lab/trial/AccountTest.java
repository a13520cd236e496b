package io.kestrel.lab.trial;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.lab.process.ThreadStat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AccountTest {
  @Test
  void theCoresAreSharedOutByKindOfThread() {
    var time =
        new CoreTime(
            1000,
            2,
            40,
            List.of(
                new ThreadStat("shard-0", 800, 100, 6, 2),
                new ThreadStat("shard-1", 400, 20, 4, 0),
                new ThreadStat("log-0", 200, 60, 1, 1),
                new ThreadStat("GC Thread#1", 20, 0, 0, 0),
                new ThreadStat("C2 CompilerThre", 60, 0, 1, 0),
                new ThreadStat("admin", 80, 0, 1, 0)));
    assertThat(time.percents())
        .hasToString(
            "{computing=50.0, networking=10.0, disk=10.0, collector=1.0, compiler=3.0, other=4.0,"
                + " stolen=2.0, idle=20.0}");
    assertThat(time.waitingPercents()).containsEntry("shards", 6.0).containsEntry("disk", 3.0);
    assertThat(List.of(time.shardPercents().getMax(), time.shardPercents().getMin()))
        .containsExactly(80.0, 40.0);
  }

  @Test
  void aShardCountsOnceThoughEveryAgentShowsIt() {
    Counters gains = counters(30).since(counters(10));
    assertThat(gains.offFlatPath()).isEqualTo(Map.of("calls", 2 * 20.0, "request", 3 * 20.0));
    assertThat(gains.ofNode("gc_pauses", "b", 1)).isEqualTo(20);
    assertThat(gains.ofNode("gc_pauses", "c", 1)).isZero();
  }

  private static Counters counters(int count) {
    String metrics =
        """
        # HELP hss_shard_calls_off_flat_path_total Calls
        hss_shard_calls_off_flat_path_total{node="1",shard="0",site="b"} %1$d.0
        hss_shard_calls_off_flat_path_total{node="1",shard="1",site="b"} %1$d.0
        hss_shard_gc_pauses_total{node="1",shard="0",site="b"} %1$d.0
        hss_shard_gc_pauses_total{node="1",shard="1",site="b"} %1$d.0
        hss_agent_events_total{event="request_off_flat_path"} %1$d.0
        hss_agent_events_total{event="shed"} %1$d.0
        """
            .formatted(count);
    var counters = new Counters(new HashMap<>());
    List.of("a-node1", "b-node1", "c-node1").forEach(agent -> counters.add(agent, metrics));
    return counters;
  }
}
