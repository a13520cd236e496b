package io.kestrel.simulator.traps;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/**
 * A collector's pause pays for each young object that is still in use. So an AIR, a ULR, a CLR and
 * an SRR must leave none behind, not even in a table of bounded size.
 */
class KeptObjectsTest {
  private static final int SUBSCRIBERS = 200;

  /** The latest heartbeats, statuses and files are about 200. There are 1,600 attaches. */
  private static final int BUDGET = 500;

  @Test
  void attachesLeaveNoObjectsBehind() {
    Story.tellOnce(
        1,
        Tuning.DEFAULT,
        SUBSCRIBERS,
        s -> {
          moveEverybody(s, 8); // Every table now has its size.
          Set<Object> before = ProductObjects.of(s.cluster);
          moveEverybody(s, 8);
          Map<Class<?>, Long> kept =
              ProductObjects.of(s.cluster).stream()
                  .filter(object -> !before.contains(object))
                  .collect(groupingBy(Object::getClass, counting()));
          assertThat(before).hasSizeGreaterThan(1000);
          assertThat(kept.values().stream().mapToLong(Long::longValue).sum())
              .as("the new objects, %s", kept)
              .isLessThan(BUDGET);
        });
  }

  private static void moveEverybody(Story s, int rounds) {
    for (int round = 0; round < rounds; round++) {
      Mme mme = round % 2 == 0 ? s.first : s.second;
      List<Reply> replies = new ArrayList<>();
      for (int subscriber = 0; subscriber < SUBSCRIBERS; subscriber++) {
        int site = (round + subscriber) % 3;
        replies.add(mme.authenticate(subscriber, site, 2));
        replies.add(mme.register(subscriber, site));
      }
      replies.forEach(s::succeed);
      replies.clear();
      for (int subscriber = 0; subscriber < SUBSCRIBERS; subscriber++) {
        replies.add(s.clients.centre().query(subscriber, subscriber % 3));
      }
      replies.forEach(s::succeed);
      s.run(300);
    }
    s.run(3000);
  }
}
