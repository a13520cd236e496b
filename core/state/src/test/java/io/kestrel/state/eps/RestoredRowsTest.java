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
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.state.table.ShardTables;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a restore's writes do to a row that exists already. */
class RestoredRowsTest {
  private static final long NUMBER = Digits.pack("4477");
  private static final ShSubscription WISH =
      new ShSubscription(
          SECOND, "tel:+4477", ShSubscription.Data.IMS_USER_STATE, "", ShSubscription.NEVER);

  private final Phones phones = new Phones();

  @Test
  void oneThatIsWrittenTwiceGetsItsMmeThoughItOwesAPnr() {
    restore(WISH);
    restore();
    assertThat(phones.targets(1)).containsExactly(SECOND);
    phones.call(new Maintenance.Suspect(0, List.of(FIRST)));

    locate(1, FIRST);

    assertThat(phones.route(1)).asString().contains(FIRST.name());
  }

  @Test
  void aTombstoneOverATombstoneEndsNoKeys() {
    phones.add(1);
    phones.delete(1);
    long deletion = phones.state().endedKeysIndex(imsi(1));

    assertThat(phones.call(new Provision.Delete(imsi(1), 0, 7))).isEqualTo(Answer.DONE);

    assertThat(phones.state().endedKeysIndex(imsi(1))).isEqualTo(deletion);
  }

  @Test
  void aCancelThatAReplacedMmeHasMissedIsStillOwed() {
    var lost = new Phones();
    lost.add(1);
    lost.register(1, FIRST, 0);
    lost.register(1, SECOND, 0);
    lost.answer(1, CopyOutcome.UNWRITTEN);
    lost.reload();
    List<Uncancelled> saved =
        lost.state()
            .eps
            .records
            .scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0)
            .uncancelled();

    List.of(1, 2).forEach(phones::add);
    phones.register(2, FIRST, 0);
    for (Uncancelled owed : saved) {
      List.of(1, 2).forEach(phone -> phones.call(new Maintenance.Renew(imsi(phone), owed.debt())));
    }
    assertThat(phones.targets(1)).containsExactly(FIRST);
    assertThat(phones.notices(1)).containsExactly(new Notice.Cancel(false));
    assertThat(phones.owed(2)).as("for a phone that has returned").isEmpty();
  }

  @Test
  void aFullTableOfMmesRefusesARegistration() {
    phones.call(new Maintenance.Suspect(0, List.of()));
    for (int phone = 0; phone <= ShardTables.MAX_MMES; phone++) {
      phones.add(phone);
      boolean done = locate(phone, new Host("mme" + phone, "realm")).equals(Answer.DONE);

      assertThat(phones.state().eps.registrations.hasMme(imsi(phone))).isEqualTo(done);
    }
  }

  @Test
  void aSubscriptionThatTheBackupLacksEnds() {
    restore(WISH);

    restore();

    assertThat(phones.state().ims.dataOf(0).subscriptions()).isEmpty();
  }

  @Test
  void theCutOffsThatAwaitedARangesResetStillDo() {
    var lost = new Phones();
    List.of(1, 2, 3, 4).forEach(lost::add);
    List.of(1, 3).forEach(lost::bar);
    lost.call(new Maintenance.Cancel(imsi(2)));
    lost.add(3);
    Answer.Page backup =
        lost.state().eps.records.scan(new Provision.Scan(0, 0, 9, true, true), _ -> 0);
    backup.subscribers().forEach(row -> phones.call(new Provision.Put(row.subscriber(), 0)));
    phones.call(new Maintenance.Suspect(0, List.of(FIRST)));
    backup
        .uncancelled()
        .forEach(owed ->
            owed.imsis()
                .forEach(imsi -> phones.call(new Maintenance.Cancel(imsi, List.of(owed.mme())))));
    assertThat(phones.state().notices.size()).isZero();

    phones.call(
        new Maintenance.Suspect(0, List.of(FIRST), List.of(ImsiRange.of("00101", "00101"))));

    assertThat(List.of(1, 2, 3, 4))
        .filteredOn(phone -> phones.targets(phone).contains(FIRST))
        .containsExactly(1, 2);
  }

  @Test
  void aPnrThatWasOwedStillIs() {
    restore(WISH);
    restore();

    Phones heir = phones.restored();

    assertThat(heir.targets(1)).as("the notices owed").isEqualTo(phones.targets(1));
    assertThat(heir.targets(1)).containsExactly(SECOND);
  }

  @Test
  void soIsACancelThatFailedBeforeLevel8() {
    phones.level = Level.V7;
    phones.add(1);
    phones.register(1, FIRST, 0);
    phones.register(1, SECOND, 0);
    phones.answer(1, CopyOutcome.UNWRITTEN);
    phones.level = Level.LATEST;
    phones.sweep();

    assertThat(phones.restored().targets(1)).containsExactly(FIRST);
  }

  private Answer locate(int phone, Host mme) {
    return phones.call(
        new Maintenance.Locate(0, new ServingNode(mme, NUMBER), List.of(imsi(phone))));
  }

  private void restore(ShSubscription... wishes) {
    var row =
        new Subscriber(
            imsi(1), NUMBER, new byte[Subscriber.KEYS_BYTES], 0, 0, "default", false, List.of());
    var data = new ImsData(null, Digits.NONE, List.of(), List.of(wishes));
    assertThat(
            phones.call(
                new Provision.Put(
                    row.withImsData(data), phones.state().eps.records.version(imsi(1)))))
        .isInstanceOf(Answer.Stored.class);
  }
}
