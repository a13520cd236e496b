package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.SECOND;
import static io.kestrel.state.eps.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.notice.Carrier;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A phone that we have lost track of is cut off at every MME that may have it. */
class UnlocatedTest {
  private static final ServiceCentre CENTRE =
      new ServiceCentre(new Host("smsc", "realm"), Digits.pack("4477"));

  /** It has the phones 10 to 19. */
  private static final List<ImsiRange> RANGE =
      List.of(ImsiRange.of("00101000000001", "00101000000001"));

  private final Phones phones = new Phones();

  @Test
  void onlyAUlrLocatesAPhone() {
    phones.add(1);
    phones.add(2);
    phones.delete(2);
    phones.add(4);
    suspect(List.of(), FIRST, SECOND);
    report(1, PeerReport.DeliveryCause.DELIVERED);
    phones.add(2);
    phones.add(3);
    phones.register(4, FIRST, 0);
    phones.reload();
    for (int phone = 1; phone <= 3; phone++) {
      phones.bar(phone);
      assertThat(phones.targets(phone)).containsExactlyInAnyOrder(FIRST, SECOND);
    }
    phones.delete(4);
    assertThat(phones.targets(4)).containsExactly(FIRST);
  }

  @Test
  void aRestoredRegistrationRoutesTextsButCutOffsStillReachEveryMme() {
    List.of(1, 2, 3, 4, 5).forEach(phones::add);
    suspect(List.of(), FIRST, SECOND);
    phones.register(4, SECOND, 0);
    phones.call(new Maintenance.Cancel(imsi(5), List.of(SECOND)));
    var locate =
        new Maintenance.Locate(
            0,
            new ServingNode(FIRST, Digits.pack("4477")),
            IntStream.rangeClosed(1, 6).mapToObj(Phones::imsi).toList());
    phones.call(locate);
    phones.reload();
    assertThat(phones.route(1)).asString().contains(FIRST.name());
    assertThat(phones.route(4)).asString().contains(SECOND.name());
    assertThat(phones.route(5)).isInstanceOf(Answer.Absent.class);

    phones.register(1, SECOND, 0);
    assertThat(phones.targets(1)).containsExactly(FIRST);
    phones.bar(2);
    phones.delete(3);
    assertThat(phones.targets(2)).containsExactlyInAnyOrder(FIRST, SECOND);
    assertThat(phones.targets(3)).containsExactlyInAnyOrder(FIRST, SECOND);

    phones.answer(2, CopyOutcome.ACCEPTED);
    phones.call(locate);
    assertThat(phones.state().eps.registrations.hasMme(imsi(2))).isFalse();
  }

  @Test
  void anMmeThatIsNamedLaterHearsOfThoseWhoWereCutOffMeanwhile() {
    List.of(1, 2, 3, 4).forEach(phones::add);
    suspect(List.of());
    phones.bar(1);
    phones.delete(2);
    phones.bar(3);
    phones.register(3, SECOND, 0);
    phones.reload();
    suspect(List.of(), FIRST);
    assertThat(phones.targets(1)).containsExactly(FIRST);
    assertThat(phones.targets(2)).containsExactly(FIRST);
    assertThat(phones.targets(3)).isEmpty();
    assertThat(phones.targets(4)).isEmpty();

    phones.answer(1, CopyOutcome.ACCEPTED);
    suspect(List.of(), FIRST, SECOND);
    assertThat(phones.targets(1)).containsExactly(SECOND);
  }

  @Test
  void theResetOfARangeLeavesOtherSimsAlone() {
    List.of(9, 10, 19, 20).forEach(phones::add);
    suspect(RANGE, FIRST);
    phones.reload();
    List.of(9, 10, 19, 20).forEach(phones::delete);
    assertThat(List.of(9, 10, 19, 20))
        .filteredOn(phone -> !phones.owed(phone).isEmpty())
        .containsExactly(10, 19);
  }

  @Test
  void theResetOfARangeCancelsThoseWhoWereBarredOrDeletedBeforeIt() {
    List.of(9, 10, 11, 12, 13, 14).forEach(phones::add);
    List.of(9, 10, 12, 13).forEach(phones::bar);
    phones.delete(11);
    phones.add(12);
    phones.register(13, SECOND, 0);
    phones.reload();
    suspect(RANGE, FIRST);
    suspect(RANGE, FIRST, SECOND);
    assertThat(phones.targets(10)).containsExactlyInAnyOrder(FIRST, SECOND);
    assertThat(phones.targets(11)).containsExactlyInAnyOrder(FIRST, SECOND);
    assertThat(List.of(9, 12, 13, 14)).allMatch(phone -> phones.owed(phone).isEmpty());

    phones.answer(10, CopyOutcome.ACCEPTED);
    suspect(RANGE, FIRST, SECOND);
    assertThat(phones.owed(10)).isEmpty();
  }

