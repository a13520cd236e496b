package io.kestrel.state.eps;

import static io.kestrel.protocol.Refusal.STRAGGLER;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Selection;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Surcharge;
import io.kestrel.protocol.SwapIntent;
import io.kestrel.protocol.WriteDate;
import io.kestrel.state.Logged;
import io.kestrel.state.PartitionMachine;
import io.kestrel.state.Snapshots;
import io.kestrel.state.entry.Command;
import io.kestrel.state.entry.EntryTimes;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write whose agent has died may still be on its way, and each later write must void it. */
class LateWritesTest {
  private static final long IMSI = Digits.pack("001010000000001");
  private static final Subscriber ALICE =
      new Subscriber(
          IMSI, Digits.NONE, new byte[Subscriber.KEYS_BYTES], 0, 0, "default", false, List.of());

  private static final Subscriber BARRED =
      new Subscriber(IMSI, Digits.NONE, ALICE.keys(), 0, 0, "default", true, List.of());

  private final PartitionMachine machine = Logged.newMachine();
  private Level level = Level.LATEST;
  private long index;

  @Test
  void aPutThatChangesNothingVoidsALateDeletion() {
    call(new Provision.Put(ALICE, 0));
    assertThat(call(new Provision.Put(ALICE, 1))).isEqualTo(new Answer.Stored(2, false));
    assertThat(call(new Provision.Delete(IMSI, 1))).isEqualTo(Refusal.CONFLICT.answer());
  }

  @Test
  void aDeletionThatFindsNobodyVoidsALateCreation() {
    assertThat(call(new Provision.Delete(IMSI, 0))).isEqualTo(Refusal.USER_UNKNOWN.answer());
    assertThat(call(new Provision.Put(ALICE, 0))).isEqualTo(Refusal.CONFLICT.answer());
    assertThat(machine.state().provisioned()).isZero();
  }

  /** After a restore or a waiver, the version that a write has read may be another record's. */
  @Test
  void aWriteReplacesOnlyTheRecordThatItHasRead() {
    call(new Maintenance.RaiseSurcharge(0, Surcharge.NONE.plus(1 << 25), false));
    assertThat(put(ALICE, WriteDate.PROMPT.over(BARRED))).isEqualTo(Refusal.CONFLICT.answer());
    assertThat(put(ALICE, WriteDate.PROMPT.over(null))).isEqualTo(new Answer.Stored(1, true));
    for (WriteDate lost : List.of(WriteDate.PROMPT.over(BARRED), WriteDate.PROMPT.over(null))) {
      assertThat(put(BARRED, lost)).isEqualTo(Refusal.CONFLICT.answer());
      assertThat(call(new Provision.Delete(IMSI, 1, Provision.Delete.NO_SEQ, false, lost)))
          .isEqualTo(Refusal.CONFLICT.answer());
    }
    assertThat(put(BARRED, WriteDate.PROMPT.over(ALICE))).isEqualTo(new Answer.Stored(2, false));
    assertThat(machine.state().eps.records.items(Selection.EVERYTHING.withUse(), Level.V7).inUse())
        .containsExactly(Profile.DEFAULT.ref());
  }

  @Test
  void earlierEntriesStillLiftVersionsAfterARestore() {
    level = Level.V6;
    call(new Maintenance.RaiseSurcharge(0, Surcharge.NONE.plus(1 << 25), false));
    assertThat(call(new Provision.Put(ALICE, 0))).isEqualTo(new Answer.Stored(400_001, true));
  }

  @Test
  void aTombstoneKeepsItsSeqWhetherOrNotItFindsASubscriber() {
    assertThat(call(new Provision.Delete(IMSI, 0, 5_000_000))).isEqualTo(Answer.DONE);
    assertThat(call(new Provision.Put(ALICE, 0))).isEqualTo(Refusal.CONFLICT.answer());
    call(new Provision.Put(ALICE, 1));
    assertThat(machine.state().subscribers.offset(0)).isGreaterThan(5_000_000);
    assertThat(call(new Provision.Delete(IMSI, 1, 9_000_000))).isEqualTo(Refusal.CONFLICT.answer());
    assertThat(call(new Provision.Delete(IMSI, 2, 9_000_000))).isEqualTo(Answer.DONE);
    assertThat(machine.state().subscribers.offset(0)).isGreaterThan(9_000_000);
    assertThat(machine.state().provisioned()).isZero();
  }

