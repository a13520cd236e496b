package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.SECOND;
import static io.kestrel.state.eps.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Request.RoutedUlr.Timing;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A phone goes back to the other HSS, by a Reset of its range or by its own ULR there. */
class RollbacksTest {
  private static final int PHONE = 10;
  private static final int ROSTER = -7;
  private static final List<ImsiRange> RANGE = List.of(ImsiRange.of("00101", "00101"));
  private static final ServiceCentre CENTRE =
      new ServiceCentre(new Host("smsc", "realm"), Digits.pack("4477"));

  private final Phones phones = new Phones();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRegistrationThatARestoreGaveBackIsDroppedToo(boolean byReset) {
    phones.add(PHONE);
    phones.call(new Maintenance.Suspect(0, List.of(FIRST)));
    phones.call(
        new Maintenance.Locate(
            0, new ServingNode(FIRST, Digits.pack("4477")), List.of(imsi(PHONE))));
    assertThat(phones.state().eps.rollbacks.concerns(imsi(PHONE))).isTrue();

    goBack(byReset);

    assertThat(phones.route(PHONE)).isInstanceOf(Answer.Absent.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCentreIsAlertedThoughThePhoneNeverRegisteredHere(boolean byReset) {
    phones.add(PHONE);
    leaveACentreWaiting();
    assertThat(phones.state().eps.rollbacks.concerns(imsi(PHONE))).isTrue();
    goBack(byReset);
    assertThat(phones.notices(PHONE))
        .containsExactly(new Notice.Alert(Digits.NONE, CENTRE.address()));
    phones.answer(PHONE, CopyOutcome.UNANSWERED);
    phones.answer(PHONE, CopyOutcome.ACCEPTED);
    phones.answer(PHONE, CopyOutcome.ACCEPTED);
    assertThat(phones.state().eps.rollbacks.concerns(imsi(PHONE))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theCentreOfADeletedSubscriberWaitsForTheNextOne(boolean byReset) {
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    phones.call(new PeerReport.Purge(imsi(PHONE), FIRST.key()));
    leaveACentreWaiting();
    phones.delete(PHONE);
    goBack(byReset);
    assertThat(phones.targets(PHONE)).doesNotContain(CENTRE.host());
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    assertThat(phones.targets(PHONE)).contains(CENTRE.host());
  }

  @Test
  void theMmesOfARangeThatWentBackAreKnownUntilTheOperatorIsDone() {
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    phones.call(new Maintenance.Suspect(0, List.of(FIRST), RANGE));
    goBack(true);
    assertThat(phones.state().eps.records.mmes().hosts()).containsExactly(FIRST);
    phones.call(new Maintenance.EndSuspicion(0));
    assertThat(phones.state().eps.records.mmes().hosts()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBarFromBeforeItWentBackCancelsThePhoneWhenItsRangeReturns(boolean byReset) {
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    phones.bar(PHONE);
    goBack(byReset);
    phones.call(new Maintenance.Suspect(0, List.of(SECOND), RANGE));
    assertThat(phones.targets(PHONE)).contains(SECOND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWaitingCentreDoesNotEndACancelThatAwaitsTheReset(boolean waits) {
    phones.add(PHONE);
    phones.call(new Maintenance.Cancel(imsi(PHONE)));
    if (waits) {
      leaveACentreWaiting();
    }
    // The second finds the alert still owed.
    for (int ulr = 0; ulr < 2 && phones.state().eps.rollbacks.concerns(imsi(PHONE)); ulr++) {
      goBack(false);
    }
    phones.call(new Maintenance.Suspect(0, List.of(SECOND), RANGE));
    assertThat(phones.targets(PHONE)).contains(SECOND);
  }

  @Test
  void aPhoneThatLeavesAndReturnsInAStallIsNotCancelled() {
    phones.level = Level.V6;
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    phones.stall();
    phones.call(new Request.RegisteredElsewhere(imsi(PHONE), SECOND.key()));
    assertThat(phones.targets(PHONE)).containsExactly(FIRST);
    phones.call(new Request.RegisteredElsewhere(imsi(PHONE), FIRST.key()));
    assertThat(phones.owed(PHONE)).isEmpty();
  }

  @Test
  void theCancelHasNoCopyYetWhenWordOfAQuickReturnComes() {
    phones.level = Level.V6;
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    phones.call(new Request.RegisteredElsewhere(imsi(PHONE), SECOND.key()));
    assertThat(phones.targets(PHONE)).containsExactly(FIRST);
    assertThat(phones.state().notices.saved.copies()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void wordThatIsOvertakenEndsNoLaterRegistrationHere(boolean stale) {
    phones.add(PHONE);
    if (stale) {
      phones.stall();
    } else {
      phones.arriveNow();
    }
    phones.register(PHONE, FIRST, 0);
    phones.call(new Request.RegisteredElsewhere(imsi(PHONE), SECOND.key()));
    assertThat(phones.owed(PHONE)).isEmpty();
    assertThat(phones.state().eps.registrations.hasRegistered(0)).isTrue();
  }

  @Test
  void fromLevel7AUlrAtTheOtherHssOwesNobodyACancel() {
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    goBack(false);
    assertThat(phones.owed(PHONE)).isEmpty();
    assertThat(phones.route(PHONE)).isInstanceOf(Answer.Absent.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void andEndsTheCancelOfItsOwnMmeUnlessARegistrationHereHasOvertakenIt(boolean overtaken) {
    phones.add(PHONE);
    phones.register(PHONE, SECOND, 0);
    if (overtaken) {
      phones.arriveNow();
    }
    phones.register(PHONE, FIRST, 0);
    goBack(false);
    assertThat(phones.targets(PHONE)).isEqualTo(overtaken ? List.of(SECOND) : List.of());
    assertThat(phones.state().eps.registrations.hasRegistered(0)).isEqualTo(overtaken);
  }

  @ParameterizedTest
  @EnumSource(names = {"V6", "V7"})
  void aReleaseDropsTheCancelsThatWereListedAndNoOthers(Level level) {
    phones.level = level;
    for (int phone : List.of(10, 11, 12, 13, 20)) {
      phones.add(phone);
      phones.register(phone, FIRST, 0);
    }
    phones.register(10, SECOND, 0);
    phones.delete(11);
    phones.bar(12);
    phones.register(20, SECOND, 0);
    var range = List.of(ImsiRange.of("00101000000001", "00101000000001"));
    Answer.Cancels listed = phones.state().eps.rollbacks.cancels(range);
    assertThat(listed.owed()).extracting(Uncancelled::mme).containsExactly(FIRST);
    assertThat(listed.owed().getFirst().imsis())
        .containsExactlyInAnyOrder(imsi(10), imsi(11), imsi(12));

    phones.call(new Maintenance.Release(0, range, range));
    assertThat(phones.state().eps.rollbacks.cancels(range).owed())
        .flatExtracting(Uncancelled::imsis)
        .as("0.7.0 kept the cancel of a move")
        .isEqualTo(level == Level.V6 ? List.of(imsi(10)) : List.of());
    assertThat(phones.targets(20)).containsExactly(FIRST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheReportOf081OwesACancelWhichIsMarkedAsParting(boolean afterTheReset) {
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    if (afterTheReset) {
      goBack(true);
    }
    phones.call(new Request.RoutedUlr(imsi(PHONE), SECOND));
    assertThat(phones.owed(PHONE)).as("with no roster").isEmpty();
    report(SECOND, 0, Timing.PROMPT);
    goBack(true);
    phones.reload();
    assertThat(phones.targets(PHONE)).containsExactly(FIRST);
    assertThat(phones.state().eps.rollbacks.leftMmes.isParting(1)).isTrue();
    assertThat(phones.state().eps.rollbacks.cancels(RANGE).owed()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "PROMPT, false",
    "PROMPT, true",
    "REPEATED, false",
    "UNDATED, false",
    "UNDATED, true"
  })
  void wordOfAReturnEndsThePartingInEitherOrder(Timing timing, boolean overtakes) {
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    for (Host mme : overtakes ? List.of(FIRST, SECOND) : List.of(SECOND, FIRST)) {
      report(mme, 0, mme.equals(FIRST) ? timing : Timing.PROMPT);
    }
    assertThat(phones.owed(PHONE)).isEmpty();
  }

  @Test
  void anUndatedReportEndsNeitherARegistrationNorACancelOfOurs() {
    phones.add(PHONE);
    phones.register(PHONE, SECOND, 0);
    phones.register(PHONE, FIRST, 0);
    report(SECOND, 0, Timing.UNDATED);
    assertThat(phones.state().eps.registrations.hasRegistered(0)).isTrue();
    assertThat(phones.targets(PHONE)).containsExactly(SECOND);
  }

  @ParameterizedTest
  @CsvSource({"1000, UNDATED", "3000, UNDATED", "1990, PROMPT", "2010, PROMPT"})
  void theLaterOfTwoRoutedUlrsNamesTheMmeToCancel(long millis, Timing timing) {
    phones.add(PHONE);
    phones.arriveNow();
    report(FIRST, 2000, Timing.PROMPT);
    report(SECOND, millis, timing);
    assertThat(cancelledByAUlrHere()).containsExactly(millis < 2000 ? FIRST : SECOND);
  }

  @ParameterizedTest
  @CsvSource({
    "V10, PROMPT, true",
    "V10, REPEATED, false",
    "V10, UNDATED, false",
    "V9, PROMPT, false"
  })
  void aUlrThatCameAfterTheLastWasStoredIsLaterWhateverItsClockSays(
      Level level, Timing timing, boolean wins) {
    phones.level = level;
    phones.add(PHONE);
    report(FIRST, 9000, Timing.PROMPT);
    report(SECOND, 1000, timing);
    assertThat(cancelledByAUlrHere()).containsExactly(wins ? SECOND : FIRST);
  }

  @Test
  @ExpectedToFail(
      value = "journal/cancels-across-two-hsses.md",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the former MME]")
  void aRepeatedReportFromAFastClockDoesNotPassForTheLater() {
    phones.add(PHONE);
    report(SECOND, 1000, Timing.PROMPT);
    report(FIRST, 9000, Timing.REPEATED);
    assertThat(cancelledByAUlrHere()).as("the former MME").contains(SECOND);
  }

  @Test
  void anMmeThatKeptThePhoneWhileItsRangeWasAwayIsCancelledByTheNextUlrHere() {
    phones.add(PHONE);
    phones.register(PHONE, FIRST, 0);
    goBack(true);
    phones.register(PHONE, SECOND, 0);
    assertThat(phones.targets(PHONE)).containsExactly(FIRST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anMmeWhoseRoutedUlrRacesWithOneHereIsNotCancelled(boolean hadThePhoneBefore) {
    phones.add(PHONE);
    if (hadThePhoneBefore) {
      phones.call(new Request.RoutedUlr(imsi(PHONE), SECOND));
    }
    phones.arriveNow();
    phones.register(PHONE, FIRST, 0);
    phones.call(new Request.RoutedUlr(imsi(PHONE), SECOND));
    assertThat(phones.owed(PHONE)).isEmpty();
  }

  private List<Host> cancelledByAUlrHere() {
    phones.register(PHONE, new Host("third", "realm"), 0);
    return phones.targets(PHONE);
  }

  private void report(Host mme, long wallMillis, Timing timing) {
    phones.call(new Request.RoutedUlr(imsi(PHONE), mme, ROSTER, wallMillis, timing));
  }

  private void leaveACentreWaiting() {
    phones.call(new Request.RouteSms(imsi(PHONE), Digits.NONE, List.of(CENTRE), false).storing());
  }

  private void goBack(boolean byReset) {
    phones.call(
        byReset
            ? new Maintenance.Release(0, RANGE, RANGE)
            : new Request.RegisteredElsewhere(imsi(PHONE), SECOND.key()));
  }
}
