package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.ALICE;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.check.Outcome;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A SIM is replaced while an MME is owed a cancel, and a phone then changes its MME. */
class MovingSimTest {
  @Test
  void theOldSimCannotMoveThere() {
    swap((s, card) -> {
      s.succeed(s.second.register(ALICE, A));
      MessageWriter move = Unchecked.move(s.second, Card.INDEX);
      assertThat(s.await(send(s.second, move)).outcome()).isEqualTo(Outcome.REFUSED);

      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.run(5000);
      assertThat(s.cluster.isSettled()).isTrue();
      s.assertFails(Unchecked.send(s.second.port(), B, move));
      assertThat(card.route()).isInstanceOf(Answer.Absent.class);
    });
  }

  @Test
  void theNewSimAttachesThereOnceTheCancelIsAccepted() {
    swap((s, _) -> {
      Mme third = s.clients.mmes().getFirst();
      Unchecked.answerFor(third, Card.INDEX, Result.SUCCESS);
      s.succeed(third.register(ALICE, A));
      s.assertFails(send(s.second, Unchecked.ulr(s.second, Card.INDEX)));
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      s.run(5000);
      s.succeed(send(s.second, Unchecked.ulr(s.second, Card.INDEX)));
      s.succeed(send(third, Unchecked.move(third, Card.INDEX)));
    });
  }

  @Test
  void norCanTheOldSimMoveToAnMmeThatMarksNoAttach() {
    swap((s, _) -> s.assertFails(send(s.second, Unchecked.move(s.second, Card.INDEX))));
  }

  @Test
  void theNewSimReturnsAtOnceToAnMmeWhoseCancelWasResting() {
    tell(s -> {
      new Card(s, 1).put(0);
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      Unchecked.answerFor(s.second, Card.INDEX, Result.SUCCESS);
      // After ULAs by two ways, no cancel is final for 12 s.
      s.succeed(send(s.first, Unchecked.ulr(s.first, Card.INDEX)));
      s.succeed(Unchecked.send(s.first.port(), B, Unchecked.ulr(s.first, Card.INDEX)));
      s.succeed(send(s.second, Unchecked.ulr(s.second, Card.INDEX)));
      s.run(500);
      Card card = new Card(s, 2).put(0);
      s.run(300);
      s.succeed(send(s.second, Unchecked.ulr(s.second, Card.INDEX)));
      s.succeed(send(s.first, Unchecked.move(s.first, Card.INDEX)));
      card.delete();
    });
  }

  private static void swap(BiConsumer<Story, Card> plot) {
    tell(s -> {
      new Card(s, 1).put(0);
      Unchecked.answerFor(s.first, Card.INDEX, Result.TOO_BUSY);
      Unchecked.answerFor(s.second, Card.INDEX, Result.SUCCESS);
      s.succeed(send(s.first, Unchecked.ulr(s.first, Card.INDEX)));
      Card card = new Card(s, 2).put(0);
      plot.accept(s, card);
      Unchecked.answerFor(s.first, Card.INDEX, Result.SUCCESS);
      card.delete();
    });
  }

  private static Reply send(Mme mme, MessageWriter ulr) {
    return Unchecked.send(mme.port(), A, ulr);
  }
}
