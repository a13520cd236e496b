package io.kestrel.client;

import static io.kestrel.client.Rig.MS;
import static io.kestrel.protocol.Readiness.GONE;
import static io.kestrel.protocol.Readiness.ISOLATED;
import static io.kestrel.protocol.Readiness.RECOVERING;
import static io.kestrel.protocol.Readiness.SERVING;
import static io.kestrel.protocol.Refusal.BUSY;
import static io.kestrel.protocol.Refusal.CONFLICT;
import static io.kestrel.protocol.Refusal.FATE_UNKNOWN;
import static io.kestrel.protocol.Refusal.NOT_HERE;
import static io.kestrel.protocol.Refusal.USER_UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Readiness;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.Timings;
import io.kestrel.protocol.ToAgent;
import io.kestrel.protocol.ToNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

class NodeClientTest {
  private static final Request WRITE = new Provision.Disown(11, 7);
  private static final Request LOCAL_READ = new Provision.Get(11, false);

  private final Rig rig = new Rig();
  private final Rig.Shard home = rig.serving(0);
  private final Rig.Shard away = rig.serving(1);
  private final List<Answer> answers = new ArrayList<>();

  @Test
  void aCallThatANodeWouldRejectFailsAloneAndIsNeverSent() {
    call(new Provision.Disown(-1, 7));
    call(WRITE);
    rig.run(10);

    assertThat(home.calls).extracting(ToNode.Call::request).containsExactly(WRITE);
    assertThat(answers).singleElement().asString().contains("OUT_OF_BOUNDS");
  }

  @Test
  void aSilentHomeIsLeftWithTheSameArrivalAndItsLateReplyIgnored() {
    long arrivedNanos = rig.nowNanos;
    call(WRITE);
    assertThat(home.calls.getFirst().arrivedNanos())
        .isEqualTo(arrivedNanos + home.clockOffsetNanos);
    home.beating = false;
    rig.run(190);
    assertThat(away.calls).isEmpty();
    rig.run(20);
    assertThat(away.calls.getFirst().arrivedNanos())
        .isEqualTo(arrivedNanos + away.clockOffsetNanos);
    home.answer(USER_UNKNOWN.answer());
    away.answer(Answer.DONE);
    assertThat(answers).containsExactly(Answer.DONE);
    call(WRITE);
    assertThat(home.calls).as("heard again").hasSize(1);
  }

  @Test
  void aRepeatedPurgeIsAcknowledgedOnlyOnceItsFirstCopyHasExpired() {
    call(new PeerReport.Purge(11, 7));
    home.close();
    away.answer(Answer.DONE);
    rig.run(Timings.DEFAULT.callNanos() / 1_000_000);
    assertThat(answers).isEmpty();
    rig.run(130);
    assertThat(answers).containsExactly(Answer.DONE);
  }

  /** Its first copy would detach the phone that the operator has just seen attach again. */
  @Test
  void aRepeatedCancelIsAcknowledgedOnlyOnceItsFirstCopyHasExpired() {
    var told = new Answer.Mmes(List.of(new Host("mme.example", "example")));
    call(new Maintenance.Cancel(11));
    home.close();
    away.answer(told);
    rig.run(Timings.DEFAULT.callNanos() / 1_000_000);
    assertThat(answers).isEmpty();
    rig.run(130);
    assertThat(answers).containsExactly(told);
  }

  @Test
  void aQueryLeavesAHomeThatStopsServingOnlyIfAnotherSiteServes() {
    var query = new Request.RouteSms(11, 7, List.of(), false);
    call(query);
    home.host(1, Readiness.ISOLATED);
    rig.run(5);
    away.answer(Answer.DONE);
    assertThat(answers).containsExactly(Answer.DONE);

    home.host(1, Readiness.SERVING);
    call(query);
    away.host(1, Readiness.ISOLATED);
    home.host(1, Readiness.ISOLATED);
    rig.run(5);
    assertThat(away.calls).isEmpty();
    assertThat(home.calls).hasSize(2);
  }

  @Test
  void ourOwnPauseIsNotSilence() {
    call(WRITE);
    rig.jump(900);
    rig.client.endTurn();
    home.answer(Answer.DONE);
    assertThat(answers).containsExactly(Answer.DONE);
  }

