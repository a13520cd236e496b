package io.kestrel.raft;

import static io.kestrel.raft.Trio.MINUTE;
import static io.kestrel.raft.Trio.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Site A owns the partition whenever it can. */
class SuspensionTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;

  enum Disk {
    INTACT,
    OLD,
    EMPTY
  }

  private final Trio trio = new Trio(1);
  private final List<Long> acknowledged = new ArrayList<>();

  @Test
  void aSiteIsSuspendedAfterAMinuteAndReadmittedAsItAnswers() {
    trio.cutOff[A] = true;
    trio.run(MINUTE - 200 * MS);
    assertThat(replica(B).suspendedSites()).isZero();
    trio.run(1000 * MS);
    assertThat(replica(B).suspendedSites()).isEqualTo(1 << A);
    assertThat(replica(C).suspendedSites()).isEqualTo(1 << A);
    trio.cutOff[A] = false;
    trio.run(500 * MS);
    trio.cutOff[B] = true;
    assertThat(trio.change(C).applied).isTrue();
  }

  @Test
  void splitsThatMoveSuspendNobody() {
    for (int split = 0; split < 6; split++) {
      Arrays.fill(trio.cutOff, false);
      trio.cutOff[split % 3] = true;
      trio.run(50_000 * MS);
      commitAt((split + 1) % 3);
    }
    assertThat(trio.events).doesNotContainKey(Environment.Event.SITE_SUSPENDED);
  }

  @Test
  void aChangeOfOwnerDoesNotStartTheMinuteAgain() {
    trio.cutOff[C] = true;
    trio.run(MINUTE - 1000 * MS);
    trio.sites[A].drained = true;
    trio.run(2000 * MS);
    assertThat(replica(A).owner()).isEqualTo(B);
    assertThat(replica(B).suspendedSites()).isEqualTo(1 << C);
  }

  @Test
  void aSpellWithoutAnOwnerDoesNotStartTheMinuteAgain() {
    trio.cutOff[C] = true;
    trio.run(40_000 * MS);
    trio.cutOff[B] = true;
    trio.run(5000 * MS);
    trio.cutOff[B] = false;
    trio.run(16_000 * MS);
    assertThat(replica(B).suspendedSites()).isEqualTo(1 << C);
  }

  @ParameterizedTest
  @CsvSource({"0,INTACT", "0,OLD", "0,EMPTY", "1,INTACT", "1,OLD", "1,EMPTY"})
  void aSurvivorRecoversFromTheOtherAloneEvenAsThatLosesPower(int site, Disk disk) {
    int beforeSuspension = trio.sites[site].disk.size();
    suspend(C);
    for (boolean both : List.of(false, true)) {
      commitAt(site);
      int records =
          switch (disk) {
            case INTACT -> trio.sites[site].disk.size();
            case OLD -> beforeSuspension;
            case EMPTY -> 0;
          };
      trio.restart(site, records, false);
      if (both) {
        trio.reboot(A + B - site);
      }
      trio.run(3000 * MS);
      assertThat(replica(site).isRecovering()).isFalse();
      commitAt(site);
    }
    assertAllIsKept();
  }

  @Test
  void aSuspensionTravelsWithTheWholeState() {
    suspend(C);
    for (int i = 0; i < 100; i++) {
      commitAt(A);
    }
    for (int site : List.of(B, A, B)) {
      int installed = trio.events.getOrDefault(Environment.Event.STATE_INSTALLED, 0);
      trio.restart(site, 0, false);
      trio.run(4000 * MS);
      assertThat(trio.events.get(Environment.Event.STATE_INSTALLED)).isGreaterThan(installed);
      trio.reboot(site);
      trio.run(4000 * MS);
      commitAt(site);
    }
    assertAllIsKept();
  }

  @Test
  void aSuspendedFollowerCommitsAndConfirmsNothingWithTheOwnerAlone() {
    suspendAndHear(C);
    trio.cutOff[B] = true;
    List<Boolean> confirmed = new ArrayList<>();
    Trio.Fate fate = trio.propose(C);
    trio.sites[A].query(confirmed::add, trio.now());
    trio.sites[C].query(confirmed::add, trio.now());
    trio.run(5000 * MS);
    assertThat(fate.applied).isFalse();
    assertThat(trio.sites[C].values).isEmpty();
    assertThat(confirmed).containsExactly(false, false);
    assertThat(replica(A).owner()).isEqualTo(Replica.NO_OWNER);
  }

  @Test
  void aSuspendedSiteDoesNotStandAndItsVoteElectsNobody() {
    suspendAndHear(C);
    long term = replica(B).term();
    trio.cutOff[A] = true;
    trio.run(5000 * MS);
    assertThat(List.of(replica(B).term(), replica(C).term())).containsOnly(term);
    assertThat(replica(B).awaitedSites()).isEqualTo(1 << A);
  }

  @Test
  void aSiteNeverHoldsItsOwnSuspensionUncommitted() {
    trio.lost = envelope -> envelope.to() == B && carries(envelope, Suspension.suspend(0, C));
    trio.cutOff[C] = true;
    trio.run(MINUTE - 100 * MS);
    runUntilCounted(Environment.Event.SITE_SUSPENDED);
    long last = replica(C).lastIndex();
    trio.cutOff[B] = true;
    trio.cutOff[C] = false;
    trio.run(2000 * MS);
    assertThat(replica(C).lastIndex()).isEqualTo(last);
    trio.cutOff[A] = true;
    trio.cutOff[B] = false;
    trio.run(2000 * MS);
    commitAt(C);
  }

  @Test
  void anOldDiskStillVotesForTheSiteThatItRemembersAsSuspended() {
    suspend(B);
    int duringSuspension = trio.sites[A].disk.size();
    healAndCommit();
    trio.cutOff[C] = true;
    commitAt(B);
    trio.restart(A, duringSuspension, false);
    trio.lost = envelope -> envelope.from() == C && !(envelope.message() instanceof Message.Report);
    trio.cutOff[C] = false;
    trio.run(5000 * MS);
    commitAt(A);
    assertAllIsKept();
  }

  @Test
  void anOldDisksOwnSuspensionExcusesNoReport() {
    suspend(C);
    int duringSuspension = trio.sites[A].disk.size();
    healAndCommit();
    trio.cutOff[B] = true;
    commitAt(C);
    trio.cutOff[C] = true;
    trio.cutOff[B] = false;
    trio.restart(A, duringSuspension, false);
    trio.run(5000 * MS);
    assertThat(replica(A).awaitedSites()).isEqualTo(1 << C);
    assertAllIsKept();
  }

  @Test
  void aSuspensionExcusesNothingBeforeItIsCommitted() {
    trio.lost = envelope -> carries(envelope, Suspension.suspend(0, C));
    trio.cutOff[C] = true;
    trio.run(MINUTE - 100 * MS);
    runUntilCounted(Environment.Event.SITE_SUSPENDED);
    trio.cutOff[A] = true;
    trio.cutOff[C] = false;
    trio.run(2000 * MS);
    commitAt(C);
    trio.cutOff[C] = true;
    trio.cutOff[A] = false;
    trio.restart(B, 0, false);
    trio.run(5000 * MS);
    assertThat(replica(B).awaitedSites()).isEqualTo(1 << C);
    trio.lost = _ -> false;
    assertAllIsKept();
  }

  @Test
  void aReadmissionCountsForNothingBeforeItIsCommitted() {
    suspend(C);
    trio.cutOff[C] = false;
    runUntilCounted(Environment.Event.SITE_READMITTED);
    trio.cutOff[B] = true;
    assertThat(trio.change(C).applied).isFalse();
    assertThat(trio.confirms(A)).isFalse();
    assertAllIsKept();
  }

  @Test
  void aSiteIsReadmittedOnlyOnceItWouldRefuseAReplacedProcess() {
    suspend(C);
    trio.restart(B, 0, false);
    trio.run(5000 * MS);
    List<Long> addressed = new ArrayList<>();
    Predicate<Envelope> betweenBAndC = envelope -> envelope.from() + envelope.to() == B + C;
    trio.lost = betweenBAndC.or(envelope -> envelope.message() instanceof Message.Generations);
    trio.cutOff[C] = false;
    trio.run(3000 * MS);
    assertThat(replica(A).suspendedSites()).isEqualTo(1 << C);
    trio.lost = betweenBAndC;
    runUntilCounted(Environment.Event.SITE_READMITTED);
    trio.lost =
        envelope -> {
          if (envelope.from() == C && envelope.to() == B) {
            addressed.add(envelope.toGeneration());
          }
          return betweenBAndC.test(envelope);
        };
    trio.run(1000 * MS);
    trio.cutOff[A] = true;
    trio.run(2000 * MS);
    assertThat(addressed).isNotEmpty().containsOnly(replica(B).generation());
  }

  @Test
  void aTryThatOnlyTheSuspendedSiteGrantedIsNotTakenForASuccessor() {
    suspend(C);
    Position witnessed = trio.witnesses[B];
    trio.cutOff[A] = true;
    trio.cutOff[C] = false;
    for (int reboot = 0; reboot < 3; reboot++) {
      trio.reboot(B);
      trio.run(1000 * MS);
    }
    trio.cutOff[C] = true;
    trio.run(100 * MS);
    trio.cutOff[A] = false;
    trio.witnesses[B] = witnessed; // The operator's word would pass those tries by itself.
    trio.restart(B, 0, false);
    trio.run(5000 * MS);
    commitAt(B);
    assertAllIsKept();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuspendedSiteAndOneSurvivorGoOnOnceTheOtherIsWaived(boolean rebooted) {
    suspend(C);
    commitAt(B);
    trio.cutOff[B] = true;
    trio.run(1000 * MS);
    trio.cutOff[C] = false;
    if (rebooted) {
      trio.reboot(A);
      trio.restart(C, 0, false);
    }
    trio.run(3000 * MS);
    assertThat(replica(A).awaitedSites()).isEqualTo(1 << B);
    trio.waive(B, A, C);
    trio.run(4000 * MS);
    commitAt(C);
    assertThat(replica(A).suspendedSites()).isZero();
    trio.restart(B, 0, false);
    assertAllIsKept();
  }

  /** Site A, which never heard of C's readmission, would let an empty B recover without C. */
  @Test
  void aSuspendedSiteNeverReadmitsItselfBehindTheSurvivorsBack() {
    suspendAndHear(C);
    trio.cutOff[B] = true;
    trio.run(1000 * MS);
    Predicate<Envelope> canvassOfA =
        envelope -> envelope.from() == A && envelope.message() instanceof Message.RequestVote;
    trio.lost =
        canvassOfA.or(
            envelope -> envelope.from() == C && envelope.message() instanceof AppendEntries);
    trio.run(3000 * MS);
    trio.waive(B, A, C);
    trio.run(4000 * MS);

    trio.cutOff[C] = true;
    trio.cutOff[B] = false;
    trio.restart(B, 0, false);
    trio.run(4000 * MS);
    trio.cutOff[A] = true;
    trio.cutOff[C] = false;
    trio.lost = _ -> false;
    trio.run(4000 * MS);
    Trio.Fate withoutA = trio.change(C);
    if (withoutA.applied) {
      acknowledged.add(withoutA.value);
    }

    trio.cutOff[C] = true;
    trio.cutOff[A] = false;
    trio.restart(B, 0, false);
    trio.run(5000 * MS);
    commitAt(A);
    assertThat(trio.sites[A].values).containsSubsequence(acknowledged);
    assertAllIsKept();
  }

  private Replica<Long> replica(int site) {
    return trio.sites[site].replica;
  }

  private void suspend(int site) {
    trio.cutOff[site] = true;
    trio.run(MINUTE + 1000 * MS);
    assertThat(replica(A).suspendedSites()).isEqualTo(1 << site);
  }

  /** The site is back in touch, and has the log, but its readmission is held up. */
  private void suspendAndHear(int site) {
    suspend(site);
    trio.lost = envelope -> envelope.message() instanceof Message.Generations;
    trio.cutOff[site] = false;
    trio.run(3000 * MS);
    assertThat(replica(site).suspendedSites()).isEqualTo(1 << site);
  }

  private void runUntilCounted(Environment.Event event) {
    trio.runUntil(() -> trio.events.containsKey(event));
  }

  private void commitAt(int site) {
    Trio.Fate fate = trio.change(site);
    assertThat(fate.applied).isTrue();
    acknowledged.add(fate.value);
  }

  private void healAndCommit() {
    Arrays.fill(trio.cutOff, false);
    trio.lost = _ -> false;
    trio.run(6000 * MS);
    commitAt(C);
  }

  private void assertAllIsKept() {
    healAndCommit();
    assertThat(trio.sites)
        .allSatisfy(site -> assertThat(site.values).containsSubsequence(acknowledged))
        .allMatch(site -> site.replica.suspendedSites() == 0);
  }

  private static boolean carries(Envelope envelope, Entry kind) {
    if (!(envelope.message() instanceof AppendEntries append)) {
      return false;
    }
    Entries entries = append.entries;
    var in = new Decoder(entries.bytes(), entries.start(), entries.end() - entries.start());
    return Stream.generate(() -> Entry.decode(in))
        .limit(entries.count())
        .anyMatch(entry -> entry.proposalId() == kind.proposalId());
  }
}