  @Test
  void theResetOfARangeCancelsThoseWhoGotNewKeysBeforeIt() {
    List.of(10, 11, 12).forEach(phones::add);
    writeKeys(10, 1, false);
    phones.call(new Maintenance.Cancel(imsi(11)));
    phones.delete(12);
    writeKeys(12, 1, false);
    deleteAbsent(13);
    phones.reload();
    suspect(RANGE, FIRST);
    assertThat(List.of(10, 11, 12, 13))
        .allSatisfy(phone -> assertThat(phones.targets(phone)).containsExactly(FIRST));
  }

  @Test
  void butNotThoseWhoseKeysAnImportCorrectedOrThatNoOtherHssHasHad() {
    List.of(10, 11, 12).forEach(phones::add);
    writeKeys(10, 1, true);
    phones.delete(11);
    writeKeys(11, 1, true);
    writeKeys(12, 1, false);
    phones.register(12, FIRST, 0);
    deleteAbsent(13);
    phones.add(13);
    suspect(RANGE, FIRST, SECOND);
    assertThat(List.of(10, 11, 12, 13)).allMatch(phone -> phones.owed(phone).isEmpty());
  }

  @Test
  void anImportUndoesNeitherACancelNorASwap() {
    List.of(10, 11).forEach(phone -> writeKeys(phone, 0, true));
    phones.call(new Maintenance.Cancel(imsi(10)));
    writeKeys(11, 1, false);
    writeKeys(10, 0, true);
    writeKeys(11, 1, true);
    suspect(RANGE, FIRST);
    assertThat(List.of(10, 11))
        .allSatisfy(phone -> assertThat(phones.targets(phone)).containsExactly(FIRST));
  }

  @Test
  void aUlrBeforeTheResetOfItsRangeDoesNotHideAReplacedSim() {
    phones.level = Level.V8; // From level 9 on, that ULR waits for the Reset.
    writeKeys(10, 0, true);
    writeKeys(10, 1, false);
    assertHeldBack(10, SECOND);
    phones.answer(10, CopyOutcome.ACCEPTED);
    phones.register(10, SECOND, 0);
    phones.reload();
    suspect(RANGE, FIRST, SECOND);
    assertThat(phones.targets(10)).containsExactly(FIRST);
    assertThat(phones.route(10)).isInstanceOf(Answer.SmsRoute.class);
  }

  @Test
  void aUlrAtTheOtherHssEndsTheRegistrationAndCancelsTheMmeThatWasLeft() {
    phones.level = Level.V6;
    phones.add(10);
    phones.register(10, FIRST, 0);
    phones.call(new Request.RegisteredElsewhere(imsi(10), SECOND.key()));
    assertThat(phones.route(10)).isInstanceOf(Answer.Absent.class);
    assertThat(phones.notices(10)).containsExactly(new Notice.Cancel(false));
    assertThat(phones.targets(10)).containsExactly(FIRST);

    phones.call(new Request.RegisteredElsewhere(imsi(10), FIRST.key()));
    assertThat(phones.owed(10)).isEmpty();
    suspect(RANGE, FIRST, SECOND);
    phones.delete(10);
    assertThat(phones.targets(10)).containsExactlyInAnyOrder(FIRST, SECOND);
  }

  @Test
  void lateWordOfSuchAUlrOnlySparesItsMme() {
    phones.level = Level.V6;
    phones.add(10);
    phones.register(10, FIRST, 0);
    phones.register(10, SECOND, 0);
    phones.call(new Request.RegisteredElsewhere(imsi(10), FIRST.key(), true));
    assertThat(phones.owed(10)).isEmpty();
    assertThat(phones.route(10)).isInstanceOf(Answer.SmsRoute.class);
  }

