package io.kestrel.simulator.traps;

import static io.kestrel.check.TestSubscribers.packedImsi;
import static io.kestrel.simulator.traps.LostNumbersTest.all;
import static io.kestrel.simulator.traps.LostNumbersTest.delete;
import static io.kestrel.simulator.traps.LostNumbersTest.put;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.stock;
import static io.kestrel.simulator.traps.NumberMovesInASwapTest.swap;
import static io.kestrel.simulator.traps.Story.A;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.client.Provisioning;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.simulator.traps.LostNumbersTest.Call;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore writes its rows in any order, and then has their addresses claimed. */
class RestoredAddressTest {
  private static final int OLD = 500;
  private static final int NEW = 501;

  @Test
  void anAddressThatARestoreTakesBackHasOneHolder() {
    tell(s -> {
      var fixed = List.of(new StaticAddress("internet", "10.45.0.1"));
      restore(s, NEW, sim -> with(sim, fixed));
      restore(s, OLD, sim -> with(sim, fixed));
      restore(s, NEW, sim -> with(sim, List.of()));
      Subscriber holder = read(s, OLD).subscriber();
      Call claim = (client, done) -> Provisioning.mendNumber(client, holder, done);
      all(s, A, List.of(claim));
      assertThatItIsRefused(s, NEW, fixed);
    });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 5, 40})
  void theLastOfSeveralHoldersKeepsItToItself(int holders) {
    tell(s -> {
      var fixed = List.of(new StaticAddress("internet", "10.45.0.1"));
      List<Integer> others = IntStream.range(NEW + 1, NEW + holders).boxed().toList();
      all(s, A, others.stream().map(NumberMovesInASwapTest::stock).toList());
      others.forEach(other -> restore(s, other, sim -> with(sim, fixed)));
      restore(s, OLD, sim -> with(sim, fixed));
      others.forEach(other -> restore(s, other, sim -> with(sim, List.of())));
      assertThatItIsRefused(s, others.getFirst(), fixed);
      assertThatItIsRefused(s, NEW, fixed);
      restore(s, OLD, sim -> with(sim, List.of()));
      assertThat(give(s, NEW, fixed)).as("once it is free").isInstanceOf(Answer.Stored.class);
      all(s, A, others.stream().map(LostNumbersTest::delete).toList());
    });
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void soDoesEitherHolderAfterASwap(boolean swapsTheFirst, boolean newSimKeepsIt) {
    tell(s -> {
      var fixed = List.of(new StaticAddress("internet", "10.45.0.1"));
      int other = NEW + 1;
      int taker = NEW + 2;
      all(s, A, List.of(put(other, other), stock(taker)));
      for (int holder : swapsTheFirst ? List.of(OLD, other) : List.of(other, OLD)) {
        restore(s, holder, sim -> with(sim, fixed));
      }
      assertThat(all(s, A, List.of(swap(OLD)))).containsExactly(Answer.DONE);
      restore(s, newSimKeepsIt ? other : NEW, sim -> with(sim, List.of()));
      assertThatItIsRefused(s, taker, fixed);
      all(s, A, List.of(delete(other), delete(taker)));
    });
  }

  private static void assertThatItIsRefused(Story s, int taker, List<StaticAddress> fixed) {
    assertThat(give(s, taker, fixed))
        .as("the write of a second holder")
        .isInstanceOf(Answer.Claim.class);
  }

  private static Answer give(Story s, int sim, List<StaticAddress> fixed) {
    Subscriber row = with(read(s, sim).subscriber(), fixed);
    Call write = (client, done) -> new Provisioning(client).put(row, Provisioning.ALWAYS, done);
    return all(s, A, List.of(write)).getFirst();
  }

  private static void tell(Consumer<Story> plot) {
    Story.tellOfPartitions(4, Tuning.DEFAULT, withBothSims(plot));
  }

  private static Consumer<Story> withBothSims(Consumer<Story> plot) {
    return s -> {
      all(s, A, List.of(put(OLD, OLD), stock(NEW)));
      plot.accept(s);
      all(s, A, List.of(delete(OLD), delete(NEW)));
    };
  }

  /** Writes a row as a restore does. */
  private static void restore(Story s, int sim, UnaryOperator<Subscriber> change) {
    Subscriber row = change.apply(read(s, sim).subscriber().withSeq(0));
    Call write =
        (client, done) ->
            new Provisioning(client).sharingAddresses().put(row, Provisioning.ALWAYS, done);
    assertThat(all(s, A, List.of(write))).allMatch(Answer.Stored.class::isInstance);
  }

  private static SubscriberState read(Story s, int sim) {
    var request = new Provision.Get(packedImsi(sim), true);
    Call get = (client, done) -> client.call(request, client.nowNanos(), done);
    return ((Answer.Found) all(s, A, List.of(get)).getFirst()).state();
  }

  private static Subscriber with(Subscriber sim, List<StaticAddress> addresses) {
    return new Subscriber(
        sim.imsi(), sim.msisdn(), new byte[0], sim.amf(), 0, sim.profile(), false, addresses);
  }
}
