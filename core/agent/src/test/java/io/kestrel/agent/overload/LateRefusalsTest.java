package io.kestrel.agent.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.MessageWriter;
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
      new LateRefusals((connection, answer) -> sent.add(text(connection, answer)));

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
        assertThat(late.holds(connection, message(random.nextInt(2), session), now + 10)).isTrue();
        expected.add(text(connection, out));
      }
      dueByTime.add(expected.size());
      late.endTurn(now);
      assertThat(sent).hasSize(now < 10 ? 0 : dueByTime.get(now - 10));
    }
    assertThat(sent).isEqualTo(expected);
  }

  @Test
  void likeOnesTakeAFewBytesEachUntilTheMemoryIsFull() {
    late.limit(20 << 20);
    int held = 0;
    while (late.holds(1, message(held, new byte[100]), 0)) {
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
    var holder = new LateRefusals((connection, _) -> due.add(connection));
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
            assertThat(holder.holds(nowNanos, message(turn, new byte[8]), nowNanos + delayNanos))
                .isTrue();
            arrivedNanos.put(nowNanos, sinceNanos);
          }
        }
        holder.endTurn(nowNanos);
        for (long one : due) {
          assertThat(arrivedNanos).as("each leaves once").containsKey(one);
          longestNanos = Math.max(longestNanos, nowNanos - arrivedNanos.remove(one));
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

  private static String text(long connection, MessageWriter answer) {
    return connection + " " + HexFormat.of().formatHex(answer.toBytes());
  }
}
