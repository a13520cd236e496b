package io.kestrel.raft;

import static io.kestrel.raft.Trio.MINUTE;
import static io.kestrel.raft.Trio.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases that the replicas which are left cannot tell from another, with the opposite remedy. */
class SecondFaultTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;

  private final Trio trio = new Trio(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImageFromBeforeTheThirdSiteLeftIsFoundOut(boolean fromACheckpoint) {
    int image = trio.sites[A].disk.size();
    trio.change(A);
    trio.change(A);
    trio.cutOff[B] = true;
    trio.change(A);
    if (fromACheckpoint) {
      trio.sites[B].requestCheckpoint();
      trio.run(100 * MS);
      trio.sites[B].disk.removeIf(record -> record[0] != Trio.CHECKPOINT);
    }
    trio.reboot(B);
    trio.cutOff[C] = true;
    trio.cutOff[B] = false;
    trio.witnesses[A] = Position.START;
    trio.restart(A, image, false);
    trio.run(2000 * MS);
    assertThat(trio.sites[A].foundOld).isTrue();
    assertThat(trio.sites[B].foundOld).isFalse();
  }

  /** That is why the operator must accept a loss, and why the log then doubts its numbers. */
  @Test
  void aWaiverBesideAnOldImageLosesChangesWithNothingToShowIt() {
    int image = trio.sites[A].disk.size();
    trio.cutOff[B] = true;
    Trio.Fate acknowledged = trio.change(A);
    trio.cutOff[C] = true;
    trio.cutOff[B] = false;
    trio.witnesses[A] = Position.START;
    trio.restart(A, image, false);
    trio.run(2000 * MS);
    assertThat(trio.change(B).applied).isFalse();
    trio.waive(C, A, B);
    trio.run(4000 * MS);
    assertThat(acknowledged.applied && trio.change(B).applied).isTrue();
    assertThat(trio.sites[A].foundOld).isFalse();
    assertThat(trio.sites[B].values).doesNotContain(acknowledged.value);
    assertThat(trio.sites[B].replica.waiver()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskThatIsLostWithoutARebootWaitsForTheSuccessor(boolean oldHostReboots) {
    trio.cutOff[C] = true;
    trio.run(MINUTE + 1000 * MS);
    List<byte[]> replaced = List.copyOf(trio.sites[A].disk);
    trio.restart(A, 0, false);
    trio.run(4000 * MS);
    Trio.Fate acknowledged = trio.change(B);
    List<byte[]> successor = List.copyOf(trio.sites[A].disk);
    trio.restart(B, 0, false);
    trio.witnesses[A] = Position.START;
    trio.insert(A, replaced, !oldHostReboots);
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).isFalse();
    trio.cutOff[C] = false; // It has missed the successor too.
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).isFalse();
    trio.insert(A, successor, false);
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).isTrue();
    assertThat(trio.sites[B].values).contains(acknowledged.value);
  }

  @Test
  void itDoesNotRecoverFromAWaivedSiteEither() {
    trio.cutOff[C] = true;
    trio.run(MINUTE + 1000 * MS);
    trio.cutOff[A] = true;
    trio.run(1000 * MS);
    trio.cutOff[C] = false;
    trio.run(2000 * MS);
    trio.waive(A, B, C);
    trio.run(4000 * MS);
    Trio.Fate acknowledged = trio.change(B);
    assertThat(acknowledged.applied).isTrue();
    trio.cutOff[C] = true;
    trio.restart(B, 0, false);
    trio.cutOff[A] = false;
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).isFalse();
    trio.cutOff[C] = false;
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).isTrue();
    assertThat(trio.sites[B].values).contains(acknowledged.value);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewMachineDoesNotRecoverFromAProcessThatWasReplacedUnannounced(boolean thirdReturns) {
    trio.cutOff[C] = true;
    trio.run(MINUTE + 1000 * MS);
    List<byte[]> replaced = List.copyOf(trio.sites[A].disk);
    trio.restart(A, 0, false);
    trio.run(4000 * MS);
    Trio.Fate acknowledged = trio.change(B);
    assertThat(acknowledged.applied).isTrue();
    trio.witnesses[B] = Position.START;
    trio.restart(B, 0, false);
    trio.insert(A, replaced, true);
    trio.cutOff[C] = !thirdReturns;
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).isFalse();
    assertThat(trio.sites[B].replica.awaitedSites()).isEqualTo(1 << B);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTakesItsOneSourceAtTheOperatorsWordWhichCountsAsAWaiver(boolean thirdIsWaived) {
    trio.cutOff[C] = true;
    if (thirdIsWaived) {
      trio.reboot(A);
      trio.run(2000 * MS);
      trio.waive(C, A, B);
    }
    trio.run(thirdIsWaived ? 4000 * MS : MINUTE + 1000 * MS);
    Trio.Fate acknowledged = trio.change(B);
    long waiver = trio.sites[A].replica.waiver();
    trio.witnesses[B] = Position.START;
    trio.restart(B, 0, false);
    trio.run(2000 * MS);
    trio.waive(C, A, B);
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).isFalse();
    trio.waive(B, B);
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).isTrue();
    assertThat(trio.sites[B].values).contains(acknowledged.value);
    assertThat(trio.sites[A].replica.waiver()).isGreaterThan(waiver);
  }

  @Test
  void aRebootInTheFirstMinuteOfTheThirdsLossWaitsForAWaiver() {
    trio.cutOff[C] = true;
    trio.run(1000 * MS);
    trio.reboot(A);
    trio.run(2 * MINUTE);
    assertThat(trio.change(B).applied).isFalse();
    assertThat(trio.sites[A].replica.awaitedSites()).isEqualTo(1 << C);

    trio.waive(C, A, B);
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).isTrue();
  }

  /**
   * The waiver stands for any way in which A and C could go on. B and the image are the same in
   * both histories, so the reboot that needs no operator in one loses a change in the other.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuspendedSiteAndOneSurvivorCannotGoOnUnlessTheOtherStaysOff(boolean goOn) {
    trio.cutOff[C] = true;
    trio.run(MINUTE + 1000 * MS);
    trio.cutOff[B] = true;
    trio.run(1000 * MS);
    List<byte[]> image = List.copyOf(trio.sites[A].disk);
    trio.cutOff[C] = false;
    trio.run(2 * MINUTE);
    assertThat(trio.sites[A].replica.awaitedSites()).isEqualTo(1 << B);
    if (goOn) {
      trio.waive(B, A, C);
    }
    trio.run(4000 * MS);
    Trio.Fate change = trio.change(A);
    assertThat(change.applied).isEqualTo(goOn);

    trio.cutOff[C] = true;
    trio.witnesses[A] = Position.START;
    trio.insert(A, image, false);
    trio.run(1000 * MS);
    trio.cutOff[B] = false;
    trio.run(4000 * MS);
    assertThat(trio.change(B).applied).as("a change after the reboot").isTrue();
    assertThat(trio.sites[B].values).doesNotContain(change.value);
  }
}
