package io.kestrel.agent;

import static io.kestrel.agent.Rig.IMSI;
import static io.kestrel.agent.Rig.MS;
import static io.kestrel.agent.TestPeer.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.Vendor;
import io.kestrel.protocol.Activity;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.ToNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NoticesTest {
  private static final Notice CANCEL = new Notice.Cancel(false);

  private final Rig rig = new Rig();
  private final TestPeer mme = rig.open("mme1");

  @Test
  void aCancelFollowsItsUla() {
    long arrivedNanos = rig.nowNanos - 30 * MS;
    mme.write(mme.ulr(IMSI).end().toBytes(), arrivedNanos);
    assertThat(rig.calls.element().arrivedNanos()).isEqualTo(arrivedNanos);
    rig.reply(Rig.registered());
    rig.deliver(1, mme, 400 * MS, CANCEL);
    assertThat(mme.inbox)
        .extracting(Message::command)
        .containsExactly(Command.UPDATE_LOCATION, Command.CANCEL_LOCATION);
    assertThat(at(mme.inbox.getLast(), Avp.DESTINATION_HOST).text()).isEqualTo(mme.host);
    assertThat(at(mme.inbox.getLast(), Avp.CANCELLATION_TYPE).int32()).isZero();
  }

  @Test
  void aCancelIsNotQueuedBehindABacklogButAnswersAre() {
    mme.behind = true;
    mme.write(mme.ulr(IMSI));
    rig.reply(Rig.registered());
    rig.deliver(1, mme, 400 * MS, CANCEL);
    assertThat(mme.inbox).extracting(Message::command).containsExactly(Command.UPDATE_LOCATION);
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.UNWRITTEN);
  }

  @Test
  void afterAPauseNeitherASuccessNorACancelIsWritten() {
    mme.write(mme.ulr(IMSI));
    rig.nowNanos += Rig.TIMINGS.answerNanos();
    rig.agent.setTime(rig.nowNanos);
    rig.reply(Rig.registered());
    rig.deliver(1, mme, -1, CANCEL);
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
    assertThat(mme.inbox).isEmpty();
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.UNWRITTEN);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void aUlaOrACancelThatIsUndeliveredForEightSecondsEndsItsConnection(
      boolean cancel, boolean delivered) {
    mme.delivers = delivered;
    if (cancel) {
      rig.deliver(1, mme, 400 * MS, CANCEL);
    } else {
      mme.write(mme.ulr(IMSI));
      rig.reply(Rig.registered());
    }
    rig.advance(7900 * MS);
    assertThat(mme.closed).isFalse();
    rig.advance(200 * MS);
    assertThat(mme.closed).isEqualTo(!delivered);
    assertThat(rig.outcomes()).isEmpty();
  }

  @Test
  void answersShowDeliveryWhereTheTransportCannot() {
    mme.delivers = false;
    mme.write(mme.ulr(IMSI));
    rig.reply(Rig.registered());
    mme.read();
    rig.advance(1100 * MS);
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    rig.advance(20_000 * MS);
    assertThat(mme.closed).isFalse();
  }

  @Test
  void aUlrCountsAsRetransmittedFromAnOverdueDwaUntilAPromptOne() {
    Message first = probeAfterSilentCancel();
    assertThat(countsAsRetransmitted()).isFalse();
    rig.advance(4000 * MS);
    assertThat(countsAsRetransmitted()).isTrue();
    assertThat(mme.inbox).as("one DWR at a time").isEmpty();
    mme.write(mme.answer(first, Result.SUCCESS));
    assertThat(countsAsRetransmitted()).as("the rest of the backlog").isTrue();
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    assertThat(countsAsRetransmitted()).isFalse();
    assertThat(rig.agent.metrics().total(AgentMetrics.Event.HELD_UP)).isEqualTo(2);
  }

  @Test
  void anMmeThatIsOnlySlowToCancelIsNotHeldUp() {
    mme.write(mme.answer(probeAfterSilentCancel(), Result.SUCCESS));
    for (int i = 0; i < 4; i++) {
      rig.advance(550 * MS);
      assertThat(mme.inbox).hasSize(1);
      mme.write(mme.answer(mme.read(), Result.SUCCESS));
    }
    assertThat(countsAsRetransmitted()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "2000, false"})
  void anIdlePeerIsJudgedOnceItHasBeenPrompt(long firstDwaMillis, boolean judged) {
    rig.advance((1050 + firstDwaMillis) * MS);
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    rig.advance(1000 * MS);
    assertThat(mme.read().command()).isEqualTo(Command.DEVICE_WATCHDOG);
    rig.advance(600 * MS);
    assertThat(countsAsRetransmitted()).isEqualTo(judged);
  }

  @Test
  void aStrictPeerGetsNoDwrForSixSecondsAndItsUlrsAreOfUnknownAge() {
    Rig strict = new Rig(new Entry(mme.host, Role.MME).strictWatchdog(true).rule());
    TestPeer peer = strict.open("mme1");
    strict.advance(5900 * MS);
    assertThat(peer.inbox).isEmpty();
    peer.write(peer.ulr(IMSI));
    assertThat(strict.reply(Rig.registered())).isInstanceOf(Request.HeldUp.class);
    strict.advance(200 * MS);
    assertThat(peer.inbox.getLast().command()).isEqualTo(Command.DEVICE_WATCHDOG);
  }

  @Test
  void aDroppedDwrIsRepeatedToAPeerThatIsStillHeard() {
    probeAfterSilentCancel();
    rig.advance(5100 * MS);
    mme.write(mme.base(Command.DEVICE_WATCHDOG));
    assertThat(mme.result()).isEqualTo(Result.SUCCESS);
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    assertThat(countsAsRetransmitted()).isFalse();
  }

  @Test
  void whatArrivesJustAfterOurMachineWasFrozenIsHeldUp() {
    rig.nowNanos += 10_000 * MS;
    rig.advance(5 * MS);
    assertThat(countsAsRetransmitted()).isTrue();
  }

  @Test
  void theBacklogBehindOurOwnPauseIsHeldUp() {
    mme.write(mme.air(IMSI).end().toBytes(), rig.nowNanos - 5000 * MS);
    assertThat(mme.result()).isEqualTo(Result.TOO_BUSY);
    assertThat(countsAsRetransmitted()).isTrue();
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    assertThat(countsAsRetransmitted()).isFalse();
  }

  @Test
  void aStaleUlrNeverReachesANode() {
    mme.write(mme.ulr(IMSI).end().toBytes(), rig.nowNanos - 3000 * MS);
    assertThat(mme.result()).isEqualTo(Result.UNABLE_TO_DELIVER);
    assertThat(rig.calls).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "2001, ACCEPTED, ACCEPTED",
    "e5001, ACCEPTED, ACCEPTED",
    "3001, REFUSED, REJECTED",
    "3007, REFUSED, REJECTED",
    "5005, REFUSED, REJECTED",
    "5012, REFUSED, REFUSED",
    "3002, REFUSED, REFUSED",
    "3004, REFUSED, REFUSED",
    "e4181, REFUSED, REFUSED",
    "9999, REFUSED, REFUSED"
  })
  void everyResultHasAnOutcomeAndEachCopyItsOwnId(
      String code, CopyOutcome ofCancel, CopyOutcome ofUpdate) {
    Result result = new Result(Integer.parseInt(code.replace("e", "")), code.startsWith("e"));
    rig.deliver(1, mme, 400 * MS, CANCEL);
    rig.deliver(
        2, mme, 400 * MS, new Notice.Update(Rig.subscription(Profile.DEFAULT), 0, List.of()));
    assertThat(mme.inbox).extracting(Message::endToEndId).hasSize(2).doesNotHaveDuplicates();
    List<Message> requests = List.of(mme.read(), mme.read());
    rig.advance(2000 * MS);
    requests.forEach(request -> mme.write(mme.answer(request, result)));
    assertThat(rig.told(ToNode.Delivered.class))
        .containsExactly(
            new ToNode.Delivered(0, 1, ofCancel), new ToNode.Delivered(0, 2, ofUpdate));
    assertThat(rig.log.stream().filter(line -> line.endsWith("refused our CLR with " + code)))
        .hasSize(ofCancel == CopyOutcome.ACCEPTED ? 0 : 1);
    assertThat(mme.closed).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"10, 3004, BUSY", "10, 4002, BUSY", "10, 5012, REFUSED", "9, 3004, REFUSED"})
  void anRtrThatIsPutOffIsNotRefused(int level, int code, CopyOutcome outcome) {
    var wifi = new Rig(PeerRule.of("*." + Rig.REALM, Role.AAA_SERVER));
    wifi.announceLevel(level);
    TestPeer server = wifi.accept("aaa");
    server.write(server.cer().putApplication(Application.SWX));
    assertThat(server.result()).isEqualTo(Result.SUCCESS);
    wifi.deliver(
        1,
        server,
        400 * MS,
        new Notice.AaaTermination(Notice.Termination.Reason.PERMANENT_TERMINATION));
    server.write(server.answer(server.read(), Result.base(code)));
    assertThat(wifi.outcomes()).containsExactly(outcome);
  }

  @Test
  void anAnswerWithNoResultIsARefusalAndKeepsTheConnection() {
    rig.deliver(1, mme, 400 * MS, CANCEL);
    Message cla = new Message().wrap(mme.answer(mme.read(), Result.SUCCESS).end().toBytes(), 0);
    mme.write(new MessageWriter().beginLike(cla, cla.hopByHopId()));
    assertThat(rig.outcomes()).containsExactly(CopyOutcome.REFUSED);
    assertThat(mme.closed).isFalse();
  }

  @Test
  void aRelaysOwnErrorEndsNoCopy() {
    mme.originHost = "far." + Rig.REALM;
    rig.deliver(1, mme, 400 * MS, CANCEL);
    rig.deliver(2, mme, 400 * MS, CANCEL);
    mme.write(mme.answer(mme.read(), Result.UNABLE_TO_DELIVER));
    mme.originHost = mme.host;
    mme.write(mme.answer(mme.read(), Result.UNABLE_TO_DELIVER));
    assertThat(rig.told(ToNode.Delivered.class))
        .containsExactly(new ToNode.Delivered(0, 1, CopyOutcome.REFUSED));
  }

  @Test
  void aUlrThatIsHeldUpIsAsOldAsTheLastAnsweredRequest() {
    rig.advance(1050 * MS);
    mme.write(mme.answer(mme.read(), Result.SUCCESS));
    rig.advance(3000 * MS);
    mme.write(mme.ulr(IMSI));
    assertThat(((Request.HeldUp) rig.reply(Rig.registered())).ageNanos())
        .isBetween(3000 * MS, 3100 * MS);
  }

  @Test
  void nothingIsAddedToAFullConnection() {
    mme.writable = false;
    rig.deliver(1, mme, 400 * MS, CANCEL);
    assertThat(mme.inbox).isEmpty();
  }

  @Test
  void aWithdrawalHasItsOwnType() {
    rig.deliver(1, mme, 400 * MS, new Notice.Cancel(true));
    assertThat(at(mme.read(), Avp.CANCELLATION_TYPE).int32()).isEqualTo(2);
  }

  @Test
  void aSubscriptionForAnotherNumberOrOfASwapsOldSimRenewsNothing() {
    var sh = new Rig(PeerRule.of("*." + Rig.REALM, Role.APPLICATION_SERVER));
    TestPeer server = sh.accept("tas");
    server.write(server.cer().putApplication(Application.SH));
    assertThat(server.result()).isEqualTo(Result.SUCCESS);
    var wish =
        new ShSubscription(
            new Host(server.host, Rig.REALM),
            "tel:+4477",
            ShSubscription.Data.REPOSITORY_DATA,
            "a",
            ShSubscription.NEVER);
    var deleted = new ImsData(null, Digits.NONE, List.of(RepositoryData.empty("a", 1)), List.of());
    long imsi = Digits.pack(IMSI);
    long number = Digits.pack("4477");

    for (List<Answer> reads :
        List.of(
            List.of(found(sim(imsi, number + 1), List.of(wish.forNumber(number + 1)))),
            List.of(
                found(sim(imsi, number).becoming(SimStatus.SWAPPING, imsi + 1), List.of(wish)),
                found(sim(imsi + 1, number), List.of())))) {
      sh.deliver(
          1,
          server,
          400 * MS,
          new Notice.Changed("tel:+4477", wish.data(), deleted, ShSubscription.NEVER, true, false));
      sh.reply(new Answer.Claim(imsi, 1));
      reads.forEach(sh::reply);
      assertThat(server.read().command()).isEqualTo(Command.PUSH_NOTIFICATION);
    }
  }

  private static Subscriber sim(long imsi, long number) {
    return new Subscriber(imsi, number, new byte[0], 0, 0, "default", false, List.of());
  }

  private static Answer found(Subscriber sim, List<ShSubscription> wishes) {
    return new Answer.Found(
        new SubscriberState(sim, 1, List.of(), 0, false, 0, List.of(), List.of(), Activity.NONE)
            .with(new ImsData(null, Digits.NONE, List.of(), wishes)));
  }

  @Test
  void thePnrOfADeletionIsSentOnlyIfItsServerHasNotSubscribedAgain() {
    var sh = new Rig(PeerRule.of("*." + Rig.REALM, Role.APPLICATION_SERVER));
    TestPeer server = sh.accept("tas");
    server.write(server.cer().putApplication(Application.SH));
    assertThat(server.result()).isEqualTo(Result.SUCCESS);
    var wish =
        new ShSubscription(
            new Host(server.host, Rig.REALM),
            "tel:+4477",
            ShSubscription.Data.REPOSITORY_DATA,
            "a",
            ShSubscription.NEVER);
    var deleted = new ImsData(null, Digits.NONE, List.of(RepositoryData.empty("a", 1)), List.of());
    var newSim =
        new Subscriber(
            Digits.pack(IMSI) + 1,
            Digits.pack("4477"),
            new byte[0],
            0,
            0,
            "default",
            false,
            List.of());

    for (List<ShSubscription> present : List.of(List.of(wish), List.<ShSubscription>of())) {
      sh.deliver(
          1,
          server,
          400 * MS,
          new Notice.Changed("tel:+4477", wish.data(), deleted, ShSubscription.NEVER, true, false));
      sh.reply(new Answer.Claim(newSim.imsi(), 1));
      sh.reply(
          new Answer.Found(
              new SubscriberState(
                  newSim,
                  1,
                  List.of(),
                  0,
                  false,
                  0,
                  List.of(),
                  List.of(),
                  Activity.NONE,
                  new ImsData(null, Digits.NONE, List.of(), present))));
      assertThat(server.inbox).hasSize(1 - present.size());
    }
    assertThat(sh.outcomes()).containsExactly(CopyOutcome.ACCEPTED);
  }

  @Test
  void anUpdateIsSettledByBothItsAnswers() {
    Subscription barred =
        new Subscription(Digits.NONE, true, false, Encoder.bytesOf(Profile.DEFAULT), List.of(), 0);
    rig.deliver(1, mme, 400 * MS, new Notice.Update(barred, 8 | 1 << 13, List.of(7)));
    Message idr = mme.read();
    Message dsr = mme.read();
    assertThat(TestPeer.all(dsr.avps(), Avp.TS_CODE)).containsExactly("21", "22");
    assertThat(at(dsr, Avp.CONTEXT_IDENTIFIER).int32()).isEqualTo(7);
    assertThat(at(idr, Avp.SUBSCRIPTION_DATA, Avp.OPERATOR_DETERMINED_BARRING).int32())
        .isEqualTo(1);
    mme.write(TestPeer.withFeatures(mme.answer(idr, Result.SUCCESS), Vendor.TGPP, 1, 1));
    mme.write(mme.answer(idr, Result.SUCCESS));
    assertThat(rig.told(ToNode.Delivered.class)).isEmpty();
    mme.write(mme.answer(dsr, Result.SUCCESS));
    assertThat(rig.told(ToNode.Delivered.class)).hasSize(1);
  }

  @Test
  void aRetransmissionJoinsItsOriginal() {
    MessageWriter ulr = mme.ulr(IMSI);
    mme.write(ulr);
    Message original = new Message().wrap(ulr.toBytes(), 0);
    mme.write(new MessageWriter().beginLike(original, 99).putAvpsOf(original).markRetransmitted());
    rig.reply(Refusal.BUSY.answer());
    assertThat(rig.calls).isEmpty();
    assertThat(mme.inbox)
        .extracting(Message::hopByHopId)
        .containsExactly(original.hopByHopId(), 99);
    assertThat(mme.inbox)
        .extracting(Result::of)
        .containsExactly(Result.TOO_BUSY, Result.UNABLE_TO_DELIVER);
  }

  @Test
  void resetsGoOutOneAtATime() {
    TestPeer second = rig.open("mme2");
    List<Reset.Outcome> outcomes = new ArrayList<>();
    rig.agent.reset(
        new Reset.Order(List.of("00101"), Duration.ofSeconds(1), List.of(), Set.of()),
        outcomes::addAll);
    rig.advance(500 * MS);
    assertThat(second.inbox).isEmpty();
    Message rsr = mme.read();
    assertThat(at(rsr, Avp.USER_ID).text()).isEqualTo("00101");
    mme.write(mme.answer(rsr, Result.SUCCESS));
    rig.advance(12_000 * MS);
    assertThat(second.inbox)
        .extracting(Message::command)
        .containsExactlyInAnyOrder(Command.RESET, Command.DEVICE_WATCHDOG);
    assertThat(outcomes)
        .extracting(outcome -> outcome.mme().name() + " " + outcome.isConfirmed())
        .containsExactly(mme.host + " true", second.host + " false");
  }

  private Message probeAfterSilentCancel() {
    rig.deliver(1, mme, 400 * MS, CANCEL);
    rig.advance(560 * MS);
    assertThat(mme.read().command()).isEqualTo(Command.CANCEL_LOCATION);
    assertThat(mme.inbox).extracting(Message::command).containsExactly(Command.DEVICE_WATCHDOG);
    return mme.read();
  }

  private boolean countsAsRetransmitted() {
    mme.write(mme.ulr(IMSI));
    Request request = rig.reply(Rig.registered());
    mme.inbox.removeLast();
    return request instanceof Request.HeldUp heldUp && heldUp.update().retransmitted();
  }
}
