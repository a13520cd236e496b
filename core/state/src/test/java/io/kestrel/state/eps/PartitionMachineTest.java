package io.kestrel.state.eps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.Link;
import io.kestrel.protocol.Absence;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.raft.Overlap;
import io.kestrel.state.Entries;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.Snapshots;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.table.EarlierRequests;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.ShardTables;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What peers and operators can put into a partition must leave it fit to be copied. */
class PartitionMachineTest {
  private static final long ALICE = Digits.pack("001010000000001");
  private static final long BOB = ALICE + 1;
  private static final Answer BUSY = Refusal.BUSY.answer();

  private PartitionMachine machine = Logged.newMachine();
  private Level level = Level.LATEST;
  private long index;

  @Test
  void anMmeThatKeepsChangingItsNumberLeavesNothingBehind() {
    provision(ALICE);
    provision(BOB);
    ServingNode steady = mme(1);
    register(BOB, steady);
    for (int number = 0; number < 2 * ShardTables.MAX_MMES; number++) {
      assertThat(register(ALICE, new ServingNode(host(2), ALICE + number))).isEqualTo(Answer.DONE);
      if (number == 10) {
        copyState();
      }
    }
    assertThat(copyState()).isLessThan(4096 + 2 * Long.BYTES * EarlierRequests.CAPACITY);
    assertThat(servingNode(BOB)).isEqualTo(steady);
  }

  @Test
  void aCentreThatKeepsChangingItsAddressDoesNotShutOthersOut() {
    provision(ALICE);
    provision(BOB);
    var steady = new ServiceCentre(host(1), ALICE);
    report(BOB, steady, PeerReport.DeliveryCause.ABSENT);
    copyState();
    for (int number = 0; number < 70_000; number++) {
      var centre = new ServiceCentre(host(2), ALICE + number);
      assertThat(report(ALICE, centre, PeerReport.DeliveryCause.ABSENT)).isEqualTo(Answer.DONE);
      report(ALICE, centre, PeerReport.DeliveryCause.DELIVERED);
      call(new Maintenance.Forget(0, centre.host().key()));
    }
    assertThat(machine.state().eps.messageWaiting.lists.of(row(BOB))).containsExactly(steady);
  }

  @Test
  void aPartitionAtEveryLimitRefusesMoreAndStillFitsItsMessages() {
    for (int number = 0; number < ShardTables.MAX_MMES; number++) {
      provision(ALICE + number);
      assertThat(register(ALICE + number, mme(number))).isEqualTo(Answer.DONE);
      report(
          ALICE + number, new ServiceCentre(host(number), ALICE), PeerReport.DeliveryCause.ABSENT);
    }
    int profiles = 0;
    while (call(new Provision.PutProfile(0, profile("p" + profiles))).equals(Answer.DONE)) {
      profiles++;
    }
    assertThat(profiles).isBetween(150_000, 200_000);
    assertThat(copyState()).isLessThan(Link.MAX_MESSAGE_BYTES);

    assertThat(register(ALICE, mme(-1))).isEqualTo(BUSY);
    assertThat(servingNode(ALICE)).isEqualTo(mme(0));
    assertThat(report(ALICE, new ServiceCentre(host(-1), BOB), PeerReport.DeliveryCause.ABSENT))
        .isEqualTo(Refusal.WAITING_LIST_FULL.answer());
    assertThat(call(new Provision.PutProfile(0, profile("p0")))).isEqualTo(Answer.DONE);

    assertThat(register(BOB, mme(2))).isEqualTo(Answer.DONE);
    assertThat(register(ALICE, mme(-1))).isEqualTo(Answer.DONE);
    assertThat(servingNode(BOB)).isEqualTo(mme(2));
  }

  @Test
  void aCopyOfAUlrUndoesNeitherAReportNorANotification() {
    provision(ALICE);
    var update =
        new Request.UpdateLocation(
            ALICE, new ServingNode(host(1), BOB), Hashes.mix(1), 1, false, 0, 0);
    var centre = new ServiceCentre(host(2), BOB);
    call(update);
    report(ALICE, centre, PeerReport.DeliveryCause.ABSENT);
    call(new PeerReport.Notify(ALICE, host(1).key(), false, false, true, "", 0));
    assertThat(call(update)).isEqualTo(Answer.DONE);
    assertThat(servingNode(ALICE)).isEqualTo(mme(1));
    assertThat(machine.state().eps.messageWaiting.lists.of(row(ALICE))).containsExactly(centre);
  }

