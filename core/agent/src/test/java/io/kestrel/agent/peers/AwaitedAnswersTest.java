package io.kestrel.agent.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AwaitedAnswersTest {
  @Test
  void eachAnswerFindsItsRequestInAnyOrder() {
    var random = new SplittableRandom(1);
    var awaited = new AwaitedAnswers();
    List<Integer> open = new ArrayList<>();
    int id = Integer.MAX_VALUE - 5000;
    for (int step = 0; step < 20_000; step++) {
      if (open.isEmpty() || random.nextInt(100) < 52) {
        int added = id += random.nextInt(1, 4);
        open.add(added);
        awaited.add(message(added), 0, 0, 0, 0, _ -> open.removeIf(each -> each == added));
      } else {
        int answered = open.get(random.nextInt(open.size()));
        awaited.end(awaited.find(message(answered)), step % 2 == 0 ? null : message(answered));
        assertThat(open.contains(answered)).isFalse();
        assertThat(awaited.find(message(answered))).isEqualTo(AwaitedAnswers.NONE);
      }
    }
    awaited.abandon();
    assertThat(open).isEmpty();
  }

  private static Message message(int hopByHopId) {
    var out = new MessageWriter().beginRequest(Command.CANCEL_LOCATION, hopByHopId, 0);
    return new Message().wrap(out.end().toBytes(), 0);
  }
}
