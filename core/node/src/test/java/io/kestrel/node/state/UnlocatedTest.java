package io.kestrel.node.state;

import static io.kestrel.node.state.Phones.FIRST;
import static io.kestrel.node.state.Phones.SECOND;
import static io.kestrel.node.state.Phones.imsi;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.Subscriber;
import java.util.List;
import org.junit.jupiter.api.Test;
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
  @ExpectedToFail(
      value = "they look like keys of an import: journal/bug-bar-before-a-migrations-reset.md",
      withExceptions = AssertionError.class)
  void theResetOfARangeCancelsThoseWhoGotNewKeysBeforeIt() {
    phones.add(10);
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    keys[0] = 1;
    var wanted = new Subscriber(imsi(10), Digits.NONE, keys, 0, 0, "default", false, List.of());
    phones.call(new Provision.Put(wanted, phones.state().records.version(imsi(10))));
    suspect(RANGE, FIRST);
    assertThat(phones.targets(10)).containsExactly(FIRST);
  }

  @Test
  void aUlrAtTheOtherHssEndsTheRegistrationAndCancelsTheMmeThatWasLeft() {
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
  @ExpectedToFail(
      value = "nothing shows that it was attached: journal/bug-added-as-barred-keeps-service.md",
      withExceptions = AssertionError.class)
  void deletingASubscriberThatTheBackupLacksCancelsIt() {
    suspect(List.of(), FIRST);
    phones.call(new Provision.Delete(imsi(1), phones.state().records.version(imsi(1))));
    assertThat(phones.targets(1)).containsExactly(FIRST);
  }

  @Test
  @ExpectedToFail(
      value = "a ULR ends every debt to its MME: journal/bug-reset-comes-before-a-cancel.md",
      withExceptions = AssertionError.class)
  void aCancelForNewKeysOutlastsAUlrOfTheOldSim() {
    phones.add(1);
    suspect(List.of(), FIRST);
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    keys[0] = 1;
    var wanted = new Subscriber(imsi(1), Digits.NONE, keys, 0, 0, "default", false, List.of());
    phones.call(new Provision.Put(wanted, phones.state().records.version(imsi(1))));
    phones.answer(1, CopyOutcome.UNWRITTEN);
    phones.register(1, FIRST, 0);
    assertThat(phones.targets(1)).containsExactly(FIRST);
  }

  @Test
  void theNamesOfTheOldHssAreKeptForEveryAgent() {
    phones.call(new Maintenance.ShareHsses(List.of(FIRST)));
    phones.reload();
    assertThat(phones.call(new Maintenance.ShareHsses(List.of(SECOND))))
        .isEqualTo(new Answer.Mmes(List.of(FIRST, SECOND)));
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
