package io.kestrel.state.eps;

import static io.kestrel.protocol.Request.UpdateLocation.NO_ATTACH;
import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.SECOND;
import static io.kestrel.state.eps.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.entry.UlrEntry;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.testing.FailsOnlyWith;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A revoked SIM's ULR is held back until its MME has accepted the cancel. */
class InsistentCancelTest {
  private static final List<ImsiRange> RANGE = List.of(ImsiRange.of("00101", "00101"));

  private Phones phones = new Phones();

  @Test
  void whenARestoreHasRenewedThatCancel() {
    phones.add(1);
    phones.call(new Maintenance.Suspect(0, List.of(FIRST, SECOND), List.of()));
    phones.call(new Maintenance.Cancel(imsi(1), List.of(FIRST)));
    phones.answer(1, CopyOutcome.UNWRITTEN);
    assertHeldBackUntilAnswered();
  }

  @Test
  void whenTheSimWasJustSwappedByADeletionBeforeItsRangesReset() {
    importUnderRoute();
    phones.delete(1);
    phones.add(1);
    assertHeldBackUntilResetAndAnswered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenAResetThatCoveredItsRangeWasFinishedWhileThatWasRouted(boolean withPrefix) {
    importUnderRoute();
    List<ImsiRange> named = withPrefix ? RANGE : List.of();
    phones.call(new Maintenance.Suspect(0, List.of(FIRST), named, named));
    phones.call(new Maintenance.EndSuspicion(0));
    writeNewKeys();
    assertHeldBackUntilResetAndAnswered();
  }

  @Test
  void butNotOnceItsOwnResetIsFinished() {
    importUnderRoute();
    phones.call(new Maintenance.Suspect(0, List.of(FIRST), RANGE));
    phones.call(new Maintenance.EndSuspicion(0));
    writeNewKeys();
    assertThat(ulr(FIRST)).isEqualTo(Answer.DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenTheSimWasRegisteredThere(boolean byDeletion) {
    phones.add(1);
    phones.registerAtOnce(1, FIRST, 0);
    if (byDeletion) {
      phones.delete(1);
    }
    writeNewKeys();
    phones.answer(1, CopyOutcome.UNWRITTEN);
    phones.reload();
    assertHeldBackUntilAnswered();
  }

  @Test
  void whenThatMmeHadYetToHearThatTheSimHadLeft() {
    leaveAnAbsentMmeAndGetNewKeys();
    assertThat(ulr(FIRST)).isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
  }

  /** A ULR of that MME would end the rest too, but the old SIM needs none to go on. */
  @ParameterizedTest
  @EnumSource(names = {"V7", "V9"})
  void newKeysEndTheRestOfThatCancel(Level level) {
    phones.level = level;
    leaveAnAbsentMmeAndGetNewKeys();
    assertThat(phones.state().notices.saved.copies()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whenAnEarlierCopyOfThatCancelMayHaveOvertakenItsUla(boolean byDeletion) {
    phones.add(1);
    var mme = new ServingNode(FIRST, Digits.NONE);
    phones.call(new Request.UpdateLocation(imsi(1), mme, 7, 2 | Carrier.RELAYED, false, 0, 0));
    phones.registerAtOnce(1, SECOND, 0);
    if (byDeletion) {
      phones.delete(1);
    }
    writeNewKeys();
    phones.answer(1, CopyOutcome.ACCEPTED);
    assertHeldBackUntilAnswered();
  }

  @Test
  void theAnswerToAnEarlierUpdateIsNoAnswerToIt() {
    phones.putProfile("other", 1, true, true);
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.put(1, "other", false);
    writeNewKeys();
    assertThat(ulr(FIRST)).isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
    phones.answer(1, CopyOutcome.ACCEPTED);
    assertThat(phones.state().notices.needsCopy(imsi(1), FIRST.key())).isTrue();
    assertThat(ulr(FIRST)).isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
    assertThat(phones.state().notices.hasCopyUpTo(Long.MAX_VALUE)).as("sent at once").isTrue();
    assertHeldBackUntilAnswered();
  }

  @Test
  void theOldSimDoesNotEscapeToAnotherMme() {
    phones.add(1);
    phones.register(1, FIRST, 0);
    writeNewKeys();
    phones.answer(1, CopyOutcome.UNWRITTEN);
    assertThat(ulr(SECOND)).isNotEqualTo(Answer.DONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "deleted", "cancelled", "moved", "rekeyed"})
  void anMmeThatHasPurgedThePhoneHoldsNoNewSimBack(String then) {
    for (Host next : List.of(FIRST, SECOND)) {
      phones = new Phones();
      phones.add(1);
      phones.register(1, FIRST, 0);
      if (then.equals("rekeyed")) {
        writeNewKeys();
      }
      phones.call(new PeerReport.Purge(imsi(1), FIRST.key()));
      switch (then) {
        case "deleted" -> phones.delete(1);
        case "cancelled" -> phones.call(new Maintenance.Cancel(imsi(1), List.of()));
        case "moved" -> {
          phones.register(1, SECOND, 0);
          phones.call(new PeerReport.Purge(imsi(1), SECOND.key()));
        }
        default -> {}
      }
      phones.answer(1, CopyOutcome.REFUSED);
      phones.reload();
      writeNewKeys();
      phones.answer(1, CopyOutcome.REFUSED);
      assertThat(phones.targets(1)).contains(FIRST);
      assertThat(ulr(next)).isEqualTo(Answer.DONE);
    }
  }

  @Test
  void unlessItsPurMayHaveCrossedAUla() {
    phones.add(1);
    phones.registerAtOnce(1, FIRST, 0);
    writeNewKeys();
    phones.call(new PeerReport.Purge(imsi(1), FIRST.key()));
    assertOthersWaitForFirst(phones);
  }

  @Test
  void orALostUlrMayHaveFollowedIt() {
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.call(new PeerReport.Purge(imsi(1), FIRST.key()));
    phones.coverWaiver();
    writeNewKeys();
    assertOthersWaitForFirst(phones);
  }

  @Test
  void norDoesOneThatHasYetToRegisterAfterARestore() {
    phones.add(1);
    phones.call(new Maintenance.Suspect(0, List.of(SECOND), List.of()));
    writeNewKeys();
    phones.answer(1, CopyOutcome.ACCEPTED);
    phones.call(new Maintenance.Suspect(0, List.of(FIRST, SECOND), List.of()));
    assertThat(phones.targets(1)).containsExactly(FIRST);
    assertThat(ulr(SECOND)).as("the old SIM's ULR").isNotEqualTo(Answer.DONE);
  }

  @Test
  void theOldSimDoesNotMoveThereWithoutAnAttach() {
    phones.add(1);
    phones.register(1, FIRST, 0);
    writeNewKeys();
    assertThat(phones.call(request(1, SECOND, NO_ATTACH)))
        .isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
    phones.answer(1, CopyOutcome.ACCEPTED);
    phones.register(1, SECOND, NO_ATTACH);
  }

  @Test
  void aPhoneThatWasOnlyCancelledMayMove() {
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.call(new Maintenance.Cancel(imsi(1)));
    assertThat(phones.call(request(1, SECOND, NO_ATTACH))).isEqualTo(Answer.DONE);
  }

  @Test
  void soMayOneThatCanHaveAttachedUnseen() {
    phones.add(1);
    phones.call(new Maintenance.Suspect(0, List.of(FIRST, SECOND), List.of()));
    phones.call(new Maintenance.Cancel(imsi(1), List.of(FIRST)));
    assertThat(phones.call(request(1, SECOND, NO_ATTACH))).isEqualTo(Answer.DONE);
  }

  @Test
  void andOneThatIsCancelledAgainWhileAListedMmeIsAway() {
    phones.add(1);
    phones.call(new Maintenance.Suspect(0, List.of(SECOND), List.of()));
    phones.call(new Maintenance.Cancel(imsi(1)));
    phones.answer(1, CopyOutcome.ACCEPTED);
    phones.call(new Maintenance.Suspect(0, List.of(FIRST), List.of()));
    phones.register(1, SECOND, 0);
    phones.call(new Maintenance.Cancel(imsi(1)));
    assertThat(phones.targets(1)).contains(FIRST);
    assertThat(ulr(new Host("third", FIRST.realm()))).isEqualTo(Answer.DONE);
  }

  @Test
  void aSimThatWasReplacedAtLevel7DoesNotEscapeAtLevel8() {
    phones.level = Level.V7;
    phones.add(1);
    phones.register(1, FIRST, 0);
    writeNewKeys();
    phones.level = Level.V8;
    phones.add(2);
    assertOthersWaitForFirst(phones);
  }

  @Test
  void aCancelThatWasRestingIsSentAsTheKeysChange() {
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.register(1, SECOND, 0);
    phones.answer(1, CopyOutcome.REFUSED);
    writeNewKeys();
    assertThat(phones.targets(1)).contains(FIRST);
    assertThat(phones.state().notices.needsCopy(imsi(1), FIRST.key())).isFalse();
  }

  @Test
  void lateWordOfAUlrAtTheOtherHssExcusesNoMme() {
    phones.level = Level.V6;
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.register(1, SECOND, 0);
    writeNewKeys();
    phones.answer(1, CopyOutcome.UNWRITTEN);
    phones.call(new Request.RegisteredElsewhere(imsi(1), FIRST.key(), true));
    assertThat(phones.owed(1))
        .filteredOn(owed -> owed.target().equals(FIRST))
        .extracting(Owed::kind, Owed::insistent)
        .containsExactly(tuple(Owed.Kind.WITHDRAWAL, true));
  }

  @Test
  void aRefusedUlrIsRememberedHoweverManyOthersWere() {
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.register(1, SECOND, 0);
    writeNewKeys();
    phones.call(new Maintenance.Forget(0, SECOND.key()));
    phones.register(1, SECOND, 0);
    for (int other = 0; other < DeniedRequests.CAPACITY; other++) {
      phones.call(request(2 + other, FIRST, 0).repeated());
    }
    assertThat(ulr(FIRST)).isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
    phones.answer(1, CopyOutcome.ACCEPTED);
    assertThat(ulr(FIRST)).isEqualTo(Refusal.OLD_COPY.answer());
    phones.register(1, FIRST, 0);
  }

  @Test
  void whenARestoreHasRenewedTheCancelOfAnMmeThatTheSimHadLeft() {
    leaveAnAbsentMmeAndGetNewKeys();
    phones.call(new Maintenance.Forget(0, SECOND.key()));
    phones.register(1, SECOND, 0);
    phones.answer(1, CopyOutcome.UNWRITTEN);
    Answer.Page backup =
        phones.state().eps.records.scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0);
    assertThat(backup.uncancelled()).hasSize(1);

    var heir = new Phones();
    heir.call(new Provision.Put(backup.subscribers().getFirst().subscriber(), 0));
    heir.call(new Maintenance.Suspect(0, List.of(FIRST, SECOND)));
    backup.uncancelled().forEach(owed -> heir.call(new Maintenance.Renew(imsi(1), owed.debt())));
    heir.register(1, SECOND, 0);
    heir.answer(1, CopyOutcome.UNWRITTEN);
    assertThat(heir.targets(1)).containsExactly(FIRST);

    assertThat(heir.call(request(1, FIRST, 0)))
        .as("the old SIM's ULR")
        .isInstanceOf(Answer.Refused.class);
  }

  @Test
  void thatCancelIsInTheBackupAtOnceAndInTheNextClustersToo() {
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.register(1, SECOND, 0);
    writeNewKeys();

    assertThat(phones.restored().restored().owed(1))
        .extracting(Owed::target, Owed::kind, Owed::insistent)
        .containsExactlyInAnyOrder(
            tuple(FIRST, Owed.Kind.CANCEL, true), tuple(SECOND, Owed.Kind.WITHDRAWAL, true));
  }

  @Test
  void aRestoreDoesNotLetTheOldSimEscapeToAnotherMme() {
    phones.add(1);
    phones.register(1, FIRST, 0);
    writeNewKeys();
    assertOthersWaitForFirst(phones.restored().restored());
  }

  @Test
  void norDoesAMigrationWhoseResetIsYetToCome() {
    importUnderRoute();
    phones.call(new Request.RoutedUlr(imsi(1), FIRST));
    writeNewKeys();
    ulr(SECOND);
    assertThat(phones.targets(1)).containsExactlyInAnyOrder(FIRST, SECOND);
    assertOthersWaitForFirst(phones);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseMmeNoAgentHasSeen(boolean restored) {
    importUnderRoute();
    writeNewKeys();
    Phones some = restored ? phones.restored().restored() : phones;
    some.call(request(1, SECOND, 0));
    some.answer(1, CopyOutcome.ACCEPTED);
    some.reload();
    assertThat(some.call(request(1, SECOND, 0))).as("the old SIM's ULR").isNotEqualTo(Answer.DONE);

    some.call(new Maintenance.Suspect(0, List.of(FIRST), RANGE));
    some.call(request(1, SECOND, 0));
    assertOthersWaitForFirst(some);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneWhoseKeysAreReplacedAfterARestoreBeforeThatReset(boolean restoredAgain) {
    importUnderRoute();
    phones = phones.restored().restored();
    writeNewKeys();
    phones = restoredAgain ? phones.restored() : phones;
    phones.reload();
    ulr(SECOND);
    phones.answer(1, CopyOutcome.ACCEPTED);
    assertThat(ulr(SECOND)).as("the old SIM's ULR").isNotEqualTo(Answer.DONE);

    phones.call(new Maintenance.Suspect(0, List.of(FIRST)));
    ulr(SECOND);
    assertOthersWaitForFirst(phones);
  }

  @Test
  void aRestoreAfterThatResetHoldsNoNewSimBack() {
    importUnderRoute();
    phones.call(new Maintenance.Suspect(0, List.of(FIRST), RANGE));
    phones = phones.restored();
    writeNewKeys();
    ulr(SECOND);
    phones.answer(1, CopyOutcome.ACCEPTED);
    assertThat(ulr(SECOND)).isEqualTo(Answer.DONE);
  }

  @Test
  @ExpectedToFail(
      value = "A cancel from before level 9 does not say that its MME had purged the phone",
      withExceptions = AssertionError.class)
  @FailsOnlyWith("\\[the new SIM's ULR]")
  void anUpgradeFreesANewSimThatWaitsForAnMmeWhichHadPurgedThePhone() {
    phones.level = Level.V8;
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.call(new PeerReport.Purge(imsi(1), FIRST.key()));
    writeNewKeys();
    phones.level = Level.V9;
    assertThat(ulr(SECOND)).as("the new SIM's ULR").isEqualTo(Answer.DONE);
  }

  @Test
  void norDoesOneThatWasImportedBeforeItsRouteWasMade() {
    phones.add(1);
    phones.call(new Request.RoutedUlr(imsi(1), FIRST));
    writeNewKeys();
    assertThat(ulr(SECOND)).as("the old SIM's ULR").isNotEqualTo(Answer.DONE);
    assertOthersWaitForFirst(phones);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNewKeysForASimThatNoOtherHssHasHadRefuseNoUlr(boolean restored) {
    phones.add(1);
    writeNewKeys();
    (restored ? phones.restored() : phones).register(1, SECOND, 0);
  }

  @Test
  void norDoesAMigrationThatKeepsTheKeys() {
    importUnderRoute();
    phones.register(1, SECOND, 0);
  }

  private static void assertOthersWaitForFirst(Phones some) {
    some.reload();
    assertThat(some.state().eps.ulrs.mayBringOldSim(UlrEntry.of(0, request(1, SECOND, 0))))
        .isTrue();
    assertThat(some.call(request(1, SECOND, 0))).isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
    some.answer(1, CopyOutcome.ACCEPTED);
    some.register(1, SECOND, 0);
  }

  private void leaveAnAbsentMmeAndGetNewKeys() {
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.register(1, SECOND, 0);
    phones.answer(1, CopyOutcome.UNWRITTEN);
    writeNewKeys();
  }

  private void importUnderRoute() {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    var copy = new Subscriber(imsi(1), Digits.NONE, keys, 0, 0, "default", false, List.of());
    phones.call(new Provision.Put(copy, 0, true));
  }

  private void writeNewKeys() {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    keys[0] = 1;
    var wanted = new Subscriber(imsi(1), Digits.NONE, keys, 0, 0, "default", false, List.of());
    assertThat(phones.call(new Provision.Put(wanted, phones.state().eps.records.version(imsi(1)))))
        .isInstanceOf(Answer.Stored.class);
  }

  private Answer ulr(Host host) {
    return phones.call(request(1, host, 0));
  }

  private static Request.UpdateLocation request(int phone, Host host, int flags) {
    var mme = new ServingNode(host, Digits.NONE);
    return new Request.UpdateLocation(imsi(phone), mme, -1, 2, false, 0, flags);
  }

  private void assertHeldBackUntilResetAndAnswered() {
    assertThat(ulr(FIRST)).isEqualTo(Refusal.BUSY.answer());
    phones.call(new Maintenance.Suspect(0, List.of(FIRST), RANGE));
    assertHeldBackUntilAnswered();
  }

  private void assertHeldBackUntilAnswered() {
    assertThat(ulr(FIRST)).isEqualTo(Refusal.NOTICE_IN_FLIGHT.answer());
    assertThat(phones.targets(1)).containsExactly(FIRST);

    phones.answer(1, CopyOutcome.ACCEPTED);
    phones.register(1, FIRST, 0);
  }
}
