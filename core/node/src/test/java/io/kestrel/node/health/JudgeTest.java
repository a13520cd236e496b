package io.kestrel.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Endpoint;
import io.kestrel.node.context.Context;
import io.kestrel.node.link.ToShard.Condition;
import io.kestrel.protocol.Relief;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.Topology;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The rules about load, which the simulator cannot play: its work takes no time. */
class JudgeTest {
  private static final Condition IDLE = after(0, 5);
  private static final Condition EASY = after(20, 1);
  private static final Condition BUSY = after(400, 5);
  private static final Condition FULL = after(900, 11);
  private static final Condition STALLED = after(0, 5, 5, 5, 5, 20);

  private final Topology topology =
      new Topology(
          1,
          IntStream.range(0, 6).mapToObj(i -> new Topology.Node(i / 2, i % 2, 1, false)).toList());
  private final List<Endpoint> nodes = topology.endpoints();
  private final Context context =
      new Context(nodes.getFirst(), Timings.DEFAULT, new SplittableRandom(1));
  private final Reports reports = new Reports(context.self, _ -> true);
  private final Judge judge = new Judge(context, _ -> false, reports);

  @Test
  void theBusiestOfBusyNodesGivesNothingUp() {
    assertThat(play(20, FULL, BUSY, BUSY, false)).isEqualTo(Relief.NONE);
  }

  @Test
  void aBusySiblingHasNoRoom() {
    assertThat(play(20, STALLED, BUSY, IDLE, false)).isEqualTo(Relief.OWNERSHIP);
    assertThat(play(30, STALLED, EASY, IDLE, false)).as("in a lull").isEqualTo(Relief.OWNERSHIP);
    assertThat(play(12, STALLED, EASY, IDLE, false)).isEqualTo(Relief.PARTITIONS);
  }

  @Test
  void anEvictionThatOverloadsTheSiteEndsAndIsTriedEverMoreRarely() {
    play(12, STALLED, EASY, EASY, false);
    for (int rest : List.of(30, 60, 120)) {
      assertThat(play(10, STALLED, FULL, EASY, false)).isEqualTo(Relief.PARTITIONS);
      assertThat(play(4, STALLED, FULL, EASY, true)).isEqualTo(Relief.OWNERSHIP);
      assertThat(play(rest - 1, STALLED, EASY, EASY, false)).isEqualTo(Relief.OWNERSHIP);
      play(13, STALLED, EASY, EASY, false);
    }
  }

  @Test
  void aNodeThatRecoversWithoutItsPeersKeepsItsPartitions() {
    assertThat(play(10, FULL, EASY, EASY, false)).isEqualTo(Relief.PEERS);
    assertThat(play(20, IDLE, EASY, EASY, false)).isEqualTo(Relief.PEERS);
    assertThat(play(4, IDLE, BUSY, EASY, false)).isEqualTo(Relief.NONE);
  }

  @Test
  void aNodeThatIsLateForItsOwnCopyingGivesNothingUp() {
    var copying = new Condition(40, 0, true, 0, 1, IDLE.roundTripNanos(), Relief.NONE, false);
    assertThat(play(60, copying, IDLE, IDLE, false)).isEqualTo(Relief.NONE);
  }

  @Test
  void nobodyIsEvictedWhileAnotherSiteRebuilds() {
    var copying = new Condition(0, 0, true, 0, 1, IDLE.roundTripNanos(), Relief.NONE, false);
    assertThat(play(60, STALLED, IDLE, copying, false)).isEqualTo(Relief.OWNERSHIP);
  }

  private Relief play(
      int windows, Condition own, Condition sibling, Condition elsewhere, boolean overloaded) {
    reports.reconfigure(topology);
    nodes.stream().skip(1).forEach(one -> reports.add(one, one.site() == 0 ? sibling : elsewhere));
    for (int i = 0; i < windows; i++) {
      judge.onWindow(own, overloaded, 1);
    }
    return judge.relief();
  }

  private static Condition after(int callsEach, int... turnMillis) {
    var turns = new Turns();
    long calls = 0;
    for (int window = 0; window < 3; window++) {
      for (int millis : turnMillis) {
        calls += callsEach;
        turns.add(millis * 1_000_000L, calls);
      }
      turns.endWindow();
    }
    return new Condition(
        turns.latePercent(),
        turns.busy.percent(),
        false,
        0,
        1,
        List.of(0L, 0L, 0L),
        Relief.NONE,
        false);
  }
}