  @ParameterizedTest
  @CsvSource({"false, true, 0", "true, true, 1", "true, false, 0"})
  void inAnEarlierReleaseOnlyALateDeliveryAlertsItsOwnCentre(
      boolean stale, boolean guardsReports, int alerts) {
    level = Level.V6;
    provision(ALICE);
    var centre = new ServiceCentre(host(1), BOB);
    report(ALICE, centre, PeerReport.DeliveryCause.ABSENT);
    callAsEarlier(
        new PeerReport.ReportDelivery(
            ALICE,
            Digits.NONE,
            centre,
            PeerReport.DeliveryCause.DELIVERED,
            false,
            Absence.UNEXPLAINED),
        index,
        stale,
        guardsReports);
    assertThat(machine.state().eps.messageWaiting.lists.of(row(ALICE))).isEmpty();
    assertThat(machine.state().notices.of(ALICE)).hasSize(alerts);
  }

  @Test
  void anEarlierReleasesNotificationDoesNotUndoAUlrOnReplay() {
    level = Level.V6;
    provision(ALICE);
    register(ALICE, mme(1));
    long arrival = index;
    callAsEarlier(
        new PeerReport.Notify(ALICE, host(1).key(), true, false, false, "", 0),
        arrival,
        true,
        false);
    callAsEarlier(
        new Request.UpdateLocation(ALICE, mme(2), Hashes.mix(-1), 1, true, 0, 0),
        arrival,
        true,
        false);
    assertThat(servingNode(ALICE)).isEqualTo(mme(2));
  }

  @Test
  void aBarRefusesAUlrAndEndsOnlyItsOwnMmesRegistration() {
    provision(ALICE);
    register(ALICE, mme(1));
    var barred = new Subscriber(ALICE, Digits.NONE, new byte[0], 0, 0, "default", true, List.of());
    call(new Provision.Put(barred, machine.state().eps.records.version(ALICE)));
    int flags = Request.UpdateLocation.IGNORES_BARS;
    assertThat(call(new Request.UpdateLocation(ALICE, mme(2), Hashes.mix(-7), 1, false, 0, flags)))
        .isEqualTo(Refusal.BARRED.answer());
    assertThat(servingNode(ALICE)).isEqualTo(mme(1));
    assertThat(call(new Request.UpdateLocation(ALICE, mme(1), Hashes.mix(-8), 1, false, 0, flags)))
        .isEqualTo(Refusal.BARRED.answer());
    assertThat(machine.state().eps.registrations.mme(row(ALICE))).isNull();
    assertThat(machine.state().notices.of(ALICE))
        .extracting(Owed::kind)
        .containsExactly(Owed.Kind.WITHDRAWAL);

    // Version 2 marked such an MME in the top bit of the RAT mask, and registered it.
    assertThat(
            call(new Request.UpdateLocation(ALICE, mme(2), Hashes.mix(-9), 1, false, 1 << 31, 0)))
        .isEqualTo(Answer.DONE);
  }

  @Test
  void aBarThatWasLiftedIsNotEnforced() {
    provision(ALICE);
    register(ALICE, mme(1));
    assertThat(call(new Request.EnforceBar(ALICE, host(1).key())))
        .isEqualTo(Refusal.CONFLICT.answer());
    assertThat(servingNode(ALICE)).isEqualTo(mme(1));
  }

  @Test
  void aStragglerYieldsToALaterUlrOfItsOwnMme() {
    provision(ALICE);
    long arrival = index;
    register(ALICE, mme(1));
    var late =
        new Request.UpdateLocation(
            ALICE, new ServingNode(host(1), BOB), Hashes.mix(-1), 1, false, 0, 0);
    assertThat(call(late, new EntryTimes(arrival, true, arrival, arrival)))
        .isEqualTo(Refusal.STRAGGLER.answer());
    assertThat(servingNode(ALICE)).isEqualTo(mme(1));
  }

