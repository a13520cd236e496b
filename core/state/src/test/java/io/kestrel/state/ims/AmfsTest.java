package io.kestrel.state.ims;

import static io.kestrel.protocol.Request.UpdateLocation.ATTACH;
import static io.kestrel.protocol.Request.UpdateLocation.DUAL;
import static io.kestrel.protocol.Request.UpdateLocation.SINGLE;
import static io.kestrel.state.ims.OneUser.IMSI;
import static io.kestrel.state.ims.OneUser.NUMBER;
import static io.kestrel.state.ims.OneUser.subscriber;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Notice.AmfDeregistration.Reason;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.RatType;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ShAnswer;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.protocol.UdmRequest.Sent;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.ScscfDebts;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AmfsTest {
  private static final Amf ONE = amf("000001", "id1", "one");
  private static final Amf TWO = amf("000002", "id2", "two");
  private static final Host MME = new Host("mme", "epc");
  private static final Answer HELD = Refusal.NOTICE_IN_FLIGHT.answer();
  private static final Answer YIELDED = Refusal.OLD_COPY.answer();
  private static final Attributes NO_5G = Attributes.NONE.with(Attribute.DENY_5G, "true");

  private final OneUser user = new OneUser();
  private long requests;

  @Test
  void theReplacedAmfIsToldWhy() {
    assertThat(user.call(put(ONE))).isEqualTo(new ServingAnswer.NodeStored(true));
    assertThat(user.call(put(TWO))).isEqualTo(new ServingAnswer.NodeStored(false));
    assertThat(user.notices()).containsExactly(told("one", Reason.UE_REGISTRATION_AREA_CHANGE));
    settle();

    user.succeed(new UdmRequest.RegisterAmf(IMSI, ONE, 0, 0, true, false, prompt()));

    assertThat(user.notices()).containsExactly(told("two", Reason.UE_INITIAL_REGISTRATION));
    assertThat(stored()).isEqualTo(ONE);
  }

  @Test
  void eachPhoneOfAnAmfKeepsItsRadio() {
    registerOther(1, ONE);
    user.succeed(new UdmRequest.RegisterAmf(IMSI, ONE, 0, 0, true, true, RatType.NBIOT, prompt()));
    user.succeed(subscription());
    user.succeed(purge(ONE));
    user.reload();

    assertThat(node().radio()).isEqualTo(RatType.NBIOT);
    assertThat(node().purged()).isTrue();
    assertThat(user.state().serving.amfs.of(user.state().subscribers.find(IMSI + 1)))
        .isEqualTo(NodeRegistration.ofAmf(ONE, 0));
  }

  @Test
  void shKnowsThatAPhoneWithoutAnMmeMayBeAtAnAmf() {
    var udr = new ImsRequest.Pull(user.user(), List.of());
    assertThat(((ShAnswer) user.state().ims.queries.answer(udr)).mayBeElsewhere()).isFalse();
    user.succeed(put(ONE));
    assertThat(((ShAnswer) user.state().ims.queries.answer(udr)).mayBeElsewhere()).isTrue();
  }

  @Test
  void callbacksWithEqualHashesAreKeptApart() {
    Amf first = amf("000001", "id1", "one/Aa");
    Amf second = amf("000001", "id1", "one/BB");
    assertThat(second.host().fingerprint()).isEqualTo(first.host().fingerprint());

    user.succeed(put(first));
    user.succeed(put(second));
    user.reload();
    assertThat(stored()).isEqualTo(second);
    user.succeed(put(TWO));

    assertThat(user.notices()).containsExactly(told("one/BB", Reason.UE_REGISTRATION_AREA_CHANGE));
  }

  @Test
  void anAmfWithTheSameIdNameOrCallbackIsNoRival() {
    user.succeed(put(ONE));

    user.succeed(put(amf("000001", "restarted", "one")));
    user.succeed(put(amf("000003", "again", "one")));
    user.succeed(put(amf("000004", "again", "moved")));
    user.succeed(put(amf("000004", "last", "far")));

    assertThat(user.owed()).isEmpty();
    assertThat(stored().instanceId()).isEqualTo("last");
  }

  @Test
  void aReturningPhoneWaitsForTheNoticeOnItsWayAndDropsOneThatIsNot() {
    user.succeed(put(ONE));
    user.succeed(put(TWO));
    Amf restarted = amf("000009", "restarted", "one");

    assertThat(user.call(put(restarted))).isEqualTo(HELD);
    user.answerAtOnce(CopyOutcome.REFUSED);
    user.succeed(put(restarted));

    assertThat(user.notices()).containsExactly(told("two", Reason.UE_REGISTRATION_AREA_CHANGE));
  }

  @Test
  void thePurgeThatANoticeCausedLeavesTheReturnedPhoneAlone() {
    user.succeed(put(ONE));
    user.succeed(put(TWO));
    assertThat(user.call(purge(ONE))).isEqualTo(Refusal.NOT_SERVING_NODE.answer());
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    user.succeed(put(ONE));

    user.succeed(purge(ONE));
    assertThat(node().purged()).isFalse();
    user.waitLong();
    user.succeed(purge(ONE));
    assertThat(node().purged()).isTrue();
  }

  @Test
  void aRepeatOrAStragglerTakesNoPhoneBack() {
    UdmRequest.RegisterAmf first = put(ONE);
    user.succeed(first);
    user.succeed(first);
    user.succeed(put(TWO));
    user.answerAtOnce(CopyOutcome.ACCEPTED);

    assertThat(user.call(first)).isEqualTo(YIELDED);
    assertThat(user.call(late(put(ONE)))).isEqualTo(YIELDED);
    assertThat(stored()).isEqualTo(TWO);
  }

  @Test
  void neitherCoreIsUndoneByTheOthersLateRequest() {
    user.waitLong();
    user.succeed(ulr(0));
    assertThat(user.call(late(put(ONE)))).isEqualTo(YIELDED);

    user.waitLong();
    user.succeed(put(ONE));
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    assertThat(user.call(ulr(0).asRetransmitted())).isEqualTo(YIELDED);
    assertThat(stored()).isEqualTo(ONE);
  }

  @Test
  void withN26EachCoreCancelsTheOther() {
    user.succeed(ulr(ATTACH));
    user.succeed(put(ONE));
    assertThat(user.notices()).containsExactly(new Notice.Cancel(false));
    assertThat(user.state().eps.registrations.hasMme(IMSI)).isFalse();
    settle();

    user.succeed(ulr(0));
    assertThat(user.notices()).containsExactly(told("one", Reason.TO_EPS_MOBILITY));
    assertThat(user.state().serving.amfs.of(row())).isNull();
    settle();

    user.succeed(put(ONE));
    settle();
    user.succeed(ulr(ATTACH));
    assertThat(user.notices()).containsExactly(told("one", Reason.TO_EPS_INITIAL_REGISTRATION));
  }

  @Test
  void withoutN26BothStayUntilAUlrOnTheFlatPathSaysOtherwise() {
    user.succeed(ulr(DUAL));
    user.succeed(new UdmRequest.RegisterAmf(IMSI, ONE, 0, 0, true, true, prompt()));
    assertThat(user.apply(new Command.Register(0, ulr(DUAL), OneUser.ROUTE)))
        .isEqualTo(Answer.DONE);
    assertThat(user.owed()).isEmpty();
    assertThat(stored()).isEqualTo(ONE);

    assertThat(user.apply(new Command.Register(0, ulr(0), OneUser.ROUTE))).isEqualTo(Answer.DONE);
    assertThat(user.notices()).containsExactly(told("one", Reason.TO_EPS_MOBILITY));
  }

  @Test
  void aLateUlrOfTheRegisteredMmeEndsNoNewerAmf() {
    user.succeed(ulr(ATTACH));
    user.waitLong();
    user.succeed(new UdmRequest.RegisterAmf(IMSI, ONE, 0, 0, true, true, prompt()));

    assertThat(user.call(ulr(0).asRetransmitted())).isEqualTo(YIELDED);
    user.succeed(ulr(DUAL).asRetransmitted());

    assertThat(stored()).isEqualTo(ONE);
    user.waitLong();
    user.succeed(ulr(0).asRetransmitted());
    assertThat(user.notices()).containsExactly(told("one", Reason.TO_EPS_MOBILITY));
  }

  @Test
  void aUlrFromBeforeTheUpgradeDoesNotGuessWhetherItsAmfIsToStay() {
    var ulr =
        new Request.UpdateLocation(
            IMSI, MME.asMme(Digits.NONE), Hashes.mix(7), OneUser.ROUTE, false, 0, 0);
    user.succeed(put(ONE));

    assertThat(user.call(ulr)).isEqualTo(Refusal.BUSY.answer());
  }

  @Test
  void anOldSimMovesNowhereUntilItsAmfHasDroppedIt() {
    user.succeed(put(ONE));

    user.put(subscriber(IMSI, NUMBER, 1, false));
    user.reload();

    assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
    assertThat(user.call(initial(TWO))).isEqualTo(HELD);
    assertThat(user.call(ulr(ATTACH))).isEqualTo(HELD);
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    user.succeed(initial(TWO));
  }

  @Test
  void aPhoneThatCameWithTheOldSimsContextIsRefusedForGood() {
    user.succeed(put(ONE));
    user.put(subscriber(IMSI, NUMBER, 1, false));
    UdmRequest.RegisterAmf move = put(TWO);

    assertThat(user.call(move)).isEqualTo(YIELDED);
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    user.reload();

    assertThat(user.call(move)).isEqualTo(YIELDED);
    user.succeed(put(TWO));
  }

  @Test
  void aWithdrawalThatHasFailedFollowsItsAmfToANewAddress() {
    Amf moved = amf("000001", "restarted", "new:80");
    for (int keys = 0; keys < 2; keys++) {
      user.succeed(initial(ONE));
      user.put(subscriber(IMSI, NUMBER, keys, true));
      user.put(subscriber(IMSI, NUMBER, keys, false));
      assertThat(user.call(initial(moved))).isEqualTo(HELD);
      assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
      user.answerAtOnce(CopyOutcome.UNWRITTEN);

      assertThat(user.call(initial(moved))).isEqualTo(HELD);
      user.reload();

      assertThat(user.notices()).containsExactly(told("new:80", Reason.REREGISTRATION_REQUIRED));
      assertThat(user.call(initial(moved))).isEqualTo(HELD);
      user.answerAtOnce(CopyOutcome.ACCEPTED);
      user.succeed(initial(moved));
      assertThat(user.owed()).isEmpty();
    }
  }

  @Test
  void aNewSimElsewhereFindsTheOldSimsAmfWhereOtherPhonesLastHadIt() {
    int keys = 0;
    for (Request.Change attach : List.of(initial(TWO), ulr(ATTACH))) {
      registerOther(1, amf("000001", "earlier", "past"));
      user.succeed(initial(ONE));
      settle();
      user.put(subscriber(IMSI, NUMBER, ++keys, false));
      user.answerAtOnce(CopyOutcome.UNWRITTEN);
      assertThat(user.call(attach)).isEqualTo(HELD);
      assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
      user.answerAtOnce(CopyOutcome.UNWRITTEN);
      registerOther(2, amf("000001", "second", "brief"));
      registerOther(1, amf("000001", "third", "now"));
      registerOther(3, amf("000003", "stranger", "far" + keys));

      assertThat(user.call(attach)).isEqualTo(HELD);

      assertThat(user.notices()).containsExactly(told("now", Reason.REREGISTRATION_REQUIRED));
      user.answerAtOnce(CopyOutcome.ACCEPTED);
      user.succeed(attach);
      settle();
    }
  }

  @Test
  void aBarOrALostPermissionWithdrawsThePhone() {
    user.succeed(put(ONE));
    user.put(subscriber(IMSI, NUMBER, 0, true));
    assertThat(user.notices()).containsExactly(told("one", Reason.SUBSCRIPTION_WITHDRAWN));
    assertThat(user.call(put(TWO))).isEqualTo(Refusal.BARRED.answer());
    settle();
    user.put(subscriber(IMSI, NUMBER, 0, false));
    user.succeed(put(ONE));

    change(Attributes.NONE.with(Attribute.DENY_5G, "true"));

    assertThat(user.notices()).containsExactly(told("one", Reason.SUBSCRIPTION_WITHDRAWN));
    assertThat(user.call(put(TWO))).isEqualTo(Refusal.NO_EPS_SUBSCRIPTION.answer());
  }

  @Test
  void theFirstStepOfASwapWithdrawsTheOldSim() {
    user.succeed(put(ONE));
    user.succeed(smsf("one"));

    user.put(subscriber(IMSI, NUMBER, 0, false).becoming(SimStatus.SWAPPING, IMSI + 1));

    assertThat(user.state().serving.nodesOf(row())).isEmpty();
    assertThat(user.notices()).containsExactly(told("one", Reason.SUBSCRIPTION_WITHDRAWN));
  }

  @Test
  void anAgreementNarrowsWhatAPartnersAmfHasAndItsEndWithdrawsTheRoamer() {
    int abroad = (int) Digits.pack("20801");
    Attributes partner = Attributes.NONE.with(Attribute.PLMNS, "20801");
    agree(partner);
    change(Attributes.NONE.with(Attribute.ROAMING, "eu"));
    user.succeed(new UdmRequest.RegisterAmf(IMSI, ONE, abroad, 0, true, false, prompt()));
    user.succeed(subscription());

    agree(partner.with(Attribute.MAX_UPLINK, "5"));
    var update = (Notice.AmfUpdate) user.notices().getFirst();
    assertThat(
            Profile.decode(new Decoder(update.subscription().profile()))
                .apns()
                .getFirst()
                .uplinkBitsPerSecond())
        .isEqualTo(5);

    agree(partner.with(Attribute.DENY, "true"));
    assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
    assertThat(user.call(new UdmRequest.RegisterAmf(IMSI, TWO, abroad, 0, true, false, prompt())))
        .isEqualTo(Refusal.ROAMING_NOT_ALLOWED.answer());
  }

  @Test
  void aChangeIsPushedUnlessOnlyANewRegistrationCanBringIt() {
    user.succeed(put(ONE));
    user.put(subscriber(IMSI, NUMBER + 1, 0, false));
    assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
    settle();
    user.succeed(put(ONE));
    user.succeed(subscription());
    user.succeed(put(ONE));
    assertThat(user.state().serving.udm.isMoot(subscription())).isTrue();

    user.put(subscriber(IMSI, NUMBER, 0, false));
    var update = (Notice.AmfUpdate) user.notices().getFirst();
    assertThat(update.uri()).isEqualTo("http://one/data/imsi-001010000000001");
    assertThat(update.subscription().msisdn()).isEqualTo(NUMBER);

    user.succeed(put(amf("000001", "restarted", "one")));
    assertThat(user.notices()).singleElement().isInstanceOf(Notice.AmfUpdate.class);
    user.succeed(put(ONE));
    user.succeed(subscription());

    change(Attributes.NONE.with(Attribute.SLICES, "2"));
    assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
  }

  @Test
  void anEditThatAnEarlierNoticeHasCarriedIsUndoneThereToo() {
    user.succeed(put(ONE));
    user.succeed(subscription());
    user.put(subscriber(IMSI, NUMBER + 1, 0, false));
    user.answer(CopyOutcome.REFUSED);

    user.putService("aaa://first", Attributes.NONE.with(Attribute.RFSP, "5"));
    user.answer(CopyOutcome.ACCEPTED);
    assertThat(user.owed()).isEmpty();
    change(Attributes.NONE);

    assertThat(user.notices()).singleElement().isInstanceOf(Notice.AmfUpdate.class);
  }

  @Test
  void anotherEditEndsNoRegistrationOfAnAmfThatHasYetToSubscribeAgain() {
    user.succeed(put(ONE));
    user.succeed(subscription());
    user.put(subscriber(IMSI, NUMBER + 1, 0, false));
    user.succeed(put(amf("000001", "restarted", "one")));
    change(Attributes.NONE);
    assertThat(user.notices()).singleElement().isInstanceOf(Notice.AmfUpdate.class);
  }

  @Test
  void aNewSimMovesToAnAmfThatShowsItselfOnlyThenOnceThatHasAnswered() {
    user.succeed(new Maintenance.Suspect(0, List.of()));
    user.put(subscriber(IMSI, NUMBER, 1, false));
    assertThat(user.call(ulr(ATTACH))).isEqualTo(HELD);
    settle();
    user.succeed(ulr(ATTACH));
    UdmRequest.RegisterAmf move = put(ONE);
    assertThat(user.call(move)).isEqualTo(HELD);
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    user.succeed(move);
  }

  @Test
  void anAgentsGuessReplacesNoStoredSubscription() {
    user.succeed(put(ONE));
    user.succeed(subscription());

    user.succeed(put(ONE.withDataCallback("http://one/{supi}/context-7")));

    assertThat(stored().dataCallback()).isEqualTo("http://one/data/{supi}");
  }

  @Test
  void callbacksWithoutATemplateOrWithoutEndAreKeptWhole() {
    for (int token = 0; token < 600; token++) {
      long imsi = IMSI + 1 + token;
      user.put(subscriber(imsi, Digits.NONE, 0, false));
      String uri = "http://one/" + (token % 9 == 0 ? "" : "{supi}/") + token;
      user.succeed(
          new UdmRequest.RegisterAmf(
              imsi, Amf.of(imsi, ONE.guami(), "id1", uri), 0, 0, true, false, prompt()));
    }
    user.reload();

    for (int token = 0; token < 600; token++) {
      NodeRegistration node =
          user.state().serving.nodesOf(user.state().subscribers.find(IMSI + 1 + token)).getFirst();
      assertThat(Amf.of(node.host()).callback()).endsWith("/" + token);
    }
  }

  @Test
  void aBackupHoldsTheAmfAndWhatIsOwedToTheLast() {
    user.succeed(put(TWO));
    user.succeed(put(ONE));
    user.succeed(subscription());
    var page = user.state().eps.records.scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0);
    var restored = new OneUser();

    restored.put(page.subscribers().getFirst().subscriber());
    restored.succeed(new Maintenance.Renew(IMSI, page.uncancelled().getFirst().debt()));
    restored.apply(new Command.Sweep());

    assertThat(restored.state().serving.nodesOf(row())).containsExactly(node());
    assertThat(restored.notices())
        .hasSize(2)
        .contains(told("two", Reason.UE_REGISTRATION_AREA_CHANGE))
        .anyMatch(Notice.AmfUpdate.class::isInstance);
  }

  @Test
  void afterARestoreABarReachesEveryAmfUntilOneHasRegisteredThePhone() {
    for (Amf amf : List.of(ONE, TWO)) {
      long imsi = IMSI + Integer.parseInt(amf.amfId());
      user.put(subscriber(imsi, Digits.NONE, 0, false));
      user.succeed(new UdmRequest.RegisterAmf(imsi, amf, 0, 0, true, false, prompt()));
    }
    user.succeed(new Maintenance.Suspect(0, List.of()));

    user.put(subscriber(IMSI, NUMBER, 0, true));
    assertThat(user.notices())
        .containsExactlyInAnyOrder(
            told("one", Reason.SUBSCRIPTION_WITHDRAWN), told("two", Reason.SUBSCRIPTION_WITHDRAWN));
    settle();
    user.put(subscriber(IMSI, NUMBER, 0, false));
    user.succeed(put(TWO));

    assertThat(user.call(new Maintenance.Cancel(IMSI)))
        .isEqualTo(new Answer.Mmes(List.of(new Host(TWO.guami(), "5gc"))));
    assertThat(user.notices()).containsExactly(told("two", Reason.REREGISTRATION_REQUIRED));
  }

  @Test
  void afterAWaiverOnlyARegistrationSinceThenNamesThePhonesAmf() {
    registerOther(1, TWO);
    for (boolean registers : List.of(false, true)) {
      user.put(subscriber(IMSI, NUMBER, 0, false));
      user.succeed(put(ONE));
      user.apply(new Command.CoverWaiver(user.state().epochs.coveredWaiver + 2));
      user.succeed(registers ? put(ONE) : purge(ONE));
      user.reload();

      user.put(subscriber(IMSI, NUMBER, 0, true));

      assertThat(user.owed()).hasSize(registers ? 1 : 2);
      settle();
    }
  }

  @Test
  void afterARestoreAnOldSimMovesNowhereUntilEveryAmfHasDroppedIt() {
    registerOther(1, ONE);
    user.succeed(new Maintenance.Suspect(0, List.of()));

    user.put(subscriber(IMSI, NUMBER, 1, false));

    assertThat(user.call(put(TWO))).isEqualTo(YIELDED);
    assertThat(user.call(initial(TWO))).isEqualTo(HELD);
    settle();
    user.succeed(initial(TWO));
  }

  @Test
  void afterALossAPurgeExcusesNoAmf() {
    user.succeed(put(ONE));
    user.succeed(purge(ONE));
    user.apply(new Command.CoverWaiver(user.state().epochs.coveredWaiver + 2));

    user.put(subscriber(IMSI, NUMBER, 1, false));

    assertThat(user.call(put(TWO))).isEqualTo(YIELDED);
  }

  @Test
  void anAmfThatRefusesEveryNoticeLocksOnlyANewSimOut() {
    for (int keys = 0; keys < 2; keys++) {
      user.succeed(initial(ONE));
      user.put(subscriber(IMSI, NUMBER, keys, true));
      user.put(subscriber(IMSI, NUMBER, keys, false));

      for (int copy = 0; copy < 3; copy++) {
        assertThat(user.call(initial(ONE))).isEqualTo(HELD);
        user.answerAtOnce(CopyOutcome.REFUSED);
      }

      assertThat(user.call(initial(ONE)))
          .isEqualTo(keys == 0 ? new ServingAnswer.NodeStored(true) : HELD);
    }
  }

  @Test
  void aNewSimWaitsForNoAmfThatHadPurgedThePhoneBeforeItMovedOrWasBarred() {
    int keys = 0;
    for (boolean moves : List.of(true, false)) {
      user.succeed(initial(ONE));
      settle();
      user.succeed(purge(ONE));
      if (moves) {
        user.succeed(put(TWO));
        user.succeed(purge(TWO));
      } else {
        user.put(subscriber(IMSI, NUMBER, keys, true));
      }
      user.answer(CopyOutcome.UNANSWERED);
      user.reload();

      user.put(subscriber(IMSI, NUMBER, ++keys, false));

      user.succeed(initial(amf("000003", "id3", "three")));
      assertThat(user.notices()).contains(told("one", Reason.REREGISTRATION_REQUIRED));
      settle();
    }
  }

  @Test
  void theLateReleaseOfAnSmsfThatABarHasEndedSparesTheNext() {
    user.succeed(smsf("one"));
    user.put(subscriber(IMSI, NUMBER, 0, true));
    user.put(subscriber(IMSI, NUMBER, 0, false));
    user.succeed(smsf("two"));

    user.succeed(new UdmRequest.ReleaseSmsf(IMSI, prompt()));
    assertThat(user.state().serving.nodesOf(row())).hasSize(1);

    user.waitLong();
    user.succeed(new UdmRequest.ReleaseSmsf(IMSI, prompt()));
    user.succeed(smsf("one"));
    user.succeed(new UdmRequest.ReleaseSmsf(IMSI, prompt()));
    assertThat(user.state().serving.nodesOf(row())).isEmpty();
  }

  @Test
  void afterARestoreTheDeletionOfALostSubscriberReachesEveryAmf() {
    registerOther(1, ONE);
    user.succeed(new Maintenance.Suspect(0, List.of()));

    user.call(new Provision.Delete(IMSI + 2, 0));

    assertThat(user.state().notices.of(IMSI + 2).stream().map(user.state()::notice))
        .containsExactly(
            new Notice.AmfDeregistration(
                "http://one/imsi-001010000000003/dereg", Reason.SUBSCRIPTION_WITHDRAWN));
  }

  @Test
  void anEditThatHasEndedAnSmsfHasThePhoneRegisterAgainEvenIfItIsUndone() {
    for (int other = 1; other <= 20; other++) {
      registerOther(other, ONE);
    }
    user.succeed(put(ONE));
    user.succeed(subscription());
    user.succeed(smsf("one"));

    user.succeed(
        new Provision.PutProfile(
            0, new Profile("volte", 1, 1, 0, true, false, 0, Profile.DEFAULT.apns())));
    user.apply(new Command.Sweep());
    user.putService("aaa://first");
    while (user.state().isSweeping()) {
      user.apply(new Command.Sweep());
    }

    assertThat(user.state().serving.nodesOf(row())).isEmpty();
    assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
  }

  @Test
  void afterARestoreTheLossOf5gReachesEveryAmf() {
    registerOther(1, ONE);
    user.succeed(new Maintenance.Suspect(0, List.of()));

    user.putService("aaa://first", NO_5G);
    user.reload();
    user.apply(new Command.Sweep());

    assertThat(user.notices()).containsExactly(told("one", Reason.SUBSCRIPTION_WITHDRAWN));
    settle();
    change(NO_5G.with(Attribute.SLICES, "2"));
    user.put(subscriber(IMSI, NUMBER + 1, 0, false));
    assertThat(user.owed()).as("it has lost nothing more").isEmpty();
  }

  @Test
  void afterARestoreSoDoesAMoveToAProfileWithout5gEvenAheadOfTheSweep() {
    registerOther(1, ONE);
    user.succeed(new Maintenance.Suspect(0, List.of()));

    moveTo("lte", true, NO_5G);
    assertThat(user.notices()).containsExactly(told("one", Reason.SUBSCRIPTION_WITHDRAWN));
    settle();

    user.put(subscriber(IMSI, NUMBER, 0, false));
    user.putService("aaa://first", NO_5G);
    moveTo("lte", true, NO_5G);
    assertThat(user.notices()).containsExactly(told("one", Reason.SUBSCRIPTION_WITHDRAWN));
  }

  @Test
  void afterARestoreTheLossOfRoamingReachesOnlyTheAmfsAbroad() {
    int abroad = (int) Digits.pack("20801");
    registerOther(1, ONE);
    user.put(subscriber(IMSI + 2, Digits.NONE, 0, false));
    user.succeed(new UdmRequest.RegisterAmf(IMSI + 2, TWO, abroad, 0, true, false, prompt()));
    user.succeed(new Maintenance.Suspect(0, List.of()));

    moveTo("home", false, Attributes.NONE);

    assertThat(user.notices()).containsExactly(told("two", Reason.REREGISTRATION_REQUIRED));
  }

  @Test
  void aChangeThatItsAmfRejectsHasThePhoneRegisterAgain() {
    user.succeed(put(ONE));
    user.succeed(subscription());
    user.put(subscriber(IMSI, NUMBER + 1, 0, false));
    for (int copy = 0; copy < 10; copy++) {
      user.answer(CopyOutcome.REFUSED);
    }
    assertThat(user.notices()).singleElement().isInstanceOf(Notice.AmfUpdate.class);

    user.answer(CopyOutcome.REJECTED);

    assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
    assertThat(user.state().serving.amfs.of(row())).isNull();
  }

  @Test
  void butALateRejectionEndsNoLaterRegistration() {
    for (Amf next : List.of(TWO, ONE)) {
      settle();
      user.succeed(initial(ONE));
      user.succeed(subscription());
      settle();
      user.put(subscriber(IMSI, NUMBER + (next.equals(ONE) ? 1 : 2), 0, false));
      user.send();
      var rejection = new Settlement(0);
      rejection.addEnd(user.owed().getFirst().id(), CopyOutcome.REJECTED);
      Answer answer = user.call(initial(next));

      user.apply(new Command.Settle(0, rejection));

      assertThat(answer).isNotInstanceOf(Answer.Refused.class);
      assertThat(user.state().serving.amfs.of(row())).as("after " + next).isNotNull();
    }
    user.answer(CopyOutcome.REJECTED);
    assertThat(user.state().serving.amfs.of(row()))
        .as("after a rejection of the next copy")
        .isNull();
  }

  @Test
  void otherPhonesShowTheMoveOfAnAmfWhoseCallbacksHaveNoSupi() {
    user.succeed(put(Amf.of(IMSI, ONE.guami(), "id1", "http://one/7")));
    user.put(subscriber(IMSI, NUMBER, 1, false));
    user.answerAtOnce(CopyOutcome.UNWRITTEN);
    registerOther(1, Amf.of(IMSI, ONE.guami(), "restarted", "http://new/8"));
    user.reload();

    user.call(ulr(ATTACH));

    assertThat(user.notices())
        .containsExactly(
            new Notice.AmfDeregistration("http://new/7", Reason.REREGISTRATION_REQUIRED));
  }

  @Test
  void anSmsfTakesTextsAndItsRegistrationAlertsTheCentre() {
    var centre = new ServiceCentre(new Host("centre", "epc"), NUMBER);
    var srr = new Request.RouteSms(IMSI, Digits.NONE, List.of(centre), false);
    user.succeed(put(ONE));
    assertThat(user.call(srr.storing())).isInstanceOf(Answer.Absent.class);

    user.succeed(smsf("one"));

    assertThat(user.notices()).containsExactly(new Notice.Alert(NUMBER, NUMBER));
    var route = (ServingAnswer.ViaSmsf) user.call(srr);
    assertThat(route.smsf().host().name()).isEqualTo("one");
    assertThat(route.mme()).isNull();
    settle();

    user.succeed(
        new PeerReport.ReportDelivery(
            IMSI, Digits.NONE, centre, PeerReport.DeliveryCause.ABSENT, false, 0));
    assertThat(user.call(srr)).isInstanceOf(Answer.Absent.class);
    user.succeed(put(TWO));
    assertThat(user.notices()).contains(new Notice.Alert(NUMBER, NUMBER));
    assertThat(user.call(srr)).isInstanceOf(ServingAnswer.ViaSmsf.class);
  }

  @Test
  void aPhoneRegistersAgainWhenItLosesOrGainsTexts() {
    Profile with = user.state().eps.profileOf(row());
    var without = new Profile(with.name(), 1, 1, 0, true, false, 0, with.apns(), with.attributes());
    assertThat(without.sms()).isFalse();
    user.succeed(smsf("one"));
    for (Profile next : List.of(without, with)) {
      user.succeed(put(ONE));
      user.succeed(subscription());

      user.succeed(new Provision.PutProfile(0, next));
      user.apply(new Command.Sweep());

      assertThat(user.state().serving.nodesOf(row())).isEmpty();
      assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
      settle();
    }
  }

  @Test
  void theLeavingOfAReplacedSmsfSparesItsSuccessor() {
    user.succeed(smsf("one"));
    user.succeed(smsf("two"));

    user.succeed(new UdmRequest.ReleaseSmsf(IMSI, prompt()));
    assertThat(user.state().serving.nodesOf(row())).hasSize(1);
    user.waitLong();
    user.succeed(new UdmRequest.ReleaseSmsf(IMSI, prompt()));
    assertThat(user.state().serving.nodesOf(row())).isEmpty();
  }

  @Test
  void anSmfsGatewayIsKeptForTheMmeIfItsApnInterworks() {
    var gateway = new PdnGateway("internet", 0, List.of(), new Host("smf", "epc"), "");
    var put = new UdmRequest.StoreGateway(IMSI, gateway, prompt());
    assertThat(user.state().serving.udm.isMoot(put)).isTrue();
    Apn apn =
        Profile.DEFAULT
            .apns()
            .getFirst()
            .with(Attributes.NONE.with(Attribute.INTERWORKING, "true"));
    user.succeed(
        new Provision.PutProfile(
            0, user.state().eps.profileOf(row()).with(List.of(apn), Attributes.NONE)));
    user.succeed(ulr(DUAL));

    user.succeed(put);

    assertThat(((Notice.Update) user.notices().getFirst()).subscription().gateways())
        .containsExactly(gateway);
    var data = (ServingAnswer.UdmData) user.state().serving.udm.read(new UdmRequest.Read(IMSI, 0));
    assertThat(data.subscription().gateways()).containsExactly(gateway);
  }

  @Test
  void aReplacedSimOfAnotherHssRegistersAtNoAmfBeforeItsMmeHasDroppedIt() {
    List<ImsiRange> range = List.of(ImsiRange.of("00101", "00101"));
    user.succeed(new Request.RoutedUlr(IMSI, MME));
    user.put(subscriber(IMSI, NUMBER, 1, false));
    assertThat(user.call(put(ONE))).isEqualTo(YIELDED);
    assertThat(user.call(initial(ONE))).isEqualTo(HELD);
    user.succeed(new Maintenance.Suspect(0, List.of(MME), range));
    assertThat(user.call(initial(ONE))).isEqualTo(HELD);
    settle();
    user.succeed(initial(ONE));
  }

  @Test
  void aMigratedPhonesMmeIsCancelledUnlessThePhoneStaysInBothCores() {
    user.succeed(new Request.RoutedUlr(IMSI, MME));
    user.succeed(new UdmRequest.RegisterAmf(IMSI, ONE, 0, 0, true, true, prompt()));
    assertThat(user.owed()).isEmpty();
    user.succeed(put(ONE));
    assertThat(user.owed()).extracting(Owed::target).containsExactly(MME);
  }

  @Test
  void anOldSimsMmeDoesNotTakeTheNewSimFromItsAmf() {
    user.succeed(ulr(ATTACH));
    user.succeed(put(ONE));
    user.put(subscriber(IMSI, NUMBER, 1, false));
    user.answer(owed -> owed.kind().isForMme() ? CopyOutcome.UNWRITTEN : CopyOutcome.ACCEPTED);
    user.succeed(initial(TWO));
    Request.UpdateLocation ofOldSim = ulr(ATTACH);
    assertThat(user.call(ofOldSim)).isEqualTo(HELD);
    user.answerAtOnce(CopyOutcome.ACCEPTED);
    assertThat(user.call(ofOldSim)).isEqualTo(YIELDED);
    assertThat(stored()).isEqualTo(TWO);
  }

  @Test
  void anAmfThatTheOldSimHadLeftHoldsOnlyItselfBack() {
    user.succeed(put(ONE));
    user.succeed(put(TWO));
    user.put(subscriber(IMSI, NUMBER, 1, false));
    for (int copy = 0; copy < 4; copy++) {
      user.answer(owed ->
          owed.target().name().equals(ONE.guami()) ? CopyOutcome.REFUSED : CopyOutcome.ACCEPTED);
    }
    assertThat(user.call(put(ONE))).isEqualTo(YIELDED);
    assertThat(user.call(initial(ONE))).isEqualTo(HELD);
    user.succeed(ulr(ATTACH));
  }

  @Test
  void anAmfThatPurgesTheOldSimByItselfHoldsNothingBack() {
    user.succeed(put(ONE));
    user.put(subscriber(IMSI, NUMBER, 1, false));
    user.succeed(purge(ONE));
    assertThat(user.call(ulr(ATTACH))).as("it may have crossed the registration").isEqualTo(HELD);
    user.waitLong();
    user.succeed(purge(ONE));
    user.succeed(ulr(ATTACH));
  }

  @Test
  void anAmfThatRefusesTheCallToRegisterGetsTheOtherReasonOnlyIfItMustDropThePhone() {
    for (int keys = 0; keys < 2; keys++) {
      user.succeed(initial(ONE));
      user.put(subscriber(IMSI, NUMBER + 1, keys, false));
      for (int copy = 0; copy < 3; copy++) {
        assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
        user.answerAtOnce(CopyOutcome.REFUSED);
      }
      assertThat(user.notices())
          .containsExactly(
              told(
                  "one",
                  keys == 0 ? Reason.REREGISTRATION_REQUIRED : Reason.SUBSCRIPTION_WITHDRAWN));
    }
  }

  @Test
  void aBarHurriesTheNoticeThatItsAmfHasRefusedForAnotherReason() {
    user.succeed(initial(ONE));
    user.put(subscriber(IMSI, NUMBER + 1, 0, false));
    for (int copy = 0; copy < 3; copy++) {
      user.answerAtOnce(CopyOutcome.REFUSED);
    }
    user.put(subscriber(IMSI, NUMBER + 1, 0, true));
    assertThat(user.owed()).singleElement().matches(owed -> !ScscfDebts.isIgnored(owed));
    assertThat(user.notices()).containsExactly(told("one", Reason.SUBSCRIPTION_WITHDRAWN));
  }

  @Test
  void aLateSmsfYieldsToItsOwnReleaseAndToTheMoveToAnMme() {
    for (Request.Change later : List.of(new UdmRequest.ReleaseSmsf(IMSI, prompt()), ulr(0))) {
      user.succeed(put(ONE));
      user.waitLong();
      user.succeed(later);
      assertThat(user.call(late(smsf("one")))).isEqualTo(YIELDED);
    }
  }

  @Test
  void aReleaseThatHasYieldedIsNotConfirmed() {
    user.succeed(smsf("one"));
    assertThat(user.call(late(new UdmRequest.ReleaseSmsf(IMSI, prompt())))).isEqualTo(YIELDED);
  }

  @Test
  void aReportAboutAFormerMmeOrSmsfStopsNoTextOn5g() {
    var centre = new ServiceCentre(new Host("centre", "epc"), NUMBER);
    var srr = new Request.RouteSms(IMSI, Digits.NONE, List.of(), false);
    user.succeed(ulr(ATTACH));
    user.succeed(put(ONE));
    user.succeed(smsf("two"));
    user.waitLong();
    for (String tried : List.of("mme", "one", "two")) {
      user.succeed(
          new PeerReport.ReportDelivery(
              IMSI,
              Digits.NONE,
              centre,
              PeerReport.DeliveryCause.ABSENT,
              false,
              0,
              Hashes.hostKey(tried)));
      assertThat(user.call(srr))
          .isInstanceOf(tried.equals("two") ? Answer.Absent.class : ServingAnswer.ViaSmsf.class);
    }
  }

  @Test
  void aNewDefaultDnnOrBreakoutOrListOfHomeNetworksHasThePhoneRegisterAgain() {
    Apn first = Profile.DEFAULT.apns().getFirst();
    Apn second =
        new Apn(first.contextId() + 1, "ims", 0, 5, 1, false, false, 1, 1, Attributes.NONE);
    Apn local = second.with(Attributes.NONE.with(Attribute.LOCAL_BREAKOUT, "true"));
    Profile profile = user.state().eps.profileOf(row());
    user.succeed(
        new Provision.PutProfile(0, profile.with(List.of(first, second), Attributes.NONE)));
    Amf partner = Amf.of(IMSI, Amf.guami("208", "01", "000001"), "id1", uriAt("one"));
    for (Request.Change edit :
        List.<Request.Change>of(
            new Provision.PutProfile(0, profile.with(List.of(second, first), Attributes.NONE)),
            new Provision.PutProfile(0, profile.with(List.of(local, first), Attributes.NONE)),
            new Provision.PutProfile(
                0,
                profile.with(
                    List.of(local, first),
                    Attributes.NONE.with(Attribute.BARRING, "roamer-visited-apns"))),
            new Maintenance.ChangeHome(0, List.of(Digits.pack("20801"))))) {
      user.succeed(initial(partner));
      user.succeed(subscription());
      user.succeed(edit);
      user.apply(new Command.Sweep());
      assertThat(user.notices()).containsExactly(told("one", Reason.REREGISTRATION_REQUIRED));
      settle();
    }
  }

  @Test
  void noSrrNamesAnSmsfThatHasReleasedThePhone() {
    assertNoSrrNamesTheSmsfAfter(() -> new UdmRequest.ReleaseSmsf(IMSI, prompt()));
  }

  @Test
  void norASilentOneAfterItsAmfsPurge() {
    assertNoSrrNamesTheSmsfAfter(() -> purge(ONE));
  }

  @Test
  void norASilentOneAfterACancel() {
    assertNoSrrNamesTheSmsfAfter(() -> new Maintenance.Cancel(IMSI));
  }

  @Test
  void norASilentOneAfterTheMoveToAnMmeWithoutSms() {
    assertNoSrrNamesTheSmsfAfter(() -> ulr(ATTACH));
  }

  @Test
  void aSilentSmsfIsNamedAgainAndItsCentreAlertedOnceThePhoneIsBack() {
    assertNoSrrNamesTheSmsfAfter(() -> purge(ONE));
    var centre = new ServiceCentre(new Host("centre", "epc"), NUMBER);
    var srr = new Request.RouteSms(IMSI, Digits.NONE, List.of(centre), false);
    user.call(srr);
    user.reload();
    assertThat(user.state().serving.nodesOf(row())).as("a backup's nodes").containsExactly(node());

    user.succeed(initial(ONE));

    assertThat(user.notices()).singleElement().isInstanceOf(Notice.Alert.class);
    assertThat(user.call(srr)).isInstanceOf(ServingAnswer.ViaSmsf.class);
  }

  @Test
  void onlyAPromptRegistrationBringsAnSmsfBackWithoutItsAmf() {
    assertNoSrrNamesTheSmsfAfter(() -> new Maintenance.Cancel(IMSI));
    user.succeed(put(ONE));
    user.waitLong();
    user.succeed(purge(ONE));

    assertThat(user.call(late(smsf("one")))).isEqualTo(YIELDED);
    assertThat(user.state().eps.servingSmsf(row())).isNull();
    user.succeed(smsf("one"));
    assertThat(user.state().eps.servingSmsf(row())).isNotNull();
  }

  @Test
  void beforeFinalizingAnSmsfOutlastsItsAmf() {
    var earlier = new OneUser(Level.V9);
    earlier.succeed(put(ONE));
    earlier.succeed(smsf("one"));
    earlier.succeed(new Maintenance.Cancel(IMSI));

    assertThat(earlier.call(new Request.RouteSms(IMSI, Digits.NONE, List.of(), false)))
        .isInstanceOf(ServingAnswer.ViaSmsf.class);
  }

  @Test
  void aBarAfterARestoreReachesALostAmfWhoseCallbackNamesTheSupi() {
    assertABarReachesALostAmf(ONE);
  }

  /** That callback would drop the other phone. */
  @Test
  void butNotTheCallbackOfAnotherPhonesContext() {
    user.succeed(new Maintenance.Suspect(0, List.of()));
    registerOther(1, Amf.of(IMSI, ONE.guami(), "id1", "http://one/context-7/dereg"));

    user.put(subscriber(IMSI, NUMBER, 0, true));

    assertThat(user.notices()).isEmpty();
  }

  @Test
  void aNewSimRegistersOnceTheOldOnesAmfHasAnswered() {
    assertANewSimRegistersAfter(CopyOutcome.ACCEPTED);
  }

  @Test
  @ExpectedToFail(value = "docs/known-issues.md", withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the new SIM's ULR]")
  void orIfThatAmfIsDead() {
    assertANewSimRegistersAfter(CopyOutcome.UNWRITTEN);
  }

  @Test
  void theEndOfAnAgreementReachesARoamersAmf() {
    assertTheEndOfAnAgreementIsTold(false);
  }

  @Test
  void alsoOneThatARestoreHasLost() {
    assertTheEndOfAnAgreementIsTold(true);
  }

  /** The partition knows the AMF from another subscriber. */
  private void assertTheEndOfAnAgreementIsTold(boolean isLost) {
    int abroad = (int) Digits.pack("20801");
    Attributes partner = Attributes.NONE.with(Attribute.PLMNS, "20801");
    agree(partner);
    change(Attributes.NONE.with(Attribute.ROAMING, "eu"));
    user.succeed(new Maintenance.Suspect(0, List.of()));
    user.put(subscriber(IMSI + 1, Digits.NONE, 0, false));
    user.succeed(new UdmRequest.RegisterAmf(IMSI + 1, ONE, abroad, 0, true, false, prompt()));
    if (!isLost) {
      user.succeed(new UdmRequest.RegisterAmf(IMSI, ONE, abroad, 0, true, false, prompt()));
    }

    agree(partner.with(Attribute.DENY, "true"));
    while (user.state().isSweeping()) {
      user.apply(new Command.Sweep());
    }

    assertThat(user.notices())
        .as("the notices of the edit")
        .hasAtLeastOneElementOfType(Notice.AmfDeregistration.class);
  }

  private void assertNoSrrNamesTheSmsfAfter(Supplier<Request.Change> end) {
    var srr = new Request.RouteSms(IMSI, Digits.NONE, List.of(), false);
    user.succeed(put(ONE));
    user.succeed(smsf("one"));
    user.waitLong();
    assertThat(user.call(srr)).isInstanceOf(ServingAnswer.ViaSmsf.class);

    user.succeed(end.get());
    settle();

    assertThat(user.call(srr)).as("the answer to an SRR").isInstanceOf(Answer.Absent.class);
  }

  /** The partition knows the AMF from another subscriber. */
  private void assertABarReachesALostAmf(Amf amf) {
    user.succeed(new Maintenance.Suspect(0, List.of()));
    registerOther(1, amf);

    user.put(subscriber(IMSI, NUMBER, 0, true));

    assertThat(user.notices())
        .as("the notices of the bar")
        .hasAtLeastOneElementOfType(Notice.AmfDeregistration.class);
  }

  private void assertANewSimRegistersAfter(CopyOutcome outcome) {
    user.succeed(put(ONE));
    user.put(subscriber(IMSI, NUMBER, 1, false));
    for (int copy = 0; copy < 10; copy++) {
      user.answer(outcome);
    }

    assertThat(user.call(ulr(ATTACH)))
        .as("the new SIM's ULR")
        .isNotInstanceOf(Answer.Refused.class);
  }

  private UdmRequest.RegisterSmsf smsf(String name) {
    return new UdmRequest.RegisterSmsf(IMSI, new Host(name, "epc"), NUMBER + 9, prompt());
  }

  private void registerOther(int number, Amf amf) {
    user.put(subscriber(IMSI + number, Digits.NONE, 0, false));
    user.succeed(new UdmRequest.RegisterAmf(IMSI + number, amf, 0, 0, true, false, prompt()));
  }

  private void agree(Attributes partner) {
    user.succeed(
        new Provision.PutProfile(0, List.of(new Agreement("eu", false, List.of(partner)))));
    user.apply(new Command.Sweep());
  }

  private void change(Attributes ofProfile) {
    user.putService("aaa://first", ofProfile);
    user.apply(new Command.Sweep());
  }

  private void moveTo(String profile, boolean roaming, Attributes attributes) {
    List<Apn> apns = Profile.DEFAULT.apns();
    user.succeed(
        new Provision.PutProfile(
            0, new Profile(profile, 1, 1, 0, roaming, true, 0, apns, attributes)));
    user.put(new Subscriber(IMSI, NUMBER, new byte[0], 0, 0, profile, false, List.of()));
  }

  private void settle() {
    user.answer(CopyOutcome.ACCEPTED);
    user.answer(CopyOutcome.ACCEPTED);
    assertThat(user.owed()).isEmpty();
  }

  private int row() {
    return user.state().subscribers.find(IMSI);
  }

  private NodeRegistration node() {
    return Objects.requireNonNull(user.state().serving.amfs.of(row()));
  }

  private Amf stored() {
    return Amf.of(node().host());
  }

  private Sent prompt() {
    return new Sent(Hashes.mix(++requests), 0);
  }

  private UdmRequest.RegisterAmf put(Amf amf) {
    return new UdmRequest.RegisterAmf(IMSI, amf, 0, 0, false, false, prompt());
  }

  private UdmRequest.RegisterAmf initial(Amf amf) {
    return new UdmRequest.RegisterAmf(IMSI, amf, 0, 0, true, false, prompt());
  }

  private UdmRequest.PurgeAmf purge(Amf amf) {
    return new UdmRequest.PurgeAmf(IMSI, amf.guami(), prompt());
  }

  private UdmRequest.Subscribe subscription() {
    return new UdmRequest.Subscribe(IMSI, "id1", "http://one/data/imsi-001010000000001", prompt());
  }

  private Request.UpdateLocation ulr(int flags) {
    return new Request.UpdateLocation(
        IMSI,
        MME.asMme(Digits.NONE),
        Hashes.mix(++requests),
        OneUser.ROUTE,
        false,
        0,
        (flags & DUAL) == 0 ? flags | SINGLE : flags);
  }

  private static UdmRequest.Write late(UdmRequest.Write write) {
    return write.with(write.sent().olderBy(Sent.UNKNOWN_AGE));
  }

  private static Amf amf(String amfId, String instanceId, String address) {
    return Amf.of(IMSI, Amf.guami("001", "01", amfId), instanceId, uriAt(address));
  }

  private static Notice told(String address, Reason reason) {
    return new Notice.AmfDeregistration(uriAt(address), reason);
  }

  private static String uriAt(String address) {
    return "http://" + address + "/imsi-001010000000001/dereg";
  }
}
