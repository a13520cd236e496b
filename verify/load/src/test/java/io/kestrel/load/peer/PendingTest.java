package io.kestrel.load.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import java.util.LinkedHashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PendingTest {
  @Test
  void itAgreesWithAnOrderedMapWhileItGrowsAndItsIdsWrap() {
    var random = new SplittableRandom(1);
    var pending = new Pending<Transaction>();
    var model = new LinkedHashMap<Integer, Transaction>();
    int next = Integer.MAX_VALUE - 5000;
    for (int i = 0; i < 40_000; i++) {
      if (i < 20_000 && random.nextBoolean()) {
        next += random.nextInt(1, 4);
        model.put(next, new Idle());
        pending.add(next, model.get(next));
      } else {
        boolean oldest = !model.isEmpty() && random.nextInt(i < 20_000 ? 9 : 1) == 0;
        int id = oldest ? pending.firstId() : next - random.nextInt(-2000, 9000);
        assertThat(pending.remove(id)).isSameAs(model.remove(id));
      }
      assertThat(pending.size()).isEqualTo(model.size());
      if (!model.isEmpty()) {
        assertThat(pending.firstId()).isEqualTo(model.firstEntry().getKey());
      }
    }
    assertThat(pending.isEmpty()).isTrue();
  }

  private static final class Idle extends Transaction {
    @Override
    protected Command command() {
      return Command.PURGE_UE;
    }

    @Override
    protected void write(MessageWriter out) {}

    @Override
    protected void transmitting(int site) {}

    @Override
    protected void transmissionFailed(Result result) {}

    @Override
    protected void onAnswer(Message answer, Result result) {}

    @Override
    protected void onGivenUp() {}
  }
}
