package io.kestrel.agent.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.AnswerRun;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Glance;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LateRefusalsTest {
  private static final long MS = 1_000_000;
  private static final long SECOND = 1000 * MS;
  private static final long TURN_NANOS = 10 * MS;
  private static final int[] LONGEST = {8, 100, 400, 2100, 10_000};

  private final List<String> sent = new ArrayList<>();
  private final MessageWriter out = new MessageWriter();
  private final LateRefusals late =
      new LateRefusals((connection, answer, run) -> sent.addAll(texts(connection, answer, run)));
  private final AnswerRun one = new AnswerRun();

  @Test
  void eachComesOutAsItWentInOnceItIsDue() {
    late.limit(Long.MAX_VALUE);
    var random = new SplittableRandom(1);
    List<String> expected = new ArrayList<>();
    List<Integer> dueByTime = new ArrayList<>();
    byte[] session = new byte[1];
    for (int now = 0; now < 3000; now++) {
      for (int left = now % 100 < 70 ? random.nextInt(20) : 0; left > 0; left--) {
        session =
            random.nextInt(5) == 0
                ? new byte[1 + random.nextInt(LONGEST[random.nextInt(LONGEST.length)])]
                : session;
        int changes = random.nextInt(10) == 0 ? 2 * session.length : random.nextInt(3);
        for (; changes > 0; changes--) {
          session[random.nextInt(session.length)]++;
        }
        long connection = random.nextInt(2);
        assertThat(late.holds(connection, message(random.nextInt(2), session), one, now + 10))
            .isTrue();
        expected.addAll(texts(connection, out, one));
      }
      dueByTime.add(expected.size());
      late.endTurn(now);
      assertThat(sent).hasSize(now < 10 ? 0 : dueByTime.get(now - 10));
    }
    assertThat(sent).isEqualTo(expected);
  }

  @Test
  void aRunComesOutWhole() {
    late.limit(Long.MAX_VALUE);
    var random = new SplittableRandom(1);
    var glance = new Glance();
    var run = new AnswerRun();
    List<String> expected = new ArrayList<>();
    for (int now = 0; now < 1000; now++) {
      var read = new ByteArrayOutputStream();
      byte[] session = new byte[30];
      for (int left = random.nextBoolean() ? 1 : 1 + random.nextInt(50); left > 0; left--) {
        session[session.length - 1 - random.nextInt(10)]++;
        read.writeBytes(message(random.nextInt(), session).toBytes());
        expected.addAll(texts(now, out, one));
      }
      Message first = new Message().wrap(read.toByteArray(), 0, read.size());
      glance.at(first);
      glance.takeAlike(first, run);
      assertThat(late.holds(now, out, run, now + 100)).isTrue();
      late.endTurn(now);
    }
    late.endTurn(SECOND);
    assertThat(sent).isEqualTo(expected);
  }

  @Test
  void likeOnesTakeAFewBytesEachUntilTheMemoryIsFull() {
    late.limit(20 << 20);
    int held = 0;
    while (late.holds(1, message(held, new byte[100]), one, 0)) {
      held++;
    }
    assertThat(held).isBetween(1_000_000, 1_500_000);
  }

  /** Spells of overload come and go, and some AIRs have waited long before they are refused. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noneIsHeldUntilItsMmeWouldSendTheAirAgain(long seed) {
    var random = new SplittableRandom(seed);
    Map<Long, Long> arrivedNanos = new HashMap<>();
    List<Long> due = new ArrayList<>();
    var holder = new LateRefusals((connection, _, _) -> due.add(connection));
    holder.limit(Long.MAX_VALUE);
    long longestNanos = 0;
    long nowNanos = random.nextLong();
    for (int spell = 0; spell < 20; spell++) {
      int busyTurns = random.nextInt(2000);
      for (int turn = -busyTurns, calmTurns = random.nextInt(500); turn < calmTurns; turn++) {
        nowNanos += TURN_NANOS;
        if (turn < 0) {
          long sinceNanos = nowNanos - random.nextLong(random.nextInt(4) == 0 ? 2 * SECOND : MS);
          var arrival = new Arrival().of(sinceNanos, sinceNanos, sinceNanos, false);
          long delayNanos = holder.delayNanos(arrival, nowNanos);
          if (delayNanos > 0) {
            assertThat(
                    holder.holds(nowNanos, message(turn, new byte[8]), one, nowNanos + delayNanos))
                .isTrue();
            arrivedNanos.put(nowNanos, sinceNanos);
          }
        }
        holder.endTurn(nowNanos);
        for (long each : due) {
          assertThat(arrivedNanos).as("each leaves once").containsKey(each);
          longestNanos = Math.max(longestNanos, nowNanos - arrivedNanos.remove(each));
        }
        due.clear();
      }
    }
    holder.endTurn(nowNanos + 2 * SECOND);
    assertThat(due).as("the rest").containsExactlyInAnyOrderElementsOf(arrivedNanos.keySet());
    assertThat(longestNanos).isBetween(1800 * MS, 1900 * MS + TURN_NANOS);
  }

  private MessageWriter message(int id, byte[] session) {
    out.beginRequest(Command.AUTHENTICATION_INFORMATION, id, id).putOctets(Avp.SESSION_ID, session);
    return out.end();
  }

  private static List<String> texts(long connection, MessageWriter answer, AnswerRun run) {
    List<String> texts = new ArrayList<>();
    for (int i = 0; i < run.count(); i++) {
      run.address(i, answer.array(), 0);
      texts.add(connection + " " + HexFormat.of().formatHex(answer.toBytes()));
    }
    return texts;
  }
}
