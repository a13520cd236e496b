package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.check.TestSubscribers.packedMsisdn;
import static io.kestrel.simulator.traps.LostNumbersTest.all;
import static io.kestrel.simulator.traps.LostNumbersTest.find;
import static io.kestrel.simulator.traps.LostNumbersTest.put;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.client.Arrival;
import io.kestrel.client.Provisioning;
import io.kestrel.client.SimSwap;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.simulator.traps.LostNumbersTest.Call;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A number passes along a row of SIMs, beside texts, a rival, second thoughts and faults. */
class NumberMovesInASwapTest {
  private static final int FIRST = 500;
  private static final int LAST = FIRST + 8;
  private static final int RIVAL = LAST + 1;

  @Test
  void theNumberIsNeverUnknownOrTakenAndEndsAtOneSim() {
    Story.tellOfPartitions(4, Tuning.DEFAULT, s -> new Telling(s).play());
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 200", "true, 2000", "false, 1", "false, 200", "false, 2000"})
  void twoCallsOfOneSwapBothSucceed(boolean hasNumber, int withinMillis) {
    Story.tellOfPartitions(
        4,
        Tuning.DEFAULT,
        s -> {
          Subscriber old = card(FIRST, hasNumber ? packedMsisdn(FIRST) : Digits.NONE);
          Call add = (client, done) -> new Provisioning(client).put(old, Provisioning.ABSENT, done);
          all(s, A, List.of(add, stock(FIRST + 1)));
          List<Answer> answers = new ArrayList<>();
          for (int call = 0; call < 2; call++) {
            s.agent(s.world.random().nextInt(3)).administer(swap(FIRST), answers::add);
            s.runUpTo(withinMillis);
          }
          s.world.runUntil(() -> answers.size() == 2, 5 * World.SECOND);
          assertThat(answers).containsExactly(Answer.DONE, Answer.DONE);
          assertThat(read(s, FIRST).status()).isEqualTo(SimStatus.SWAPPED);
          assertThat(read(s, FIRST + 1).status()).isEqualTo(SimStatus.ACTIVE);
          assertThat(read(s, FIRST + 1).msisdn()).isEqualTo(old.msisdn());
          all(s, B, List.of(LostNumbersTest.delete(FIRST), LostNumbersTest.delete(FIRST + 1)));
        });
  }

  private static final class Telling {
    private final Story s;
    private final List<Answer> texts = new ArrayList<>();
    private final List<Answer> rivals = new ArrayList<>();
    private int holder = FIRST;

    Telling(Story s) {
      this.s = s;
    }

    void play() {
      List<Call> cards = new ArrayList<>(List.of(put(FIRST, FIRST)));
      IntStream.rangeClosed(FIRST + 1, LAST).forEach(sim -> cards.add(stock(sim)));
      assertThat(all(s, A, cards)).allMatch(Answer.Stored.class::isInstance);
      for (int step = 0; holder < LAST; step++) {
        assertThat(step).as("steps until every swap has ended").isLessThan(50_000);
        act(s.world.random().nextInt(3), s.world.random().nextInt(200));
        s.runUpTo(30);
      }
      s.heal();
      s.run(3000);

      assertThat(texts)
          .noneMatch(Refusal.USER_UNKNOWN::matches)
          .anyMatch(Answer.Absent.class::isInstance);
      assertThat(rivals)
          .noneMatch(Answer.Stored.class::isInstance)
          .anyMatch(Answer.Claim.class::isInstance);
      for (int sim = FIRST; sim <= LAST; sim++) {
        Subscriber stored = read(s, sim);
        assertThat(stored.status()).isEqualTo(sim == LAST ? SimStatus.ACTIVE : SimStatus.SWAPPED);
        assertThat(stored.msisdn()).isEqualTo(sim == LAST ? packedMsisdn(FIRST) : Digits.NONE);
      }
      assertThat(((Answer.Absent) all(s, B, List.of(find(FIRST))).getFirst()).imsi())
          .isEqualTo(packedImsi(LAST));
      all(s, B, IntStream.rangeClosed(FIRST, LAST).mapToObj(LostNumbersTest::delete).toList());
    }

    private void act(int site, int choice) {
      int from = holder;
      if (choice < 1) {
        s.agent(site).restart();
      } else if (choice < 2) {
        s.node(site).restart();
      } else if (choice < 3) {
        s.cutOff(s.node(site), s.agent(site));
      } else if (choice < 9) {
        s.network.rejoin();
      } else if (choice < 12) {
        s.agent(site)
            .administer(
                swap(from),
                answer -> {
                  if (answer instanceof Answer.Done) {
                    holder = Math.max(holder, from + 1);
                  }
                });
      } else if (choice < 14) {
        s.agent(site).administer(callOff(from), _ -> {});
      } else if (choice < 60) {
        s.agent(site).administer(put(RIVAL, FIRST), rivals::add);
      } else {
        s.agent(site).administer(find(FIRST), texts::add);
      }
    }
  }

  private static Subscriber read(Story s, int sim) {
    Call get =
        (client, done) ->
            client.call(Provision.Get.beforeWrite(packedImsi(sim)), client.nowNanos(), done);
    return ((Answer.Found) all(s, B, List.of(get)).getFirst()).state().subscriber();
  }

  private static Call callOff(int sim) {
    return (client, done) ->
        new Provisioning(client)
            .put(
                card(sim, packedMsisdn(FIRST)),
                stored -> stored.subscriber().status() == SimStatus.SWAPPING,
                done);
  }

  static Call swap(int from) {
    return swap(from, from + 1);
  }

  static Call swap(int from, int to) {
    return (client, done) -> {
      long beganNanos = client.nowNanos();
      new SimSwap(
              new Arrival(client, beganNanos),
              () -> true,
              Provisioning.ALWAYS,
              packedImsi(from),
              packedImsi(to))
          .start(done);
    };
  }

  static Call stock(int sim) {
    Subscriber card = card(sim, Digits.NONE);
    Subscriber inStock = card.becoming(SimStatus.STOCK, Digits.NONE).withKeys(card.keys());
    return (client, done) -> new Provisioning(client).put(inStock, Provisioning.ABSENT, done);
  }

  private static Subscriber card(int sim, long msisdn) {
    byte[] keys = new TestSubscribers(1).keys(sim);
    return new Subscriber(
        packedImsi(sim), msisdn, keys, TestSubscribers.AMF, 0, "default", false, List.of());
  }
}
