package io.kestrel.raft;

import static io.kestrel.raft.Trio.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WaiverTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteThatIsAloneWaivesNothing(boolean wiped) {
    Trio trio = new Trio(1);
    trio.cutOff[0] = true;
    Trio.Fate kept = trio.change(1);
    trio.restart(0, wiped ? 0 : trio.sites[0].disk.size(), false);
    trio.run(1000 * MS);
    trio.waive(1, 0);
    trio.run(200 * MS);
    trio.waive(2, 0);
    trio.run(200 * MS);
    assertNothingWasWaived(trio, kept);
  }

  @Test
  void twoOrdersThatEachReachedOneSiteAreNoAgreement() {
    Trio trio = new Trio(1);
    Trio.Fate kept = blockOnTheThird(trio);
    trio.waive(2, 0);
    trio.waive(2, 1);
    trio.run(3000 * MS);
    assertNothingWasWaived(trio, kept);
  }

  @Test
  void anOrderLapses() {
    Trio trio = new Trio(1);
    Trio.Fate kept = blockOnTheThird(trio);
    trio.cutOff[1] = true;
    trio.waive(2, 0, 1);
    trio.run(1600 * MS);
    trio.cutOff[1] = false;
    trio.run(3000 * MS);
    assertNothingWasWaived(trio, kept);
  }

  @Test
  void aSiteThatOneOtherHearsIsNotWaived() {
    Trio trio = new Trio(1);
    Trio.Fate kept = trio.change(0);
    trio.lost = envelope -> envelope.from() + envelope.to() == 2;
    trio.reboot(0);
    trio.run(2000 * MS);
    trio.waive(2, 0, 1);
    trio.run(3000 * MS);
    trio.lost = _ -> false;
    assertNothingWasWaived(trio, kept);
  }

  @Test
  void aSiteThatNothingWaitsForIsNotWaived() {
    Trio trio = new Trio(1);
    trio.cutOff[2] = true;
    Trio.Fate kept = trio.change(0);
    trio.waive(2, 0, 1);
    trio.run(3000 * MS);
    assertNothingWasWaived(trio, kept);
  }

  @Test
  void twoEmptyDisksDoNotWaiveTheOnlyCopy() {
    Trio trio = new Trio(1);
    Trio.Fate kept = trio.change(0);
    trio.cutOff[2] = true;
    for (int site : List.of(0, 1)) {
      trio.restart(site, 0, false);
      trio.sites[site].founder = false;
    }
    trio.run(2000 * MS);
    trio.waive(2, 0, 1);
    trio.run(3000 * MS);
    assertNothingWasWaived(trio, kept);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWaivedSiteStopsWithTheChangeThatOnlyItHas(boolean rebooted) {
    Trio trio = new Trio(1);
    trio.cutOff[1] = true;
    Trio.Fate onlyThere = trio.change(2);
    trio.cutOff[1] = false;
    trio.cutOff[2] = true;
    trio.restart(0, 0, false);
    trio.run(2000 * MS);
    trio.waive(2, 0, 1);
    trio.run(3000 * MS);
    assertThat(trio.change(0).applied).isTrue();
    trio.cutOff[2] = false;
    for (int start = 0; start < 2; start++) {
      trio.restart(2, trio.sites[2].disk.size(), !rebooted);
      trio.run(3000 * MS);
      assertThat(trio.sites[2].stoppedAsWaived).isTrue();
      assertThat(trio.sites[2].values).containsExactly(onlyThere.value);
    }
  }

  @Test
  void aSiteThatDiesAfterReportingTheBestLogCanBeWaived() {
    Trio trio = new Trio(1);
    trio.cutOff[1] = true;
    trio.change(2);
    trio.lost = envelope -> envelope.from() == 2 && !(envelope.message() instanceof Message.Report);
    trio.cutOff[1] = false;
    trio.restart(0, 0, false);
    trio.runUntil(() -> trio.sites[0].replica.generation() != 0);
    trio.cutOff[2] = true;
    trio.run(2000 * MS);
    assertThat(trio.sites[0].replica.awaitedSites()).isEqualTo(1 << 2);
    trio.waive(2, 0, 1);
    trio.run(3000 * MS);
    assertThat(trio.change(0).applied).isTrue();
  }

  @Test
  void aWipedReplicaWaitsForADeadSiteUntilItIsWaived() {
    Trio trio = new Trio(1);
    Trio.Fate kept = trio.propose(0);
    trio.run(200 * MS);
    trio.cutOff[1] = true;
    trio.propose(0);
    trio.run(200 * MS);
    trio.cutOff[1] = false;
    trio.cutOff[2] = true;
    trio.restart(0, 0, false);
    trio.run(5000 * MS);
    assertThat(trio.sites[0].replica.awaitedSites()).isEqualTo(1 << 2);
    assertThat(trio.sites[1].replica.owner()).isEqualTo(Replica.NO_OWNER);

    trio.waive(2, 0, 1);
    trio.run(3000 * MS);
    Trio.Fate later = trio.propose(0);
    returnAndEmpty(trio, 2);
    assertThat(trio.sites)
        .allSatisfy(site -> assertThat(site.values).containsExactly(kept.value, later.value));
  }

  @Test
  void aWaiverThatAnOldDiskRemembersDoesNotEmptyASiteThatHasReturned() {
    Trio trio = new Trio(1);
    trio.cutOff[2] = true;
    trio.restart(0, 0, false);
    trio.run(2000 * MS);
    trio.waive(2, 0, 1);
    trio.run(3000 * MS);
    int duringWaiver = trio.sites[1].disk.size();
    returnAndEmpty(trio, 2);

    trio.cutOff[0] = true;
    trio.run(2000 * MS);
    Trio.Fate atTwoSites = trio.propose(2);
    trio.run(500 * MS);
    assertThat(atTwoSites.applied).isTrue();
    trio.restart(1, duringWaiver, false);
    trio.restart(2, trio.sites[2].disk.size(), false);
    trio.run(1000 * MS);
    trio.cutOff[0] = false;
    trio.run(5000 * MS);
    assertThat(trio.sites).allSatisfy(site -> assertThat(site.values).contains(atTwoSites.value));
  }

  @Test
  void aDiskFromBeforeAWaiverStopsEvenIfItsSiteHasSinceReturned() {
    Trio trio = new Trio(1);
    trio.cutOff[1] = true;
    trio.run(2000 * MS);
    for (int i = 0; i < 7; i++) {
      trio.propose(2);
      trio.run(300 * MS);
    }
    var beforeWaiver = List.copyOf(trio.sites[2].disk);
    trio.cutOff[2] = true;
    trio.restart(0, 0, false);
    trio.cutOff[1] = false;
    trio.run(2000 * MS);
    trio.waive(2, 0, 1);
    trio.run(5000 * MS);
    Trio.Fate kept = trio.propose(0);
    trio.restart(2, 0, false);
    trio.cutOff[2] = false;
    trio.run(6000 * MS);

    trio.sites[2].disk.clear();
    trio.sites[2].disk.addAll(beforeWaiver);
    trio.restart(2, beforeWaiver.size(), false);
    returnAndEmpty(trio, 2);
    assertThat(trio.sites).allSatisfy(site -> assertThat(site.values).containsExactly(kept.value));
  }

  private static Trio.Fate blockOnTheThird(Trio trio) {
    Trio.Fate kept = trio.change(0);
    trio.cutOff[2] = true;
    trio.reboot(0);
    trio.run(2000 * MS);
    assertThat(trio.sites[0].replica.awaitedSites()).isEqualTo(1 << 2);
    return kept;
  }

  private static void assertNothingWasWaived(Trio trio, Trio.Fate kept) {
    Arrays.fill(trio.cutOff, false);
    trio.run(8000 * MS);
    assertThat(trio.events).doesNotContainKey(Environment.Event.SITE_WAIVED);
    assertThat(trio.sites)
        .allSatisfy(site -> assertThat(site.values).containsExactly(kept.value))
        .noneMatch(site -> site.stoppedAsWaived || site.replica.isRecovering());
  }

  private static void returnAndEmpty(Trio trio, int site) {
    trio.cutOff[site] = false;
    trio.runUntil(() -> trio.sites[site].stoppedAsWaived);
    trio.restart(site, 0, false);
    trio.run(5000 * MS);
  }
}