  @Test
  void nothingIsOwedForARoutedRangeUntilItsOwnReset() {
    phones.add(11);
    suspect(List.of(), FIRST);
    var barred =
        new Subscriber(imsi(10), Digits.NONE, new byte[32], 0, 0, "default", true, List.of());
    phones.call(new Provision.Put(barred, 0, true));
    int version = phones.state().eps.records.version(imsi(11));
    phones.call(new Provision.Delete(imsi(11), version, Provision.Delete.NO_SEQ, true));
    phones.call(new Maintenance.Suspect(0, List.of(FIRST), RANGE, RANGE));
    assertThat(phones.state().notices.size()).isZero();

    suspect(RANGE, FIRST);
    assertThat(List.of(10, 11))
        .allSatisfy(phone -> assertThat(phones.targets(phone)).containsExactly(FIRST));
  }

  @Test
  void aRangeThatGoesBackKeepsNoRegistrationAndNoWaitingCentre() {
    for (int phone : List.of(10, 11, 20)) {
      phones.add(phone);
      phones.register(phone, FIRST, 0);
    }
    report(11, PeerReport.DeliveryCause.MEMORY_FULL);
    suspect(RANGE, FIRST);
    phones.call(new Maintenance.Release(0, List.of(ImsiRange.of("00101", "00101")), RANGE));
    assertThat(phones.route(10)).isInstanceOf(Answer.Absent.class);
    assertThat(phones.targets(11)).containsExactly(CENTRE.host());
    assertThat(phones.route(20)).isInstanceOf(Answer.SmsRoute.class);
    phones.delete(10);
    assertThat(phones.owed(10)).isEmpty();
  }

  @Test
  void aWithdrawalThatWasHeldBackEndsOnceTheOtherHssHasThePhone() {
    for (int phone : List.of(10, 11, 20)) {
      phones.add(phone);
      phones.register(phone, FIRST, 0);
      phones.delete(phone);
      phones.answer(phone, CopyOutcome.UNWRITTEN);
    }
    phones.call(new Request.RegisteredElsewhere(imsi(10), SECOND.key()));
    assertThat(phones.owed(10)).isEmpty();
    assertThat(phones.targets(11)).containsExactly(FIRST);
    phones.call(new Maintenance.Release(0, RANGE, RANGE));
    assertThat(phones.owed(11)).isEmpty();
    assertThat(phones.targets(20)).containsExactly(FIRST);
  }

  @Test
  void aSubscriberThatIsAddedAsBarredIsCancelled() {
    suspect(RANGE, FIRST);
    phones.bar(10);
    phones.add(11);
    phones.bar(20);
    phones.reload();
    suspect(RANGE, FIRST, SECOND);
    assertThat(phones.targets(10)).containsExactlyInAnyOrder(FIRST, SECOND);
    assertThat(List.of(11, 20)).allMatch(phone -> phones.owed(phone).isEmpty());
  }

  @Test
  void deletingASubscriberThatTheBackupLacksCancelsIt() {
    suspect(List.of(), FIRST);
    deleteAbsent(1);
    assertThat(phones.targets(1)).containsExactly(FIRST);
  }

  @Test
  @ExpectedToFail(
      value = "it looks like a new SIM: journal/bugs/added-as-barred-keeps-service.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the cancels owed].*actual:\\s+\\[]")
  void addingSuchASubscriberWithOtherKeysThanItsSimHasCancelsIt() {
    suspect(List.of(), FIRST);
    writeKeys(1, 1, false);
    assertThat(phones.targets(1)).as("the cancels owed").containsExactly(FIRST);
  }

  @Test
  void addingOneWithoutRoamingCancelsItOnlyAbroad() {
    var abroad = new Host("mme3", "epc.mnc001.mcc208.3gppnetwork.org");
    phones.putProfile("home", 1, false, true);
    suspect(List.of(), FIRST, abroad);
    phones.put(1, "home", false);
    assertThat(phones.owed(1)).as("while no subscriber has been lost").isEmpty();

    phones.call(new Maintenance.RaiseSurcharge(0, new Surcharge(1 << 25, 1 << 25), true));
    phones.put(2, "home", false);
    phones.add(3);
    assertThat(phones.targets(2)).containsExactly(abroad);
    assertThat(phones.owed(3)).isEmpty();
  }

  @Test
  void newSubscribersAreAddedWhileEveryMmeIsAway() {
    suspect(
        List.of(),
        IntStream.range(0, 200).mapToObj(i -> new Host("mme" + i, "realm")).toArray(Host[]::new));
    for (int phone = 0; phone < 1000; phone++) {
      writeKeys(phone, 1, false);
    }
  }