  @Test
  void aUlrMayBeOvertakenByThreeOthersButNotByFour() {
    level = Level.V6;
    provision(ALICE);
    for (int others = 3; others <= 4; others++) {
      long arrivalIndex = index;
      for (int i = 1; i <= others; i++) {
        register(ALICE, mme(i));
      }
      var late = new Request.UpdateLocation(ALICE, mme(9), Hashes.mix(index), 1, false, 0, 0);
      assertThat(
              applyAt(
                  ++index,
                  Logged.earlierEntry(arrivalIndex, false, false, new Command.Call(0, late))))
          .isEqualTo(others == 3 ? Answer.DONE : Refusal.STRAGGLER.answer());
    }
  }

  @Test
  void aLateCopyWhoseIdWasForgottenOvertakesNoUlrThatWaits() {
    provision(ALICE);
    long arrivalIndex = index;
    var first = new Request.UpdateLocation(ALICE, mme(1), Hashes.mix(-1), 1, false, 0, 0);
    call(first);
    for (int i = 0; i < EarlierRequests.CAPACITY; i++) {
      register(ALICE, mme(2));
    }
    for (int other : List.of(2, 3, 1)) {
      register(ALICE, mme(other));
    }
    var waiting = new Request.UpdateLocation(ALICE, mme(9), Hashes.mix(-2), 1, false, 0, 0);
    var watch = machine.state().eps.overtakings.watch(waiting);

    assertThat(call(first, new EntryTimes(arrivalIndex, false, index, index)))
        .isEqualTo(Answer.DONE);
    assertThat(watch.hasFired()).isFalse();
    register(ALICE, mme(2));
    assertThat(watch.hasFired()).isTrue();
  }

  @Test
  void aFingerprintStandsForAnMmeOnlyWhileASubscriberHasIt() {
    level = Level.V6;
    provision(ALICE);
    provision(BOB);
    register(ALICE, mme(1));
    var update = new Request.UpdateLocation(BOB, mme(1), Hashes.mix(index), 1, false, 0, 0);
    assertThat(machine.state().eps.registrations.holds(mme(1).fingerprint())).isTrue();
    Command command = new Command.Register(0, update, 1);

    register(ALICE, mme(2));
    byte[] entry = Logged.earlierEntry(index, false, false, command);
    assertThat(applyAt(++index, entry)).isEqualTo(Refusal.CONFLICT.answer());
    register(ALICE, mme(1));
    assertThat(applyAt(++index, entry)).isEqualTo(Answer.DONE);
    assertThat(servingNode(BOB)).isEqualTo(mme(1));
  }

  @Test
  void aWaiverCostsOneJumpHoweverManyRecoveriesFollow() {
    assertThat(epochsSpentOnRecovery(7)).isEqualTo(17 + 1024);
    copyState();
    assertThat(epochsSpentOnRecovery(7)).isEqualTo(17);
    assertThat(epochsSpentOnRecovery(Command.RecoverLane.NO_WAIVER)).isEqualTo(17);
    assertThat(epochsSpentOnRecovery(8)).isEqualTo(17 + 1024);
  }

  @Test
  void aCopyOfARecoveryChangesNothingEvenAfterASnapshot() {
    var recovery = new Command.RecoverLane(1, 0, 7, 42);
    apply(recovery);
    copyState();
    apply(recovery);
    Epochs epochs = machine.state().epochs;
    assertThat(epochs.epoch()).isEqualTo(17 + 1024);
    assertThat(epochs.restarts(1)).isOne();
    assertThat(epochs.surcharge()).isEqualTo(Surcharge.NONE.plus(1024 << 14));
  }

  @Test
  void recoveriesThatOverlapJumpOnceEvenAcrossASnapshotAndARestart() {
    for (int site = 0; site < 3; site++) {
      assertThat(epochsSpentOn(site, 1, 1, 1)).as("at the founding").isEqualTo(17);
    }
    assertThat(epochsSpentOn(0, 2, 0, 2)).isEqualTo(17 + 1024);
    copyState();
    assertThat(epochsSpentOn(2, 3, 0, 3)).isEqualTo(17);
    assertThat(epochsSpentOn(1, 0, 2, 4)).as("a further loss").isEqualTo(17 + 1024);
  }

