package io.kestrel.client;

import static io.kestrel.client.Rig.MS;
import static io.kestrel.protocol.Refusal.BUSY;
import static io.kestrel.protocol.Refusal.FATE_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Timings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A caller hears that a fate is unknown only when the request cannot undo its next one. */
class DoubtfulAnswersTest {
  private static final long CALL_MILLIS = Timings.DEFAULT.callNanos() / MS;

  private final Rig rig = new Rig();
  private final Rig.Shard home = rig.serving(0);
  private final List<Answer> answers = new ArrayList<>();

  static List<Request> changes() {
    return List.of(
        new Provision.Delete(11, 1),
        new Provision.PutProfile(0, Profile.DEFAULT),
        new Provision.DeleteProfile(0, "gold"),
        new Maintenance.Cancel(11),
        new Maintenance.Drain(0, 1, true));
  }

  @ParameterizedTest
  @MethodSource("changes")
  void aChangeThatItsReplicaGaveUpIsAnsweredOnceItHasExpired(Request change) {
    call(change);
    home.answer(FATE_UNKNOWN.answer());
    expectDoubtAfter(CALL_MILLIS, 130);
  }

  @ParameterizedTest
  @MethodSource("changes")
  void soIsOneWhoseLinkFailed(Request change) {
    call(change);
    home.close();
    expectDoubtAfter(CALL_MILLIS, 130);
  }

  @Test
  void aUlrInDoubtIsAnsweredOnceItIsAStraggler() {
    var mme = new ServingNode(new Host("mme.example", "example"), Digits.NONE);
    call(new Request.UpdateLocation(11, mme, 1, 1, false, 0, 0));
    home.answer(FATE_UNKNOWN.answer());
    expectDoubtAfter(Timings.DEFAULT.stragglerNanos() / MS - 5, 10);
  }

  @Test
  void aPlainRefusalDoesNotWait() {
    call(new Provision.Delete(11, 1));
    home.answer(BUSY.answer());
    assertThat(answers).containsExactly(BUSY.answer());
  }

  private void expectDoubtAfter(long millis, long slackMillis) {
    rig.run(millis);
    assertThat(answers).isEmpty();
    rig.run(slackMillis);
    assertThat(answers).containsExactly(FATE_UNKNOWN.answer());
  }

  private void call(Request request) {
    rig.client.call(request, rig.nowNanos, answers::add);
  }
}