  @Test
  void aCancelForNewKeysOutlastsAUlrOfTheOldSim() {
    endACancelThatAUlrAwaited(CopyOutcome.ACCEPTED);
    phones.register(1, FIRST, 0);
    assertThat(phones.owed(1)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"UNANSWERED", "REFUSED"})
  void suchACancelThatWasLostOrRefusedStaysOwed(CopyOutcome end) {
    endACancelThatAUlrAwaited(end);
    assertHeldBack(1, FIRST);
    phones.answer(1, CopyOutcome.ACCEPTED);
    phones.register(1, FIRST, 0);
  }

  @Test
  void theOperatorCanLetTheNewSimInAtAnMmeThatTakesNoCancel() {
    endACancelThatAUlrAwaited(CopyOutcome.REFUSED);
    phones.call(new Maintenance.EndSuspicion(0));
    phones.call(new Maintenance.Forget(0, FIRST.key()));
    phones.register(1, FIRST, 0);
  }

  private void endACancelThatAUlrAwaited(CopyOutcome end) {
    phones.add(1);
    suspect(List.of(), FIRST);
    phones.bar(1);
    writeKeys(1, 1, false);
    phones.answer(1, CopyOutcome.UNWRITTEN);
    phones.reload();
    assertHeldBack(1, FIRST);
    assertThat(phones.state().notices.hasCopyUpTo(Long.MAX_VALUE)).as("sent at once").isTrue();
    assertHeldBack(1, FIRST);
    phones.answer(1, end);
  }

  @Test
  void theNewSimStaysAtAnMmeThatHasTakenTheCancel() {
    phones.add(1);
    suspect(List.of(), FIRST);
    writeKeys(1, 1, false);
    phones.answer(1, CopyOutcome.ACCEPTED);
    phones.register(1, FIRST, 0);
    suspect(List.of(), FIRST);
    assertThat(phones.owed(1)).isEmpty();

    suspect(List.of(), FIRST, SECOND);
    assertThat(phones.owed(1))
        .singleElement()
        .satisfies(owed -> {
          assertThat(owed.target()).isEqualTo(SECOND);
          assertThat(Carrier.route(owed.carrier())).isEqualTo(Carrier.NO_ULR);
        });
    assertThat(phones.route(1)).isInstanceOf(Answer.SmsRoute.class);
  }

  @Test
  void anMmeThatNoResetHasFoundGetsTheCancelBeforeItsUlrCounts() {
    phones.add(1);
    suspect(List.of());
    writeKeys(1, 1, false);
    assertHeldBack(1, FIRST);
    phones.answer(1, CopyOutcome.ACCEPTED);
    phones.register(1, FIRST, 0);
    suspect(List.of(), FIRST);
    assertThat(phones.owed(1)).isEmpty();
  }

