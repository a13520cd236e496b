package io.kestrel.simulator.traps;

import static io.kestrel.simulator.traps.Story.A;
import static io.kestrel.simulator.traps.Story.B;
import static io.kestrel.simulator.traps.Story.tell;
import static io.kestrel.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.diameter.Result;
import io.kestrel.node.Tuning;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.simulator.traffic.Unchecked;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of subscription, over a longer time than a random run has. */
class NoticeTrapsTest {
  private static final int PHONES = 24;

  @Test
  void editsOfAnotherProfileHoldNoChangeBack() {
    tell(
        1,
        Tuning.DEFAULT,
        PHONES,
        s -> {
          attachAll(s);
          editTheOtherProfile(s, 100);
          // The edit of a profile that nobody has begins no sweep.
          Card card = new Card(s, 1).putWithProfile("other");
          s.succeed(s.operator.setUplink(0, A, 7000));
          for (int edit = 1; edit <= 30; edit++) {
            editTheOtherProfile(s, edit);
          }
          assertThat(IntStream.range(0, PHONES))
              .allMatch(each -> s.first.belief(each).holdsUplink(7000));
          card.delete();
        });
  }

  private static void editTheOtherProfile(Story s, int rate) {
    var other = new Profile("other", rate, 1, 0, true, true, 0, Profile.DEFAULT.apns());
    s.succeed(s.operator.call(B, new Provision.PutProfile(0, other)));
  }

  @Test
  void whatIsKeptForAnAbsentMmeDoesNotGrowWithTheChangesThatItMisses() {
    tell(
        1,
        Tuning.DEFAULT,
        PHONES,
        s -> {
          attachAll(s);
          s.first.port().setAway(true);
          for (int edit = 1; edit <= 20; edit++) {
            s.succeed(s.operator.setUplink(0, A, edit));
            s.run(1500);
          }
          assertThat(s.cluster.total("notices_queued")).isBetween(1L, 3L * (2 * PHONES + 64));
          long entries = s.cluster.appliedEntries();
          s.run(20_000);
          assertThat(s.cluster.appliedEntries()).isEqualTo(entries);
          s.first.port().setAway(false);
          s.run(8000);
          assertThat(IntStream.range(0, PHONES))
              .allMatch(each -> s.first.belief(each).holdsUplink(20));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNoticeThatMeetsSilenceIsRepeatedByAnotherConnection(boolean cancel) {
    tell(s -> {
      s.succeed(s.first.register(Story.ALICE, A));
      s.run(14_000);
      s.first.port().sockets(A).forEach(socket -> socket.setStalled(true));
      s.succeed(cancel ? s.second.register(Story.ALICE, B) : s.operator.setUplink(0, A, 7000));
      s.run(11_000);
      assertThat(s.cluster.isSettled()).isFalse();
      s.run(4000);
      assertThat(s.cluster.isSettled()).isTrue();
    });
  }

  @Test
  void afterSilencesACancelStillTakesTheWayOfAUlrThatWaited() {
    tell(s -> {
      s.succeed(s.first.register(Story.ALICE, A));
      s.run(14_000);
      Unchecked.answerWithin(s.first, Long.MAX_VALUE / 4);
      s.succeed(s.second.register(Story.ALICE, B));
      s.run(14_000);
      s.assertFails(s.first.register(Story.ALICE, A));
      s.run(24_000);
      s.succeed(s.first.register(Story.ALICE, A));
      Unchecked.answerWithin(s.first, 0);
    });
  }

  @Test
  void aRejectedUpdateEndsNoLaterRegistration() {
    tell(s -> {
      s.succeed(s.first.register(Story.ALICE, A));
      s.run(14_000);
      Unchecked.refuseFirst(s.first, 1, Result.COMMAND_UNSUPPORTED);
      Unchecked.answerWithin(s.first, 2 * SECOND);
      s.succeed(s.operator.setUplink(0, A, 7000));
      s.run(300);
      s.succeed(s.first.register(Story.ALICE, A));
      Unchecked.answerWithin(s.first, 0);
      s.run(3000);
      s.assertServedOnlyBy(s.first);
    });
  }

  private static void attachAll(Story s) {
    IntStream.range(0, PHONES).forEach(phone -> s.succeed(s.first.register(phone, A)));
  }
}
