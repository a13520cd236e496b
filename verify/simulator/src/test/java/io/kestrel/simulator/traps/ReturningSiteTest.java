package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.simulator.traffic.Reply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A site that was alone has its links back. */
class ReturningSiteTest {
  @Test
  void itServesAnSrrAtOnce() {
    queryAfter(0);
  }

  @Test
  void itServesAnSrrWithinASecond() {
    queryAfter(900);
  }

  @Test
  void whileItIsAloneAnSrrWaitsForItsRefusalAndAUlrDoesNot() {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.network.isolate(C);
      s.run(3000);
      Reply srr = s.query(C);
      Reply ulr = s.first.register(ALICE, C);
      s.run(20);
      assertThat(ulr.outcome()).as("the ULR").isEqualTo(Outcome.REFUSED);
      s.run(410);
      assertThat(srr.outcome()).as("the SRR").isEqualTo(Outcome.REFUSED);
    });
  }

  @Test
  void itAuthenticatesANewSimAtOnce() {
    fetchForANewSimAfter(0);
  }

  @Test
  void itAuthenticatesANewSimWithinASecond() {
    fetchForANewSimAfter(900);
  }

  @Test
  void itResynchronisesACardThatIsFarAheadAtOnce() {
    tell(s -> {
      Card card = new Card(s, 1).put(0);
      card.attach(C);
      s.network.isolate(C);
      s.run(3000);
      card.advance(5_000_000);
      s.network.heal();
      assertThat(card.resynchronise(C, 1))
          .as("the far card's vectors")
          .singleElement()
          .matches(card::accepts);
      card.delete();
    });
  }

  @Test
  void whileItIsAloneMostOfAFloodOfUnknownImsisIsRefusedAtOnce() {
    tell(s -> {
      s.run(1000);
      s.network.isolate(C);
      s.run(3000);
      var air =
          new Request.Authenticate(
              TestSubscribers.packedImsi(Card.INDEX), 1, TestSubscribers.PLMN, 1, 0, new byte[0]);
      List<Answer> answers = new ArrayList<>();
      for (int i = 0; i < 1000; i++) {
        s.agent(C)
            .administer((client, done) -> client.call(air, client.nowNanos(), done), answers::add);
      }
      s.run(30);
      assertThat(answers).hasSizeBetween(700, 999);
      s.run(420);
      assertThat(answers).hasSize(1000).allMatch(Refusal.VECTORS_UNAVAILABLE::matches);
    });
  }

  private static void fetchForANewSimAfter(int millis) {
    tell(s -> {
      s.run(1000);
      s.network.isolate(C);
      s.run(3000);
      Card card = new Card(s, 1).put(0);
      s.network.heal();
      s.run(millis);
      assertThat(card.fetch(C, 1)).as("the new SIM's vectors").isNotEmpty();
      card.delete();
    });
  }

  private static void queryAfter(int millis) {
    tell(s -> {
      s.succeed(s.first.register(ALICE, A));
      s.network.isolate(C);
      s.run(3000);
      s.network.heal();
      s.run(millis);
      assertThat(s.await(s.query(C)).outcome()).as("the SRR").isEqualTo(Outcome.SUCCESS);
    });
  }
}
