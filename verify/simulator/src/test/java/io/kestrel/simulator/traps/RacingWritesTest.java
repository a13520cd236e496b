package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.check.TestSubscribers.packedMsisdn;
import static io.kestrel.simulator.traps.LostNumbersTest.all;
import static io.kestrel.simulator.traps.LostNumbersTest.delete;
import static io.kestrel.simulator.traps.LostNumbersTest.put;
import static io.kestrel.simulator.traps.LostNumbersTest.readLocally;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.stock;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.swap;
import static io.kestrel.simulator.traps.OpenProvisioningBugsTest.slowDown;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Arrival;
import io.kestrel.client.NodeClient;
import io.kestrel.client.Provisioning;
import io.kestrel.client.SimSwap;
import io.kestrel.client.SwapBreak;
import io.kestrel.client.Writer;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Turn;
import io.kestrel.simulator.traps.LostNumbersTest.Call;
import io.kestrel.testing.FailsOnlyWith;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Writes of one subscriber take turns, and none undoes one that arrived later. */
class RacingWritesTest {
  /** The checker does not watch subscribers from here on. */
  private static final int SIM = 500;

  @Test
  void racingWritesTakeTurnsBehindSlowLinks() {
    tell(s -> {
      all(s, A, List.of(put(SIM, SIM)));
      slowDown(s, B);
      assertThat(all(s, B, List.of(put(SIM, SIM + 1), put(SIM, SIM + 2))))
          .as("the racing writes")
          .allMatch(Answer.Stored.class::isInstance);
      all(s, A, List.of(delete(SIM)));
      s.network.setDetour(B, 0);
    });
  }

  @Test
  void anAbandonedWriteThatKeepsLosingRacesUndoesNoLaterOne() {
    tell(s -> {
      all(s, A, List.of(put(SIM, SIM)));
      long beganNanos = s.world.nowNanos();
      LongSupplier age = () -> s.world.nowNanos() - beganNanos;
      List<Answer> later = new ArrayList<>();
      // It is asked after each read, so a rival at the owner's site comes before the write.
      BooleanSupplier race =
          () -> {
            if (age.getAsLong() < 900 * MS) {
              s.agent(A)
                  .administer(put(SIM, SIM), age.getAsLong() > 600 * MS ? later::add : _ -> {});
            }
            return true;
          };
      Call abandoned =
          (client, done) ->
              new Provisioning(client, race, Writer.single(arrival(client, beganNanos, s)))
                  .delete(packedImsi(SIM), Provisioning.ALWAYS, done);
      all(s, B, List.of(abandoned));
      s.run(2000);
      if (later.stream().anyMatch(Answer.Stored.class::isInstance)) {
        assertThat(readLocally(s, A, List.of(SIM)))
            .as("the later write")
            .allMatch(Answer.Found.class::isInstance);
      }
      all(s, A, List.of(delete(SIM)));
    });
  }

  @Test
  void norDoesOneThatReachedTheSameAgentAFifthOfASecondEarlier() {
    tell(s -> {
      all(s, A, List.of(put(SIM, SIM)));
      long arrivedNanos = s.world.nowNanos();
      s.run(200);
      assertThat(all(s, A, List.of(put(SIM, SIM)))).allMatch(Answer.Stored.class::isInstance);
      all(s, A, List.of(deletionThatArrivedAt(arrivedNanos, s)));
      assertThat(readLocally(s, A, List.of(SIM)))
          .as("the later write")
          .allMatch(Answer.Found.class::isInstance);
      all(s, A, List.of(delete(SIM)));
    });
  }