  @Test
  void repliesAheadOfAHeartbeatAreNotSilence() {
    home.beating = false;
    for (int i = 0; i < 10; i++) {
      call(WRITE);
      rig.run(100);
      home.answer(Answer.DONE);
    }
    assertThat(answers).hasSize(10);
    assertThat(away.calls).isEmpty();
  }

  @Test
  void afterAnAbandonedAttemptOnlyAReadCanBeCalledBusy() {
    call(WRITE);
    call(new Provision.Delete(11, 1));
    call(LOCAL_READ);
    call(WRITE);
    home.close();
    away.answer(BUSY.answer());
    away.answer(CONFLICT.answer());
    away.answer(BUSY.answer());
    away.answer(USER_UNKNOWN.answer());
    rig.run(Timings.DEFAULT.callNanos() / MS + 130);
    assertThat(answers)
        .containsExactly(
            FATE_UNKNOWN.answer(), BUSY.answer(), FATE_UNKNOWN.answer(), FATE_UNKNOWN.answer());
  }

  @Test
  void notHereIsTriedElsewhereAndEndsAsBusy() {
    call(WRITE);
    home.answer(NOT_HERE.answer());
    assertThat(away.calls).hasSize(1);
    for (int i = 0; i < 60; i++) {
      for (Rig.Shard shard : List.of(home, away)) {
        if (!shard.calls.isEmpty()) {
          shard.answer(NOT_HERE.answer());
        }
      }
      rig.run(5);
    }
    assertThat(answers).containsExactly(BUSY.answer());
  }

  @Test
  void anIsolatedHomeKeepsWhatNeedsNoOwner() {
    home.host(1, ISOLATED);
    assertThat(rig.client.isReady()).isFalse();
    call(new Request.Authenticate(11, 7, 0, 1, 0, new byte[0]));
    call(LOCAL_READ);
    call(WRITE);
    assertThat(home.calls).hasSize(2);
    assertThat(away.calls).extracting(ToNode.Call::request).containsExactly(WRITE);
    away.host(1, ISOLATED);
    call(WRITE);
    assertThat(home.calls).hasSize(3);
  }

  @Test
  void everyOwnerIsReachedWhileAnySiteServes() {
    home.close();
    assertThat(rig.client.reachesEveryOwner()).isTrue();
    away.host(1, ISOLATED);
    assertThat(rig.client.reachesEveryOwner()).isFalse();
  }

  @Test
  void aStoppingHomeFinishesItsCallsButGetsNoMore() {
    call(WRITE);
    home.host(1, GONE);
    call(WRITE);
    home.answer(Answer.DONE);
    assertThat(answers).containsExactly(Answer.DONE);
    assertThat(home.calls).isEmpty();
    assertThat(away.calls).hasSize(1);
  }

  @Test
  void onlyTheHighestGenerationIsEverUsed() {
    call(WRITE);
    Rig.Shard successor = rig.open(0);
    successor.host(2, RECOVERING);
    assertThat(away.calls).hasSize(1);
    successor.close();
    home.host(1, SERVING);
    call(LOCAL_READ);
    assertThat(away.calls).hasSize(2);
    Rig.Shard restarted = rig.open(0);
    restarted.host(2, SERVING);
    call(LOCAL_READ);
    assertThat(restarted.calls).hasSize(1);
    assertThat(rig.client.isReady()).isTrue();
  }

  @Test
  void aCallWaitsBrieflyForAReplica() {
    home.close();
    away.close();
    call(WRITE);
    rig.run(150);
    call(WRITE);
    assertThat(answers).isEmpty();
    rig.run(70);
    assertThat(answers).containsExactly(BUSY.answer());
    Rig.Shard back = rig.serving(0);
    rig.run(15);
    assertThat(back.calls).hasSize(1);
  }

  @Test
  void aFullLinkIsBusyButNeverWithinTheCall() {
    home.writable = false;
    call(WRITE);
    assertThat(answers).isEmpty();
    rig.run(5);
    assertThat(answers).containsExactly(BUSY.answer());
    assertThat(away.calls).isEmpty();
  }

  @Test
  void callsAreBoundedInNumberAndTime() {
    for (int i = 0; i <= Dispatcher.MAX_CALLS; i++) {
      call(WRITE);
    }
    rig.run(Timings.DEFAULT.callNanos() / MS);
    assertThat(answers).containsExactly(BUSY.answer());
    rig.run(120);
    assertThat(answers).hasSize(Dispatcher.MAX_CALLS + 1).endsWith(FATE_UNKNOWN.answer());
    assertThat(rig.client.inFlight()).isZero();
  }

