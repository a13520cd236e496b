package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.simulator.traps.LostNumbersTest.all;
import static io.kestrel.simulator.traps.LostNumbersTest.delete;
import static io.kestrel.simulator.traps.LostNumbersTest.put;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.stock;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.swap;
import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.TestSubscribers;
import io.kestrel.client.Provisioning;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.simulator.traps.LostNumbersTest.Call;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Several subscribers want one number, or one static address. */
class OneHolderTest {
  private static final int FIRST = 500;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoRacingWritesOneSoonWins(boolean forAnAddress) {
    Story.tellOfPartitions(
        4,
        Tuning.DEFAULT,
        s -> {
          for (int one = FIRST; one < FIRST + 60; one += 2) {
            List<Answer> answers = new ArrayList<>();
            for (int sim : List.of(one, one + 1)) {
              Call write =
                  forAnAddress ? give(sim, "2001:db8:%d::%d".formatted(one, sim)) : put(sim, one);
              s.agent(s.world.random().nextInt(3)).administer(write, answers::add);
            }
            s.world.runUntil(() -> answers.size() == 2, 2 * SECOND);
            assertThat(answers)
                .hasSize(2)
                .anyMatch(Answer.Stored.class::isInstance)
                .anyMatch(Answer.Claim.class::isInstance);
            all(s, A, List.of(delete(one), delete(one + 1)));
          }
        });
  }

  @Test
  void anAddressIsNotFreeDuringOrAfterASwap() {
    Story.tellOfPartitions(
        4,
        Tuning.DEFAULT,
        s -> {
          all(s, A, List.of(give(FIRST, "10.0.0.1"), stock(FIRST + 1)));
          List<Answer> swapped = new ArrayList<>();
          s.agent(A).administer(swap(FIRST), swapped::add);
          List<Call> rival = List.of(give(FIRST + 2, "10.0.0.1"));
          while (swapped.isEmpty()) {
            assertThat(all(s, B, rival)).allMatch(Answer.Claim.class::isInstance);
          }
          assertThat(swapped).containsExactly(Answer.DONE);
          all(s, A, List.of(delete(FIRST), delete(FIRST + 1)));
          assertThat(all(s, B, rival)).allMatch(Answer.Stored.class::isInstance);
          all(s, A, List.of(delete(FIRST + 2)));
        });
  }

  static Call give(int sim, String address) {
    var record =
        new Subscriber(
            packedImsi(sim),
            Digits.NONE,
            new TestSubscribers(1).keys(sim),
            TestSubscribers.AMF,
            0,
            "default",
            false,
            List.of(new StaticAddress("internet", address)));
    return (client, done) -> new Provisioning(client).put(record, Provisioning.ALWAYS, done);
  }
}