  /** Two agents know the order to within the time that a heartbeat takes between them. */
  @ParameterizedTest
  @CsvSource({"0, 0, 1", "1, 1, 1", "0, 1, 50", "1, 0, 50", "1, 2, 50", "2, 1, 50"})
  void norDoesAWriteOrALoadsRowThatArrivedAMomentEarlier(int held, int other, int millis) {
    tell(s -> {
      for (Function<Arrival, Writer> writer :
          List.<Function<Arrival, Writer>>of(Writer::single, load -> Writer.ofLoad(load, 1))) {
        all(s, A, List.of(put(SIM, SIM)));
        long arrivedNanos = s.world.nowNanos();
        s.run(millis);
        assertThat(all(s, other, List.of(put(SIM, SIM)))).allMatch(Answer.Stored.class::isInstance);
        Call late =
            (client, done) ->
                new Provisioning(client, () -> true, writer.apply(arrival(client, arrivedNanos, s)))
                    .delete(packedImsi(SIM), Provisioning.ALWAYS, done);
        assertThat(all(s, held, List.of(late))).allMatch(Refusal.STRAGGLER::matches);
        assertThat(all(s, held, List.of(delete(SIM))))
            .as("its repeat")
            .containsExactly(Answer.DONE);
      }
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {A, B})
  void noWriterAtOneAgentIsRefusedInAnUnbrokenRunOfRaces(int site) {
    tell(s -> assertThat(race(s, _ -> site)).allMatch(Answer.Stored.class::isInstance));
  }

  @Test
  void noWriterAtAnySiteIsRefusedInAnUnbrokenRunOfRaces() {
    tell(s ->
        assertThat(race(s, writer -> writer % 3))
            .as("the writers' answers")
            .allMatch(Answer.Stored.class::isInstance));
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 10", "1, 1, 10", "0, 1, 50", "1, 0, 50", "1, 2, 50"})
  void aWriteWhoseBodyIsLateDoesNotYieldToAnEarlierOne(int first, int second, int millis) {
    deleteASecondLate(first, second, millis);
  }

  @Test
  @ExpectedToFail(value = "journal/writes-as-intents.md", withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the late write]")
  void evenToOneThatReachedAnotherSiteJustBeforeIt() {
    deleteASecondLate(A, B, 10);
  }

  private static void deleteASecondLate(int first, int second, int millis) {
    tell(s -> {
      all(s, A, List.of(put(SIM, SIM)));
      s.run(1000);
      s.agent(first).administer(put(SIM, SIM + 1), _ -> {});
      s.run(millis);
      long arrivedNanos = s.world.nowNanos();
      s.run(1000);
      assertThat(all(s, second, List.of(deletionThatArrivedAt(arrivedNanos, s))))
          .as("the late write")
          .containsExactly(Answer.DONE);
    });
  }

  @Test
  void aDeadAgentsWriteHoldsOthersUpForASecond() {
    tell(s -> {
      all(s, A, List.of(put(SIM, SIM)));
      s.agent(B).administer(put(SIM, SIM + 1), _ -> {});
      s.run(40);
      s.agent(B).kill();
      long beganNanos = s.world.nowNanos();
      assertThat(all(s, A, List.of(delete(SIM)))).containsExactly(Answer.DONE);
      assertThat((s.world.nowNanos() - beganNanos) / MS).isBetween(900L, 1600L);
    });
  }

  /** Two agents know the order to within the time that a heartbeat takes between them. */
  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0", "1, 2"})
  void theLastOfThemToArriveIsStoredLast(int first, int second) {
    tell(s -> {
      all(s, A, List.of(put(SIM, SIM)));
      s.agent(first).administer(put(SIM, SIM + 1), _ -> {});
      s.run(50);
      s.runUpTo(100);
      assertThat(all(s, second, List.of(put(SIM, SIM)))).allMatch(Answer.Stored.class::isInstance);
      s.run(2000);
      var stored = (Answer.Found) readLocally(s, A, List.of(SIM)).getFirst();
      assertThat(stored.state().subscriber().msisdn()).isEqualTo(packedMsisdn(SIM));
      all(s, A, List.of(delete(SIM)));
    });
  }

  private static List<Answer> race(Story s, IntUnaryOperator siteOf) {
    all(s, A, List.of(put(SIM, SIM)));
    List<Answer> answers = new ArrayList<>();
    for (int writer = 0; writer < 9; writer++) {
      keepWriting(s, siteOf.applyAsInt(writer), writer, 5, answers);
      s.runUpTo(200);
    }
    assertThat(s.world.runUntil(() -> answers.size() == 45, 60_000 * MS)).isTrue();
    all(s, A, List.of(delete(SIM)));
    return answers;
  }

  @Test
  void aLoadOfOthersMakesNoWriteYieldToAnEarlierOne() {
    Story.tellOfPartitions(
        1,
        Tuning.DEFAULT,
        s -> {
          all(s, A, List.of(put(SIM, SIM)));
          s.run(1000);
          s.agent(A).administer(put(SIM, SIM), _ -> {});
          s.run(5);
          long arrivedNanos = s.world.nowNanos();
          s.run(5);
          assertThat(
                  all(
                      s,
                      A,
                      IntStream.rangeClosed(SIM + 1, SIM + 200)
                          .mapToObj(RacingWritesTest::rowThatBuries)
                          .toList()))
              .noneMatch(Refusal.STRAGGLER::matches);
          assertThat(all(s, A, List.of(deletionThatArrivedAt(arrivedNanos, s))))
              .containsExactly(Answer.DONE);
        });
  }

  @ParameterizedTest
  @CsvSource({"0, 5", "1, 40"})
  void aLoadsRowWaitsForAnEarlierWrite(int site, int millis) {
    tell(s -> assertThatNeitherYields(s, site, put(SIM, SIM), millis, rowThatBuries(SIM)));
  }

  @ParameterizedTest
  @CsvSource({"0, 5", "1, 40"})
  void aSwapFollowsAnEarlierWrite(int site, int millis) {
    tell(s -> assertThatNeitherYields(s, site, put(SIM, SIM), millis, swap(SIM)));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/loads-and-swaps-take-no-turns.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the two answers]")
  void aWriteFollowsASwapThatWaitsForABreak() {
    Call inABreak =
        (client, done) -> {
          SwapBreak.askFor(new Arrival(client, client.nowNanos() - MS));
          new SimSwap(
                  new Arrival(client, client.nowNanos()),
                  () -> true,
                  Provisioning.ALWAYS,
                  packedImsi(SIM),
                  packedImsi(SIM + 1))
              .start(done);
        };
    tell(s -> assertThatNeitherYields(s, A, inABreak, 1500, put(SIM, SIM)));
  }

  private static void assertThatNeitherYields(
      Story s, int site, Call first, int millis, Call second) {
    all(s, A, List.of(put(SIM, SIM), stock(SIM + 1)));
    s.run(1000);
    List<Answer> answers = new ArrayList<>();
    s.agent(site).administer(first, answers::add);
    s.run(millis);
    s.agent(A).administer(second, answers::add);
    assertThat(s.world.runUntil(() -> answers.size() == 2, 60_000 * MS)).isTrue();
    assertThat(answers)
        .as("the two answers")
        .noneMatch(Refusal.STRAGGLER::matches)
        .noneMatch(Refusal.BUSY::matches);
    all(s, A, List.of(delete(SIM), delete(SIM + 1)));
  }

  private static Call rowThatBuries(int sim) {
    return (client, done) ->
        new Provisioning(
                client, () -> true, Writer.ofLoad(new Arrival(client, client.nowNanos()), 1))
            .bury(packedImsi(sim), 1, done);
  }

  @Test
  void aWriteAtASiteThatWasBehindDoesNotYieldToAnEarlierOne() {
    tell(s -> {
      all(s, A, List.of(put(SIM, SIM)));
      s.network.isolate(B);
      s.run(2000);
      assertThat(all(s, A, List.of(put(SIM, SIM + 1)))).allMatch(Answer.Stored.class::isInstance);
      s.run(200);
      long arrivedNanos = s.world.nowNanos();
      s.run(1000);
      s.heal();
      s.run(2000);
      assertThat(all(s, B, List.of(deletionThatArrivedAt(arrivedNanos, s))))
          .containsExactly(Answer.DONE);
    });
  }

  @Test
  void norDoesOneWhoseReplicaIsNewerThanItself() {
    tell(s -> {
      all(s, A, List.of(put(SIM, SIM)));
      s.agent(A).administer(put(SIM, SIM + 1), _ -> {});
      s.run(50);
      List<Provisioning> waiting = new ArrayList<>();
      Call arrive =
          (client, done) -> {
            waiting.add(new Provisioning(client));
            waiting.getFirst().awaitTurn(packedImsi(SIM), () -> done.accept(Answer.DONE));
          };
      all(s, B, List.of(arrive));
      s.run(500);
      s.node(B).restart();
      s.run(4000);
      Call write =
          (_, done) -> waiting.getFirst().delete(packedImsi(SIM), Provisioning.ALWAYS, done);
      assertThat(all(s, B, List.of(write))).containsExactly(Answer.DONE);
    });
  }

  /** As the version of an item of the catalogue is drawn. */
  @Test
  void aClaimTellsAnotherThatItCameLater() {
    tell(s -> {
      long key = packedMsisdn(SIM);
      s.run(1000);
      long arrivedNanos = s.world.nowNanos();
      ask(s, C, new Provision.ClaimNumber(key, 3, 0, Turn.of(6, 0, 0, 3000 * MS)));
      s.run(5000);
      BiFunction<Integer, Long, Answer> earlierBy =
          (millis, stamp) ->
              ask(
                  s,
                  B,
                  new Provision.DateWrite(
                      0, s.world.nowNanos() - arrivedNanos + millis * MS, key, stamp));
      assertThat(earlierBy.apply(1, 2999 * MS)).matches(Refusal.STRAGGLER::matches);
      assertThat(earlierBy.apply(200, 3001 * MS)).isInstanceOf(Answer.Dated.class);
      assertThat(earlierBy.apply(501, 3001 * MS))
          .as("whatever its stamp")
          .matches(Refusal.STRAGGLER::matches);
    });
  }

  private static Arrival arrival(NodeClient client, long worldNanos, Story s) {
    return new Arrival(client, client.nowNanos() - (s.world.nowNanos() - worldNanos));
  }

  private static Call deletionThatArrivedAt(long arrivedNanos, Story s) {
    return (client, done) ->
        new Provisioning(client, () -> true, Writer.single(arrival(client, arrivedNanos, s)))
            .delete(packedImsi(SIM), Provisioning.ALWAYS, done);
  }

  private static Answer ask(Story s, int site, Request request) {
    Call call = (client, done) -> client.call(request, client.nowNanos(), done);
    return all(s, site, List.of(call)).getFirst();
  }

  private static void keepWriting(Story s, int site, int writer, int left, List<Answer> answers) {
    if (left > 0) {
      s.agent(site)
          .administer(
              put(SIM, SIM + writer),
              answer -> {
                answers.add(answer);
                keepWriting(s, site, writer, left - 1, answers);
              });
    }
  }
}