  @Test
  void theCountOfWalksGoesBeyondSixteenBits() {
    provision(ALICE);
    for (int walk = 0; walk < 14_000; walk++) {
      assertThat(apply(new Command.Walk(ALICE, 5, Command.RecoverLane.NO_WAIVER)))
          .isEqualTo(Answer.DONE);
    }
    copyState();
    assertThat(machine.state().subscribers.walks(row(ALICE))).isEqualTo(70_000);
  }

  @Test
  void anUnreadableEntryIsNotTakenForTheFaultOfALink() {
    byte[] entry = encode(new Command.Sweep(), 0, 0);
    new EntryTimes(0, false, 0, 0).writeInto(entry, 0);
    entry[entry.length - 1] = 99;
    assertThatIllegalStateException().isThrownBy(() -> applyAt(1, entry));
  }

  /** Goes on with a copy of the state, and returns the size of its largest chunk. */
  private int copyState() {
    PartitionMachine original = machine;
    machine = Logged.newMachine();
    return Snapshots.copy(original, machine);
  }

  private long epochsSpentOn(int site, long a, long b, long c) {
    long before = machine.state().epochs.epoch();
    var overlap = new Overlap(List.of(a, b, c), true);
    apply(new Command.RecoverLane(site, 0, Command.RecoverLane.NO_WAIVER, before + 1, overlap));
    return machine.state().epochs.epoch() - before;
  }

  private long epochsSpentOnRecovery(long waiver) {
    long before = machine.state().epochs.epoch();
    applyAt(
        ++index,
        Logged.earlierEntry(
            0, false, false, new Command.RecoverLane(0, 0, waiver, Command.RecoverLane.NO_ID)));
    return machine.state().epochs.epoch() - before;
  }

  private void provision(long imsi) {
    byte[] keys = new byte[Subscriber.KEYS_BYTES];
    call(
        new Provision.Put(
            new Subscriber(imsi, Digits.NONE, keys, 0, 0, "default", false, List.of()), 0));
  }

  private Answer register(long imsi, ServingNode mme) {
    return call(new Request.UpdateLocation(imsi, mme, Hashes.mix(index), 1, false, 0, 0));
  }

  private Answer report(long imsi, ServiceCentre centre, PeerReport.DeliveryCause cause) {
    return call(
        new PeerReport.ReportDelivery(
            imsi, Digits.NONE, centre, cause, false, Absence.UNEXPLAINED));
  }

  private Answer call(Request.Change request) {
    return call(request, new EntryTimes(index, false, index, index));
  }

  private Answer call(Request.Change request, EntryTimes horizons) {
    byte[] entry = encode(new Command.Call(0, request), 0, 0);
    horizons.writeInto(entry, 0);
    return applyAt(++index, entry);
  }

  private Answer apply(Command command) {
    byte[] entry = encode(command, 0, 0);
    new EntryTimes(index, false, index, index).writeInto(entry, 0);
    return applyAt(++index, entry);
  }

  private void callAsEarlier(
      Request.Change request, long arrival, boolean stale, boolean guardsReports) {
    applyAt(
        ++index, Logged.earlierEntry(arrival, stale, guardsReports, new Command.Call(0, request)));
  }

  private int row(long imsi) {
    return machine.state().subscribers.find(imsi);
  }

  private ServingNode servingNode(long imsi) {
    return machine.state().eps.mmes.get(machine.state().subscribers.mme(row(imsi)));
  }

  private static ServingNode mme(int number) {
    return new ServingNode(host(number), Digits.NONE);
  }

  /** A host whose names are as long as they can be. */
  private static Host host(int number) {
    return new Host("%0255d".formatted(number), "r".repeat(255));
  }

  private static Profile profile(String name) {
    return new Profile(name, 1, 1, 0, true, true, 0, Profile.DEFAULT.apns());
  }

  private byte[] encode(Command command, long arrivalIndex, long sentIndex) {
    return Entries.write(command, level, EntryTimes.reserve(new Encoder(), arrivalIndex, sentIndex))
        .toBytes();
  }

  private Answer applyAt(long at, byte[] entry) {
    return machine.apply(at, new Decoder(entry));
  }
}