  @Test
  void theNamesOfTheOldHssAreKeptForEveryAgent() {
    phones.call(new Maintenance.ShareHsses(List.of(FIRST)));
    phones.reload();
    assertThat(phones.call(new Maintenance.ShareHsses(List.of(SECOND))))
        .isEqualTo(new Answer.Mmes(List.of(FIRST, SECOND)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResetCancelsASimThatHasLostItsApnsOrItsRoaming(boolean keepsApns) {
    phones.call(
        new Provision.PutProfile(
            0,
            new Profile(
                "less",
                1,
                1,
                0,
                !keepsApns,
                true,
                0,
                keepsApns ? Profile.DEFAULT.apns() : List.of())));
    for (int phone : List.of(10, 11)) {
      phones.add(phone);
      phones.put(phone, "less", false);
    }
    phones.add(11);
    suspect(RANGE, FIRST);

    assertThat(phones.targets(10)).containsExactly(FIRST);
    assertThat(phones.targets(11)).as("one that has it back").isEmpty();

    phones.call(new Maintenance.Release(0, RANGE, RANGE));
    suspect(RANGE, FIRST);
    assertThat(phones.targets(10))
        .as("after a rollback has dropped that cancel")
        .containsExactly(FIRST);
  }

  @Test
  void aResetForEveryoneCancelsThoseWhoWereCutOffSinceAWaiver() {
    List.of(1, 2).forEach(phones::add);
    writeKeys(2, 1, false);
    phones.coverWaiver();
    writeKeys(1, 1, false);
    suspect(List.of(), FIRST);
    assertHeldBack(1, FIRST);
    assertThat(phones.owed(2)).isEmpty();
  }

  @Test
  void alsoThoseWhoseMoveTheWaiverMayHaveLost() {
    for (int phone = 1; phone <= 3; phone++) {
      phones.add(phone);
      phones.register(phone, FIRST, 0);
    }
    phones.coverWaiver();
    phones.register(3, FIRST, 0);
    phones.reload();
    phones.bar(1);
    suspect(List.of(), FIRST, SECOND);
    writeKeys(2, 1, false);
    phones.delete(3);
    assertThat(phones.targets(1)).containsExactlyInAnyOrder(FIRST, SECOND);
    assertThat(phones.targets(2)).containsExactlyInAnyOrder(FIRST, SECOND);
    assertThat(phones.targets(3)).containsExactly(FIRST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterAWaiverANewSimWaitsForItsFormerMmeButForNoMereSuspect(boolean finished) {
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.coverWaiver();
    suspect(List.of(), FIRST, SECOND);
    writeKeys(1, 1, false);
    if (finished) {
      phones.call(new Maintenance.EndSuspicion(0));
    }
    phones.reload();
    assertThat(List.of(FIRST, SECOND))
        .as("the MMEs whose ULR waits for the other one")
        .filteredOn(host -> {
          var mme = new ServingNode(host, Digits.NONE);
          var ulr = new Request.UpdateLocation(imsi(1), mme, 1, 2, false, 0, 0);
          return phones.state().eps.ulrs.mayBringOldSim(UlrEntry.of(0, ulr));
        })
        .containsExactly(SECOND);
  }

  @Test
  void aPrefixOverlapsARouteAroundItThatHasMoreDigits() {
    ImsiRange route = ImsiRange.of("001015000000000", "001019999999999");
    assertThat(route.overlaps(ImsiRange.of("001017", "001017"))).isTrue();
    assertThat(route.overlaps(ImsiRange.of("001014", "001014"))).isFalse();
    assertThat(route.overlaps(ImsiRange.of("00102", "00102"))).isFalse();
  }

  @Test
  void aRollbackListsTheCancelsThatAwaitAReset() {
    phones.add(11); // No other HSS has had it, so it is attached nowhere.
    phones.delete(11);
    writeKeys(10, 0, true);
    writeKeys(10, 1, false);
    Answer.Cancels listed = phones.state().eps.rollbacks.cancels(RANGE);
    assertThat(listed.owed())
        .containsExactly(new Uncancelled(Uncancelled.AT_RESET, List.of(imsi(10))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationThatARollbackDropsIsSentWhenTheRangeReturns(boolean registered) {
    writeKeys(10, 0, true);
    if (registered) {
      phones.register(10, SECOND, 0);
    }
    writeKeys(10, 1, false);
    phones.call(new Maintenance.Release(0, RANGE, RANGE));
    suspect(RANGE, FIRST);
    assertHeldBack(10, FIRST);
  }

  @Test
  void theMmeThatTheOtherHssHadRegisteredIsCancelled() {
    phones.call(new Request.RoutedUlr(imsi(10), FIRST));
    writeKeys(10, 1, true);
    phones.reload();
    suspect(RANGE, FIRST, SECOND);
    phones.register(10, SECOND, 0);
    assertThat(phones.targets(10)).containsExactly(FIRST);
  }

  private void assertHeldBack(int phone, Host host) {
    var mme = new ServingNode(host, Digits.NONE);
    assertThat(phones.call(new Request.UpdateLocation(imsi(phone), mme, -1, 2, false, 0, 0)))
        .isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
    assertThat(phones.notices(phone)).containsExactly(new Notice.Cancel(true, true));
    assertThat(phones.route(phone)).isInstanceOf(Answer.Absent.class);
  }

  private void writeKeys(int phone, int firstByte, boolean routedAway) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    keys[0] = (byte) firstByte;
    var wanted = new Subscriber(imsi(phone), Digits.NONE, keys, 0, 0, "default", false, List.of());
    int version = phones.state().eps.records.version(imsi(phone));
    assertThat(phones.call(new Provision.Put(wanted, version, routedAway)))
        .isInstanceOf(Answer.Stored.class);
  }

  private void deleteAbsent(int phone) {
    assertThat(phones.call(new Provision.Delete(imsi(phone), 0)))
        .isEqualTo(Refusal.USER_UNKNOWN.answer());
  }

  private void suspect(List<ImsiRange> ranges, Host... mmes) {
    assertThat(phones.call(new Maintenance.Suspect(0, List.of(mmes), ranges)))
        .isEqualTo(Answer.DONE);
  }

  private void report(int phone, PeerReport.DeliveryCause cause) {
    phones.call(
        new PeerReport.ReportDelivery(
            imsi(phone), Digits.NONE, CENTRE, cause, false, Absence.UNEXPLAINED));
  }
}