  @Test
  void aClosedProfileStaysButTakesNobodyUntilItIsPutAgain() {
    var gold = new Profile("gold", 1, 1, 0, true, true, 0, List.of());
    var taker = new Subscriber(IMSI, Digits.NONE, ALICE.keys(), 0, 0, "gold", false, List.of());
    var close = new Provision.DeleteProfile(0, "gold", true);
    call(new Provision.PutProfile(0, gold));
    assertThat(call(close)).isEqualTo(Answer.DONE);
    assertThat(machine.state().eps.records.items(Selection.EVERYTHING.withUse(), Level.V7))
        .extracting(Answer.Items::items, Answer.Items::inUse, Answer.Items::closed)
        .containsExactly(List.of(Profile.DEFAULT, gold), List.of(), List.of(gold.ref()));
    assertThat(call(new Provision.Put(taker, 0))).isEqualTo(Refusal.UNKNOWN_PROFILE.answer());
    call(new Provision.PutProfile(0, gold));
    assertThat(call(new Provision.Put(taker, 0))).isInstanceOf(Answer.Stored.class);
    assertThat(call(close)).isEqualTo(Refusal.CONFLICT.answer());
  }

  @Test
  void entriesOfEarlierReleasesReplayAsTheyWereApplied() {
    callAsEarlier(new Provision.Delete(IMSI, 0));
    callAsEarlier(new Provision.Put(ALICE, 0));
    assertThat(callAsEarlier(new Provision.Put(ALICE, 1))).isEqualTo(new Answer.Stored(1, false));
  }

  @Test
  void aLateWriteYieldsToAPutOrADeletionSinceItsDate() {
    call(new Provision.Put(ALICE, 0));
    var date = new WriteDate(index, WriteDate.NOBODY);
    call(new Provision.Put(BARRED, 1));
    Snapshots.copy(machine, machine);
    assertThat(put(ALICE, date)).isEqualTo(STRAGGLER.answer());
    assertThat(call(new Provision.Delete(IMSI, 2, Provision.Delete.NO_SEQ, false, date)))
        .isEqualTo(STRAGGLER.answer());

    date = new WriteDate(index, WriteDate.NOBODY);
    assertThat(call(new Provision.Delete(IMSI, 2, Provision.Delete.NO_SEQ, false, date)))
        .isEqualTo(Answer.DONE);
    assertThat(put(ALICE, date)).isEqualTo(STRAGGLER.answer());
  }

  @Test
  void aWriteThatChangedNothingOvertakesToo() {
    assertThat(call(new Provision.Delete(IMSI, 0))).isEqualTo(Refusal.USER_UNKNOWN.answer());
    assertThat(put(ALICE, new WriteDate(0, WriteDate.NOBODY))).isEqualTo(STRAGGLER.answer());
    put(BARRED, WriteDate.PROMPT);
    var date = new WriteDate(index, WriteDate.NOBODY);
    put(BARRED, WriteDate.PROMPT);
    assertThat(put(ALICE, date)).isEqualTo(STRAGGLER.answer());
  }

  @Test
  void aLoadPassesItsOwnRowsButNoRowOfItHidesAnothersWrite() {
    var load = new WriteDate(0, 7);
    put(BARRED, load);
    assertThat(put(ALICE, load)).isInstanceOf(Answer.Stored.class);
    assertThat(put(BARRED, new WriteDate(0, 8))).isEqualTo(STRAGGLER.answer());
    put(BARRED, WriteDate.PROMPT);
    assertThat(put(BARRED, load)).as("it changes nothing").isInstanceOf(Answer.Stored.class);
    assertThat(put(ALICE, load)).isEqualTo(STRAGGLER.answer());
  }

  @Test
  void belowLevel7NoWriteYieldsOrLeavesItsIndex() {
    level = Level.V6;
    put(BARRED, WriteDate.PROMPT);
    assertThat(put(ALICE, new WriteDate(0, 7))).isInstanceOf(Answer.Stored.class);
    assertThat(machine.state().subscribers.lastWrites.rows.size()).isZero();
  }

  private Answer put(Subscriber wanted, WriteDate date) {
    return call(new Provision.Put(wanted, machine.state().eps.records.version(IMSI), false, date));
  }

  /** Its steps take a SIM out of service, and put another in. */
  @Test
  void aSwapOutlastsARestart() {
    var intent = new SwapIntent(IMSI, 1, IMSI + 1, 1);
    assertThat(SwapIntent.Step.values())
        .allMatch(step ->
            new Command.Call(0, new Provision.Swap(intent, step, false, null, 0, WriteDate.PROMPT))
                .needsDurableCommit());
  }

  /** A lone site reads the profile to decide on a vector, also after a restart. */
  @Test
  void aProfileChangeOutlastsARestart() {
    assertThat(
            List.of(
                new Provision.PutProfile(0, Profile.DEFAULT), new Provision.DeleteProfile(0, "")))
        .allMatch(change -> new Command.Call(0, change).needsDurableCommit());
  }

  private Answer call(Request.Change request) {
    byte[] entry = Logged.proposal(new Command.Call(0, request), level);
    new EntryTimes(index, false, index, index).writeInto(entry, 0);
    return machine.apply(++index, new Decoder(entry));
  }

  private Answer callAsEarlier(Request.Change request) {
    byte[] entry = Logged.earlierEntry(index, false, true, new Command.Call(0, request));
    return machine.apply(++index, new Decoder(entry));
  }
}
