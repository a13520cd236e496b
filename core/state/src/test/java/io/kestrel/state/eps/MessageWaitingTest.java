package io.kestrel.state.eps;

import static io.kestrel.protocol.PeerReport.DeliveryCause.ABSENT;
import static io.kestrel.protocol.PeerReport.DeliveryCause.MEMORY_FULL;
import static io.kestrel.state.eps.OnePhone.CENTRE;
import static io.kestrel.state.eps.OnePhone.FIRST;
import static io.kestrel.state.eps.OnePhone.IMSI;
import static io.kestrel.state.eps.OnePhone.NUMBER;
import static io.kestrel.state.eps.OnePhone.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.MwdStatus;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.table.SubscriberTable;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No phone is left absent that can be reached, and no centre is left waiting for it. */
class MessageWaitingTest {
  private static final ServiceCentre TWIN = new ServiceCentre(new Host("twin", "realm"), NUMBER);

  private OnePhone phone = new OnePhone();

  @ParameterizedTest
  @ValueSource(strings = {"moves", "attaches again", "answers its MME", "was cancelled"})
  void aReportThatThePhoneHasOvertakenHoldsNoTextBack(String how) {
    phone.register(FIRST);
    phone.waitLong();
    switch (how) {
      case "moves" -> phone.register(SECOND);
      case "attaches again" -> phone.register(FIRST);
      case "answers its MME" -> notifyReady(false);
      default -> {
        phone.put(NUMBER, 1);
        phone.acceptNotices();
        phone.register(FIRST);
      }
    }
    phone.reload();
    phone.report(CENTRE, ABSENT);
    phone.report(TWIN, ABSENT);
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class);
    assertThat(alerted()).containsExactlyInAnyOrder(CENTRE.host(), TWIN.host());
  }

  @Test
  void aReportThatASimsFirstAttachHasOvertakenHoldsNoTextBack() {
    phone.register(FIRST);
    phone.report(CENTRE, ABSENT);
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class);
  }

  @Test
  void aPhoneThatIsAbsentAfterAMoveIsBelievedToBeOnceTheMoveIsOld() {
    phone.register(SECOND);
    phone.register(FIRST);
    phone.report(CENTRE, ABSENT);
    assertThat(alerted()).containsExactly(CENTRE.host());
    phone.owed().forEach(owed -> phone.state().notices.remove(IMSI, owed.id()));
    phone.report(CENTRE, ABSENT);
    assertThat(alerted()).containsExactly(CENTRE.host());

    settle();
    phone.report(CENTRE, ABSENT);
    assertThat(phone.route()).isInstanceOf(Answer.Absent.class);
    assertThat(alerted()).isEmpty();
    notifyReady(false);
    assertThat(alerted()).containsExactly(CENTRE.host());
  }

  @Test
  void aFullMemoryIsDoubtedOnlyAfterTheMmeHasReportedRoom() {
    phone.register(SECOND);
    phone.register(FIRST);
    phone.report(CENTRE, MEMORY_FULL);
    assertThat(alerted()).isEmpty();
    notifyReady(true);
    phone.report(TWIN, MEMORY_FULL);
    assertThat(alerted()).containsExactlyInAnyOrder(CENTRE.host(), TWIN.host());
  }

  @ParameterizedTest
  @EnumSource(names = {"ABSENT", "MEMORY_FULL"})
  void aReportAboutAFormerMmeHoldsNoTextBackHoweverLateItIs(PeerReport.DeliveryCause cause) {
    phone.register(FIRST);
    phone.register(SECOND);
    phone.waitLong();
    Answer before = phone.route();
    assertThat(phone.report(CENTRE, cause, false, FIRST.key()))
        .isEqualTo(new Answer.Reported(NUMBER, SECOND.asMme(NUMBER)));
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class).isEqualTo(before);
    assertThat(alerted()).containsExactly(CENTRE.host());
  }

  @Test
  void aTextThatIsTriedOnceLearnsOfThePresentMmeAndLeavesNoTrace() {
    phone.register(FIRST);
    phone.register(SECOND);
    assertThat(phone.report(CENTRE, ABSENT, true, FIRST.key()))
        .isEqualTo(new Answer.Reported(NUMBER, SECOND.asMme(NUMBER)));
    notifyReady(false);
    phone.register(SECOND);
    assertThat(alerted()).isEmpty();
  }

  @Test
  void aReportAboutAFormerMmeDoesNotEndAnAbsenceAtThePresentOne() {
    phone.register(SECOND);
    phone.register(FIRST);
    phone.report(CENTRE, ABSENT, false, FIRST.key());
    Answer before = phone.route();
    assertThat(phone.report(TWIN, MEMORY_FULL, false, SECOND.key()))
        .isEqualTo(new Answer.Reported(NUMBER, null));
    assertThat(phone.route()).isInstanceOf(Answer.Absent.class).isEqualTo(before);
    notifyReady(false);
    assertThat(alerted()).containsExactlyInAnyOrder(CENTRE.host(), TWIN.host());
  }

  /** Each digit is a ULR from that MME, "n" is a NOR, and "." is a long wait. */
  @ParameterizedTest
  @CsvSource({
    "1, true", "21, true", "12.1, true", "11., true", "1n., true",
    "11, false", "1n, false", "121, false", "1.21, false", "1.1, false"
  })
  void aReportAboutThePresentMmeIsBelievedUnlessThatHasJustSeenThePhoneAgain(
      String story, boolean believed) {
    for (int i = 0; i < story.length(); i++) {
      switch (story.charAt(i)) {
        case '1' -> phone.register(FIRST);
        case '2' -> phone.register(SECOND);
        case 'n' -> notifyReady(false);
        default -> phone.waitLong();
      }
      phone.acceptNotices();
      phone.reload();
    }
    phone.report(CENTRE, ABSENT, false, FIRST.key());
    assertThat(phone.route() instanceof Answer.Absent).isEqualTo(believed);
    assertThat(alerted()).hasSize(believed ? 0 : 1);
  }

  @Test
  void anAlertHasTheTimeThatItsNorGave() {
    phone.register(FIRST);
    phone.waitLong();
    phone.report(CENTRE, ABSENT);
    phone.call(new PeerReport.Notify(IMSI, FIRST.key(), true, false, false, "", 0, 0xeeeeeeee));
    phone.acceptNotices();
    phone.reload();
    assertThat(notices()).containsExactly(new Notice.Alert(NUMBER, CENTRE.address(), 0xeeeeeeee));

    phone.waitLong();
    phone.report(CENTRE, ABSENT);
    phone.register(FIRST);
    assertThat(notices()).containsExactly(new Notice.Alert(NUMBER, CENTRE.address()));
  }

  @Test
  void anAlertEndsOnlyAtItsSecondAcceptanceWhateverTheTime() {
    askToWait(CENTRE);
    phone.register(FIRST);
    phone.waitLong();
    phone.acceptNotices();
    assertThat(alerted()).containsExactly(CENTRE.host());
    phone.reload();
    phone.acceptNotices();
    assertThat(alerted()).isEmpty();
  }

  @Test
  void everyHostOfFourAddressesIsAlertedAndAFifthAddressIsRefused() {
    List<ServiceCentre> centres =
        IntStream.range(0, WaitingLists.MAX_HOSTS)
            .mapToObj(
                i -> new ServiceCentre(new Host("smsc" + i, "realm"), Digits.pack("9" + i % 4)))
            .toList();
    centres.forEach(this::askToWait);
    phone.reload();
    assertThat(phone.report(CENTRE, ABSENT, false, PeerReport.ReportDelivery.NO_MME))
        .isEqualTo(Refusal.WAITING_LIST_FULL.answer());
    phone.register(FIRST);
    assertThat(alerted())
        .containsExactlyInAnyOrderElementsOf(centres.stream().map(ServiceCentre::host).toList());
    assertThat(phone.state().eps.messageWaiting.lists.centres.held()).isEmpty();
  }

  @Test
  void eachHostOfOneAddressIsAlerted() {
    askToWait(CENTRE);
    askToWait(TWIN);
    phone.register(FIRST);
    assertThat(alerted()).containsExactlyInAnyOrder(CENTRE.host(), TWIN.host());
  }

  @Test
  void aFullListStillTakesTheLatestHostOfAnAddress() {
    IntStream.range(0, WaitingLists.MAX_HOSTS)
        .forEach(i -> askToWait(new ServiceCentre(new Host("retired" + i, "realm"), NUMBER)));
    askToWait(CENTRE);
    phone.register(FIRST);
    assertThat(alerted()).contains(CENTRE.host());
  }

  @Test
  void anAlertIsOwedUntilNoAnswerCanBeBehindIt() {
    askToWait(CENTRE);
    phone.register(FIRST);
    phone.acceptNotices();
    assertThat(alerted()).containsExactly(CENTRE.host());
    settle();
    assertThat(alerted()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCentreIsAlertedWhenItsNumberGoesToAnotherSubscriber(boolean deleted) {
    askToWait(CENTRE);
    if (deleted) {
      phone.delete();
    } else {
      phone.put(Digits.NONE, 0);
    }
    assertThat(phone.call(new Provision.Disown(IMSI, NUMBER))).isEqualTo(Answer.DONE);
    phone.reload();
    assertThat(phone.state().notices.saved.all().toList())
        .map(phone.state().eps.records::notice)
        .containsExactly(new Notice.Alert(NUMBER, CENTRE.address()));
  }

  @Test
  void nobodyIsAlertedWhenAStaticAddressGoesToAnotherSubscriber() {
    askToWait(CENTRE);
    phone.call(new Provision.Disown(IMSI, new StaticAddress("internet", "10.0.0.1").key()));
    assertThat(phone.state().notices.saved.all().toList()).isEmpty();
  }

  @Test
  void aCentreWaitsThroughADeletionOfItsSubscriber() {
    askToWait(CENTRE);
    phone.delete();
    phone.put(NUMBER, 1);
    phone.register(FIRST);
    assertThat(alerted()).containsExactly(CENTRE.host());
  }

  /** A snapshot does not keep the order in which notices entered the table. */
  @Test
  void alertsForALostNumberGetTheirIdsWhateverTheTablesOrder() {
    List<Integer> order = List.of(0, 1, 2);
    assertThat(alertsForTheLostNumber(order))
        .hasSize(3)
        .isEqualTo(alertsForTheLostNumber(order.reversed()));
  }

  private static List<Host> alertsForTheLostNumber(List<Integer> centres) {
    OnePhone replica = new OnePhone();
    for (int i : centres) {
      replica.report(new ServiceCentre(new Host("smsc" + i, "realm"), NUMBER + i), ABSENT);
    }
    replica.register(FIRST);
    replica.delete();
    return replica.state().notices.of(Owed.subjectOf(NUMBER)).stream()
        .sorted(Comparator.comparingLong(Owed::id))
        .map(Owed::target)
        .toList();
  }

  @Test
  void aNewSimHasRoomForTexts() {
    phone.register(FIRST);
    phone.report(CENTRE, MEMORY_FULL);
    phone.put(NUMBER, 1);
    phone.acceptNotices();
    phone.register(FIRST);
    assertThat(alerted()).containsExactly(CENTRE.host());
  }

  @Test
  void aCentreThatIsForgottenWaitsNoLonger() {
    phone.report(CENTRE, ABSENT);
    phone.report(TWIN, ABSENT);
    assertThat(phone.call(new Maintenance.Forget(0, CENTRE.host().key())))
        .isEqualTo(new Answer.Forgotten(1));
    phone.register(FIRST);
    assertThat(alerted()).containsExactly(TWIN.host());
  }

  @Test
  void itsPlaceGoesToAnotherHostOfItsAddress() {
    awaitAnotherPhone();
    leaveThePlaceToTheTwin();
    phone.call(new Maintenance.Forget(0, TWIN.host().key()));
    phone.register(FIRST);
    assertThat(alerted()).contains(CENTRE.host());
  }

  @Test
  void alsoIfThatWaitsForNoOtherPhone() {
    leaveThePlaceToTheTwin();
    phone.call(new Maintenance.Forget(0, TWIN.host().key()));
    phone.register(FIRST);
    assertThat(alerted()).contains(CENTRE.host());
  }

  @Test
  void soDoesAnAlertThatIsAlreadyOwed() {
    awaitAnotherPhone();
    leaveThePlaceToTheTwin();
    phone.register(FIRST);
    phone.call(new Maintenance.Forget(0, TWIN.host().key()));
    assertThat(alerted()).contains(CENTRE.host());
  }

  private void awaitAnotherPhone() {
    long other = Digits.pack("001010000000002");
    var keys = new byte[Subscriber.KEYS_BYTES];
    String profile = Profile.DEFAULT.name();
    phone.call(
        new Provision.Put(
            new Subscriber(other, Digits.NONE, keys, 0, 0, profile, false, List.of()), 0));
    phone.call(new Request.RouteSms(other, Digits.NONE, List.of(CENTRE), false));
  }

  private void leaveThePlaceToTheTwin() {
    askToWait(CENTRE);
    askToWait(TWIN);
    for (int i = 1; i < SubscriberTable.MAX_WAITING; i++) {
      askToWait(new ServiceCentre(new Host("other" + i, "realm"), Digits.pack("99" + i)));
    }
    phone.reload();
  }

  @Test
  void aForgottenCentreWaitsForNoNumberThatNobodyHas() {
    askToWait(CENTRE);
    askToWait(TWIN);
    phone.put(Digits.NONE, 0);
    phone.call(new Maintenance.Forget(0, CENTRE.host().key()));
    phone.call(new Provision.Disown(IMSI, NUMBER));
    assertThat(phone.state().notices.of(Owed.subjectOf(NUMBER)))
        .extracting(Owed::target)
        .containsExactly(TWIN.host());
  }

  @Test
  void oneCentresHostsKeepNoOtherOffTheList() {
    IntStream.range(0, WaitingLists.MAX_HOSTS)
        .forEach(i -> askToWait(new ServiceCentre(new Host("front" + i, "realm"), IMSI)));
    askToWait(CENTRE);
    phone.register(FIRST);
    assertThat(alerted()).contains(CENTRE.host()).hasSize(WaitingLists.MAX_HOSTS);
  }

  @Test
  void aSubscriberWithNoNumberIsStillAwaitedWhenItsOldOneIsTaken() {
    askToWait(CENTRE);
    phone.put(Digits.NONE, 0);
    phone.call(new Provision.Disown(IMSI, NUMBER));
    phone.register(FIRST);
    assertThat(alerted()).containsExactly(CENTRE.host());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAlertThatIsOwedKeepsItsNumber(boolean deleted) {
    askToWait(CENTRE);
    phone.register(FIRST);
    if (deleted) {
      phone.delete();
    } else {
      phone.put(Digits.pack("4488"), 0);
    }
    assertThat(notices()).contains(new Notice.Alert(NUMBER, CENTRE.address()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCentreIsAlertedForItsNumberAfterTheImsiHasAttachedWithAnother(boolean getsItBack) {
    askToWait(CENTRE);
    phone.put(Digits.pack("4488"), 0);
    phone.register(FIRST);
    settle();
    phone.reload();
    if (getsItBack) {
      phone.put(NUMBER, 0);
    } else {
      phone.call(new Provision.Disown(IMSI, NUMBER));
    }
    assertThat(notices()).contains(new Notice.Alert(NUMBER, CENTRE.address()));
  }

  private List<Notice> notices() {
    return LongStream.of(IMSI, Owed.subjectOf(NUMBER))
        .boxed()
        .flatMap(subject -> phone.state().notices.of(subject).stream())
        .map(phone.state().eps.records::notice)
        .toList();
  }

  @Test
  void theLastAlertFollowsTheAnswerToAFurtherReport() {
    phone.register(FIRST);
    phone.register(SECOND);
    phone.report(CENTRE, ABSENT, false, FIRST.key());
    phone.acceptNotices();
    phone.waitLong();
    phone.report(CENTRE, ABSENT, false, FIRST.key());
    phone.acceptNotices();
    assertThat(alerted()).containsExactly(CENTRE.host());

    settle();
    assertThat(alerted()).isEmpty();
  }

  @Test
  void theOldSimsFullMemorySilencesNoAlertOfTheNew() {
    phone.register(FIRST);
    phone.put(NUMBER, 1);
    settle();
    phone.report(CENTRE, MEMORY_FULL, false, FIRST.key());
    phone.register(SECOND);
    assertThat(alerted()).containsExactly(CENTRE.host());
  }

  @Test
  void aLateAbsenceIsDoubtedAfterADeliveryToo() {
    phone.register(FIRST);
    phone.report(CENTRE, ABSENT, false, FIRST.key());
    phone.report(CENTRE, PeerReport.DeliveryCause.DELIVERED);
    phone.report(TWIN, ABSENT);
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class);
  }

  @Test
  void aVeryLateReportThatNamesNoMmeHoldsBackOnlyTextsWithoutPriority() {
    phone.register(FIRST);
    phone.register(SECOND);
    phone.waitLong();
    phone.report(CENTRE, ABSENT);
    assertThat(phone.route()).isInstanceOf(Answer.Absent.class);
    assertThat(phone.call(new Request.RouteSms(IMSI, NUMBER, List.of(), true)))
        .isInstanceOf(Answer.SmsRoute.class);

    phone.report(TWIN, PeerReport.DeliveryCause.DELIVERED);
    assertThat(alerted()).contains(CENTRE.host());
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class);
  }

  private void settle() {
    phone.waitLong();
    phone.acceptNotices();
  }

  private void askToWait(ServiceCentre centre) {
    assertThat(phone.call(new Request.RouteSms(IMSI, NUMBER, List.of(centre), false)))
        .isInstanceOfSatisfying(
            Answer.Absent.class, absent -> assertThat(absent.centreStored()).isTrue());
  }

  private void notifyReady(boolean memoryAvailable) {
    phone.call(new PeerReport.Notify(IMSI, FIRST.key(), true, memoryAvailable, false, "", 0));
  }

  private List<Host> alerted() {
    return phone.owed().stream()
        .filter(owed -> owed.kind() == Owed.Kind.ALERT)
        .map(Owed::target)
        .toList();
  }

  @Test
  void aReportOfAbsenceHoldsTextsBackOnceAndForAWhile() {
    phone.register(FIRST);
    phone.waitLong();
    phone.report(CENTRE, ABSENT);
    assertThat(phone.call(new Request.RouteSms(IMSI, Digits.NONE, List.of(TWIN), false)))
        .isInstanceOf(Answer.Absent.class);
    phone.reload();
    phone.acceptNotices();
    assertThat(phone.route()).isInstanceOf(Answer.Absent.class);
    assertThat(alerted()).isEmpty();

    phone.waitLong();
    phone.acceptNotices();
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class);
    assertThat(((Answer.SmsRoute) phone.route()).mwdStatus() & MwdStatus.MNRF).isNotZero();
    assertThat(alerted()).containsExactlyInAnyOrder(CENTRE.host(), TWIN.host());

    phone.owed().forEach(owed -> phone.state().notices.remove(IMSI, owed.id()));
    phone.report(CENTRE, ABSENT);
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class);
    phone.waitLong();
    phone.acceptNotices();
    assertThat(alerted()).isEmpty();
    notifyReady(false);
    assertThat(alerted()).containsExactlyInAnyOrder(CENTRE.host(), TWIN.host());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterReportIsAlertedTooUnlessItMayBeOfTheTryThatWeAskedFor(boolean ofNewCentre) {
    phone.register(FIRST);
    phone.waitLong();
    phone.report(CENTRE, ABSENT);
    passAHold();
    phone.owed().forEach(owed -> phone.state().notices.remove(IMSI, owed.id()));
    if (!ofNewCentre) {
      passAHold();
    }
    phone.reload();

    ServiceCentre centre = ofNewCentre ? TWIN : CENTRE;
    phone.report(centre, ABSENT);
    passAHold();
    assertThat(alerted()).contains(centre.host());
    assertThat(phone.route()).isInstanceOf(Answer.SmsRoute.class);
  }

  @Test
  void aCentreThatWaitedBeforeTheUpgradeIsAlerted() {
    phone = new OnePhone(Level.V8);
    phone.register(FIRST);
    phone.waitLong();
    phone.report(CENTRE, ABSENT);
    passAHold();
    assertThat(alerted()).isEmpty();

    phone.level = Level.V9;
    phone.acceptNotices();
    passAHold();
    assertThat(alerted()).containsExactly(CENTRE.host());
  }

  private void passAHold() {
    phone.waitLong();
    phone.acceptNotices();
  }

  @Test
  void theEndOfAHoldAlertsNobodyForAPurgedPhone() {
    phone.register(FIRST);
    phone.waitLong();
    phone.report(CENTRE, ABSENT);
    phone.call(new PeerReport.Purge(IMSI, FIRST.key()));
    phone.waitLong();
    phone.acceptNotices();
    assertThat(phone.route()).isInstanceOf(Answer.Absent.class);
    assertThat(alerted()).isEmpty();
  }

  @Test
  void anSrrLearnsOfThePriorityService() {
    var priority = Attributes.NONE.with(Attribute.MPS_PRIORITY, "eps,messaging");
    phone.call(new Provision.PutProfile(0, Profile.DEFAULT.with(Profile.DEFAULT.apns(), priority)));
    assertThat(((Answer.Absent) phone.route()).mpsPriority()).isEqualTo(6);
    phone.register(FIRST);
    assertThat(((Answer.SmsRoute) phone.route()).mpsPriority()).isEqualTo(6);
  }
}
