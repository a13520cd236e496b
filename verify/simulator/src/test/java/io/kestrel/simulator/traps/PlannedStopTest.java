package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Planned work loses no cancel, so every phone that left an MME meanwhile can return to it. */
class PlannedStopTest {
  private static final int PHONES = 40;

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void aNodeSettlesItsCancelsBeforeItStops(int site) {
    leaveAndReturn(1, site, s -> s.node(site).stop());
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void anAgentSettlesItsCancelsBeforeItStops(int site) {
    leaveAndReturn(1, site, s -> s.agent(site).stop());
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void aReplicaSettlesItsCancelsBeforeItMoves(int site) {
    leaveAndReturn(
        2,
        site,
        s -> {
          s.cluster.markLeaving(s.node(site));
          s.cluster.hosts().forEach(host -> host.reconfigure(s.cluster.topology()));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void aNodeThatHasRestartedIsGivenNoCancelBeforeItCanSendIt(int site) {
    leaveAndReturn(
        1,
        site,
        s -> {
          s.node(site).stop();
          s.run(3000);
        },
        s -> s.node(site).start());
  }

  private static void leaveAndReturn(int nodesPerSite, int site, Consumer<Story> work) {
    leaveAndReturn(nodesPerSite, site, _ -> {}, work);
  }

  /** A phone leaves the first MME every 20 ms, and the work begins in the midst of that. */
  private static void leaveAndReturn(
      int nodesPerSite, int site, Consumer<Story> before, Consumer<Story> work) {
    tell(
        nodesPerSite,
        Tuning.DEFAULT,
        PHONES,
        s -> {
          registerAll(s, site);
          before.accept(s);
          Unchecked.answerWithin(s.first, 600 * MS);
          for (int phone = 0; phone < PHONES; phone++) {
            s.second.register(phone, C);
            s.run(20);
            if (phone == PHONES / 4) {
              work.accept(s);
            }
          }
          s.run(3000);
          registerAll(s, C);
          Unchecked.answerWithin(s.first, 0);
        });
  }

  private static void registerAll(Story s, int site) {
    var replies = IntStream.range(0, PHONES).mapToObj(p -> s.first.register(p, site)).toList();
    replies.forEach(s::await);
    assertThat(replies).allMatch(Reply::succeeded);
  }
}
