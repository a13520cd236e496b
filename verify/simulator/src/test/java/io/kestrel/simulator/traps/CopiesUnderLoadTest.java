package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.C;
import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.node.Tuning;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.simulator.traffic.Mme;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Phones keep moving, and each copy takes longer than the buffer beside it lasts. */
class CopiesUnderLoadTest {
  private static final int PHONES = 60;

  /** The log keeps 256 entries, and the feed's ring about 18 events. */
  private static final Tuning SMALL =
      new Tuning(1 << 14, 16, 2, 64, 1 << 26, 1 << 26, 60 * SECOND, 60 * SECOND).feedingIn(450);

  @Test
  void aReaderOfTheFeedIsCurrentAfterOneScan() {
    Story.tell(
        1,
        SMALL,
        PHONES,
        s -> {
          moveFor(s, 7000, 60);
          s.run(3000);
          Feed.Changes page = read(s, FeedPosition.START);
          long firstIndex = page.next().scanIndex();
          for (int pages = 1; page.more(); pages++) {
            assertThat(pages).as("pages until it is current").isLessThan(PHONES);
            page = read(s, page.next());
          }
          assertThat(page.next().index() - firstIndex).as("entries meanwhile").isGreaterThan(30);
          s.run(5000);
        });
  }

  @Test
  void aReturningSiteWithASlowDiskNeedsOneState() {
    Story.tell(
        1,
        SMALL,
        PHONES,
        s -> {
          s.node(C).kill();
          moveFor(s, 5000, 5);
          s.run(1000);
          s.node(C).start();
          s.world.runUntil(() -> s.cluster.total("state_sent_total") > 0, Mme.PATIENT_NANOS);
          s.node(C).setHung(true);
          s.run(1600); // After 2 s of silence, the owner would give the transfer up.;
          s.node(C).setHung(false);
          s.run(4000);
          assertThat(s.cluster.total("state_installed_total")).as("whole states").isOne();
        });
  }

  private static void moveFor(Story s, int millis, int gapMillis) {
    for (int move = 0; move < millis / gapMillis; move++) {
      Mme mme = move / PHONES % 2 == 0 ? s.first : s.second;
      int phone = move % PHONES;
      s.world.after(MS * move * gapMillis, () -> mme.register(phone, A));
    }
  }

  private static Feed.Changes read(Story s, FeedPosition from) {
    List<Feed.Changes> answers = new ArrayList<>();
    var read = new Feed.Read(0, Feed.Scope.BACKUP, from);
    s.agent(B)
        .administer(
            (client, done) -> client.call(read, client.nowNanos(), done),
            answer -> answers.add((Feed.Changes) answer));
    s.world.runUntil(() -> !answers.isEmpty(), Mme.PATIENT_NANOS);
    return answers.getFirst();
  }
}