  @Test
  void aCallForOneSiteOrShardGoesNowhereElse() {
    rig.client.callSite(1, LOCAL_READ, answers::add);
    rig.client.callShard(away.peer(), new Maintenance.GetStatus(), answers::add);
    assertThat(away.calls).hasSize(2);
    away.close();
    rig.run(250);
    assertThat(answers).containsExactly(BUSY.answer(), BUSY.answer());
    assertThat(home.calls).isEmpty();
  }

  @Test
  void aNewLinkLearnsTheOpenConnections() {
    rig.client.reaches(1, 100);
    rig.client.reaches(2, 200);
    rig.client.disconnected(1);
    assertThat(away.others).hasSize(3).endsWith(new ToNode.Disconnected(1));
    assertThat(rig.open(2).others).containsExactly(new ToNode.Reaches(2, 200));
  }

  @Test
  void aNoticeComesWithTheLinkThatItsEvidenceMustTake() {
    var deliver = new ToAgent.Deliver(0, 5, 1, 0, 11, new Host("a", "b"), new Notice.Cancel(false));
    rig.client.deliverTo(
        (link, head, notice) -> link.send(head.toMessage(notice).ended(CopyOutcome.ACCEPTED)));
    away.say(deliver);
    assertThat(home.others).isEmpty();
    assertThat(away.others).containsExactly(new ToNode.Delivered(0, 5, CopyOutcome.ACCEPTED));
  }

  @Test
  void aStaleHintIsCorrectedThroughTheOwner() {
    lookUp();
    home.answer(new Answer.Claim(11, 1));
    home.answer(USER_UNKNOWN.answer());
    assertThat(home.calls.getFirst().request()).isEqualTo(new Request.FindNumber(199, true));
    home.answer(new Answer.Claim(12, 2));
    assertThat(home.calls.getFirst().request()).isEqualTo(route(12));
    home.answer(Answer.DONE);
    assertThat(answers).containsExactly(Answer.DONE);
  }

  @Test
  void aNumberIsUnknownOnlyIfItsOwnerSaysSo() {
    var unclaimed = new Answer.Claim(Digits.NONE, 0);
    for (Answer owners : List.of(BUSY.answer(), unclaimed)) {
      lookUp();
      home.answer(unclaimed);
      home.answer(owners);
    }
    assertThat(answers).containsExactly(BUSY.answer(), USER_UNKNOWN.answer());
  }

  @Test
  void theNewSimOfASwapCannotDenyWhatTheOldOneMayHaveStored() {
    for (Answer ofOldSim : List.of(FATE_UNKNOWN.answer(), Answer.DONE, BUSY.answer())) {
      askHolder(imsi -> new Provision.Disown(imsi, 199));
      home.answer(new Answer.Claim(11, 1));
      home.answerInASwapTo(12, ofOldSim);
      home.answer(BUSY.answer());
    }
    assertThat(answers)
        .containsExactly(FATE_UNKNOWN.answer(), FATE_UNKNOWN.answer(), BUSY.answer());
  }

  @Test
  void aMarIsDoubtedAfterALostAttemptOnlyIfItTakesOver() {
    call(mar(false));
    call(mar(true));
    home.close();
    rig.run(1000);
    away.answer(BUSY.answer());
    away.answer(BUSY.answer());
    rig.run(10);

    assertThat(answers).containsExactly(BUSY.answer(), FATE_UNKNOWN.answer());
  }

  private static Request mar(boolean takesOver) {
    var server = new ServingRequest.Sender(new Host("aaa.example.org", "example.org"), 1, false);
    return new Request.Authenticate(
        11, 1, new byte[0], new ServingRequest.Eap(server, "", false, takesOver));
  }

  private void lookUp() {
    askHolder(NodeClientTest::route);
  }

  private void askHolder(LongFunction<Request> wanted) {
    new NumberedCall(rig.client, 199) {
      @Override
      protected Request requestFor(long imsi) {
        return wanted.apply(imsi);
      }

      @Override
      protected void onResult(Answer answer) {
        answers.add(answer);
      }
    }.start(rig.nowNanos);
  }

  private static Request route(long imsi) {
    return new Request.RouteSms(imsi, 199, List.of(), false);
  }

  private void call(Request request) {
    rig.client.call(request, rig.nowNanos, answers::add);
  }
}
