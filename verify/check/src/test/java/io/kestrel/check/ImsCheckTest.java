package io.kestrel.check;

import static io.kestrel.check.Outcome.IN_DOUBT;
import static io.kestrel.check.Outcome.SUCCESS;
import static io.kestrel.check.Procedure.CHALLENGE_IN_IMS;
import static io.kestrel.check.Procedure.LEAVE_IMS;
import static io.kestrel.check.Procedure.QUERY_SCSCF;
import static io.kestrel.check.Procedure.REGISTER_IN_IMS;
import static io.kestrel.check.Procedure.TERMINATE_IN_IMS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a rest of 5 s, the checker has only a word for the subscriber. */
class ImsCheckTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aStaleServerIsCaught(int rest) {
    assertThat(query(registered(rest), 1).broken()).isEmpty();
    assertThat(query(registered(rest), 2).broken()).containsExactly(Promise.LATEST_SCSCF);
    assertThat(query(registered(rest).call(LEAVE_IMS, 1, SUCCESS).waitSeconds(rest), 1).broken())
        .containsExactly(Promise.LATEST_SCSCF);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aReplacedServerMustBeTold(int rest) {
    assertThat(replaced(rest).call(TERMINATE_IN_IMS, 1, SUCCESS).quiet().broken()).isEmpty();
    assertThat(query(replaced(rest), 2).quiet().broken())
        .containsExactly(Promise.REPLACED_SCSCF_IS_TOLD);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aRepeatedSqnIsCaught(int rest) {
    assertThat(challenge(challenge(new Story(), 7).waitSeconds(rest), 8).broken()).isEmpty();
    assertThat(challenge(challenge(new Story(), 7).waitSeconds(rest), 7).broken())
        .containsExactly(Promise.IMS_SQN);
  }

  @Test
  void aWriteInDoubtOutlastsARest() {
    assertThat(query(registered(0).call(REGISTER_IN_IMS, 2, IN_DOUBT).waitSeconds(5), 2).broken())
        .isEmpty();
  }

  @Test
  void onlyThoseInUseAreObjects() {
    final class Counted extends Users.User {
      long count;

      Counted(long word) {
        count = word;
      }

      @Override
      long pack(long nowNanos) {
        return count;
      }
    }
    var users = new Users<>(new Range(10, 100), Counted::new);
    for (int step = 0; step < 1000; step++) {
      assertThat(users.get(10 + step % 100, step * 100_000_000L).count++).isEqualTo(step / 100);
      assertThat(users.awake()).hasSizeLessThan(13);
    }
  }

  private static Story registered(int rest) {
    return new Story().call(REGISTER_IN_IMS, 1, SUCCESS).waitSeconds(rest);
  }

  private static Story replaced(int rest) {
    return registered(rest).call(REGISTER_IN_IMS, 2, SUCCESS).waitSeconds(rest);
  }

  private static Story query(Story story, int found) {
    return story.end(story.send(QUERY_SCSCF, 0), SUCCESS, found);
  }

  private static Story challenge(Story story, long seq) {
    return story.vectors(story.send(CHALLENGE_IN_IMS, 1), 31, seq);
  }
}
