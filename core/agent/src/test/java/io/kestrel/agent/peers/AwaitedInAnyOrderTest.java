package io.kestrel.agent.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AwaitedInAnyOrderTest {
  private static final long SECOND = 1_000_000_000;
  private static final long STEP_NANOS = 500_000;

  private record Open(int id, long sentNanos, boolean failsOver) {}

  private final AwaitedAnswers awaited = new AwaitedAnswers();
  private final List<Open> open = new ArrayList<>();
  private final List<Open> ended = new ArrayList<>();

  /** The ids have gaps, and pass the highest int. */
  @ParameterizedTest
  @ValueSource(ints = {1, 20, 9000})
  void eachEndsOnceByItsOwnAnswerOrItsTimeInAnyOrder(int mostOpen) {
    var random = new SplittableRandom(mostOpen);
    int id = Integer.MAX_VALUE - 1000;
    for (int step = 0; step < 200_000; step++) {
      long nowNanos = step * STEP_NANOS;
      if (open.size() < mostOpen && random.nextInt(10) < (step / 25_000 % 2 == 0 ? 8 : 2)) {
        id += 1 + random.nextInt(20) / 19;
        add(new Open(id, nowNanos, random.nextInt(50) == 0));
      } else if (!open.isEmpty()) {
        int usual = Math.min(open.size() - 1, step / 50_000 % 2 * 3);
        answer(open.remove(random.nextInt(5) == 0 ? random.nextInt(open.size()) : usual));
      }
      if (step % 100 == 0) {
        poll(nowNanos);
      }
      assertThat(awaited.isEmpty()).isEqualTo(open.isEmpty());
    }
    awaited.abandon();
    assertThat(ended).isEqualTo(open);
  }

  private void add(Open one) {
    open.add(one);
    awaited.add(
        message(Command.CANCEL_LOCATION, one.id),
        one.id,
        one.sentNanos,
        SECOND,
        one.failsOver ? 2 * SECOND : 0,
        _ -> ended.add(one));
  }

  private void answer(Open one) {
    assertThat(awaited.find(message(Command.RESET, one.id))).isEqualTo(AwaitedAnswers.NONE);
    Message answer = message(Command.CANCEL_LOCATION, one.id);
    int row = awaited.find(answer);
    assertThat(awaited.subscriber(row)).isEqualTo(one.id);
    assertThat(awaited.sentNanos(row)).isEqualTo(one.sentNanos);
    awaited.end(row, answer);
    assertThat(ended).containsExactly(one);
    assertThat(awaited.find(answer)).isEqualTo(AwaitedAnswers.NONE);
    ended.clear();
  }

  private void poll(long nowNanos) {
    List<Open> due = new ArrayList<>();
    open.stream()
        .filter(one -> one.failsOver && nowNanos - one.sentNanos > SECOND)
        .forEach(due::add);
    open.stream().filter(one -> nowNanos - one.sentNanos > 10 * SECOND).forEach(due::add);
    List<Long> waits = new ArrayList<>();
    awaited.failOver(3 * SECOND, nowNanos, (_, waitNanos) -> waits.add(waitNanos));
    awaited.expire(nowNanos, (_, waitNanos) -> waits.add(waitNanos));
    assertThat(ended).isEqualTo(due);
    assertThat(waits).isEqualTo(due.stream().map(one -> nowNanos - one.sentNanos).toList());
    open.removeAll(due);
    ended.clear();
  }

  private static Message message(Command command, int id) {
    return new Message().wrap(new MessageWriter().beginRequest(command, id, 0).end().array(), 0);
  }
}
