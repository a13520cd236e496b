package io.kestrel.state.notice;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Host;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.entry.EntryTimes;
import io.kestrel.state.entry.Settlement;
import io.kestrel.state.table.Epochs;
import io.kestrel.state.table.ShardTables;
import io.kestrel.store.Memory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OwedNoticesTest {
  private static final long ALICE = 1;
  private static final Host MME = host(1);
  private static final long ROUTE = 2;
  private static final long OTHER_ROUTE = 4;

  private final ShardTables tables = new ShardTables(new Memory(), new Epochs.Rules(1 << 14, 16));
  private final NoticeEvents heard = new NoticeEvents();
  private final OwedNotices notices = new OwedNotices(tables, heard);
  private long index = 10;
  private long quietIndex;
  private int servingSites = 0b111;

  @Test
  void theDebtsThatOneEntryAddsAreToldApart() {
    apply(_ -> {
      owe(notices, ALICE, MME, ROUTE);
      Owed first = notices.of(ALICE).getFirst();
      owe(notices, ALICE, host(2), ROUTE);
      notices.remove(ALICE, first.id());
    });
    assertThat(notices.of(ALICE)).extracting(Owed::target).containsExactly(host(2));
  }

  @Test
  void anRtrIsReaddressedInTheEntryThatOwesItAndAPnr() {
    apply(_ -> {
      notices.oweInIms(ALICE, Owed.Kind.TERMINATION, host(2), 0, ROUTE, 0, Withdrawn.NOTHING);
      Owed rtr = notices.of(ALICE).getFirst();
      notices.oweInIms(ALICE, Owed.Kind.NOTIFICATION, host(3), 0, ROUTE, 0, Withdrawn.NOTHING);
      assertThat(notices.scscfs.readdress(entry(), rtr, host(4))).isTrue();
    });
    assertThat(notices.of(ALICE))
        .extracting(Owed::target)
        .containsExactlyInAnyOrder(host(3), host(4));
  }

  /** A replica that has loaded a snapshot may have them in any order. */
  @Test
  void twoRtrsThatAreCalledForGetTheSameIdsWhateverTheOrderOfTheirRows() {
    servingSites = 0;
    for (long topic : List.of(1L, 2L)) {
      apply(_ ->
          notices.oweInIms(ALICE, Owed.Kind.TERMINATION, MME, topic, ROUTE, 0, Withdrawn.NOTHING));
    }
    var reversed = new OwedNotices(tables, new NoticeEvents());
    reversed.lastId = notices.lastId;
    notices.saved.all().toList().reversed().forEach(reversed.saved::load);
    servingSites = 0b111;
    apply(replica -> replica.scscfs.await(entry(), ALICE, MME.key()));
    applyAt(reversed, replica -> replica.scscfs.await(entry(), ALICE, MME.key()));
    assertThat(heard.copies).hasSize(2);
    assertThat(reversed.of(ALICE)).isEqualTo(notices.of(ALICE));
  }

  @Test
  void freshCancelsAreFoundAfterTheirRingHasGrownAndShrunk() {
    for (long imsi = 1; imsi <= 6000; imsi++) {
      long phone = imsi;
      long carrier = Carrier.of(ROUTE, 0);
      apply(_ -> notices.cancelAfresh(phone, host((int) phone), carrier, 0, false));
      for (long id = 1; imsi == 5900 && id <= 5800; id++) {
        end(id, CopyOutcome.ACCEPTED);
      }
    }
    assertThat(notices.size()).isEqualTo(200);
    assertThat(notices.table.size()).as("none has needed a row").isZero();
    for (int imsi = 1; imsi <= 6000; imsi++) {
      assertThat(notices.blocks(imsi, host(imsi).key(), OTHER_ROUTE, 0)).isEqualTo(imsi > 5800);
    }
    assertThat(notices.size()).isEqualTo(200);
  }

  @Test
  void aCopyBehindItsUlaEndsWithItsAnswerAndBlocksOnlyOtherRoutes() {
    cancel(ROUTE);
    assertThat(heard.copies).containsExactly(Carrier.of(ROUTE, 0));
    assertThat(blocks(ROUTE)).isFalse();
    assertThat(blocks(OTHER_ROUTE)).isTrue();
    end(CopyOutcome.ACCEPTED);
    assertThat(notices.size()).isZero();
  }

  @Test
  void aCopyThroughARelayBlocksEveryRouteAndIsRepeatedOnceItsUlaIsQuiet() {
    cancel(ROUTE | Carrier.RELAYED);
    assertThat(blocks(ROUTE | Carrier.RELAYED)).isTrue();
    end(CopyOutcome.ACCEPTED);
    assertThat(heard.waits).containsExactly(CopyOutcome.ACCEPTED);
    assertThat(blocks(ROUTE | Carrier.RELAYED)).isFalse();
    quietIndex = index;
    Settlement batch = new Settlement(0);
    batch.claims.add(new Settlement.Claim(ALICE, notices.lastId, OTHER_ROUTE));
    batch.claims.add(batch.claims.getFirst());
    settle(batch);
    assertThat(heard.copies).hasSize(2).endsWith(Carrier.of(OTHER_ROUTE, 1));
    end(CopyOutcome.ACCEPTED);
    assertThat(notices.size()).isZero();
  }

  @Test
  void aReturnClearsTheDebtAndKeepsTheCopyUntilItIsQuiet() {
    cancel(ROUTE);
    long copyIndex = index;
    apply(_ -> notices.onReturn(ALICE, MME.key(), Carrier.of(ROUTE, 0), quietIndex));
    assertThat(notices.of(ALICE)).isEmpty();
    assertThat(copyOf(notices).blocks(ALICE, MME.key(), OTHER_ROUTE, 0)).isTrue();
    assertThat(copyOf(notices).of(ALICE)).isEmpty();
    quietIndex = copyIndex;
    apply(_ -> {});
    assertThat(notices.size()).isZero();
  }

  @Test
  void aNewDebtWaitsForTheLiveCopyWhoseAnswerDoesNotEndIt() {
    cancel(ROUTE);
    long first = notices.lastId;
    cancel(ROUTE);
    assertThat(heard.copies).hasSize(1);
    end(CopyOutcome.ACCEPTED);
    assertThat(heard.copies).hasSize(2);
    end(first, CopyOutcome.ACCEPTED);
    assertThat(notices.size()).isEqualTo(1);
  }

  @Test
  void aSiteThatDoesNotServeGetsNoCopy() {
    servingSites = 0b100;
    cancel(ROUTE);
    assertThat(heard.copies).containsExactly(Carrier.of(Carrier.ANY_ROUTE, 2));
  }

  @Test
  void anEntryOfAnEarlierFormatAuthorisesNothing() {
    servingSites = 0;
    cancel(ROUTE);
    assertThat(heard.copies).isEmpty();
    assertThat(notices.of(ALICE)).extracting(Owed::id).containsExactly(1L);
  }

  @Test
  void evidenceFindsItsCopyAmongVeryHighIds() {
    notices.lastId = (1L << 40) - 2;
    cancel(ROUTE);
    long id = notices.lastId;
    apply(_ -> owe(notices, ALICE + 1, MME, ROUTE));
    end(id, CopyOutcome.ACCEPTED);
    assertThat(notices.saved.all().toList()).extracting(Owed::imsi).containsExactly(ALICE + 1);
  }

  @Test
  void aReplicaThatLoadsSnapshotsAgreesWithOneThatDoesNotWhileBothFillAndDrain() {
    var random = new Random(1);
    OwedNotices other = copyOf(notices);
    Set<List<Long>> debts = new HashSet<>();
    List<Integer> sizes = new ArrayList<>();
    for (int step = 1; step <= 60_000; step++) {
      long imsi = random.nextInt(2000);
      Host mme = host(random.nextInt(4));
      boolean owes = random.nextInt(10) < (step / 10_000 % 3 == 0 ? 9 : 0);
      Consumer<OwedNotices> change =
          owes
              ? each -> owe(each, imsi, mme, ROUTE)
              : each -> each.onReturn(imsi, mme.key(), 0, quietIndex);
      var _ = owes ? debts.add(List.of(imsi, mme.key())) : debts.remove(List.of(imsi, mme.key()));
      quietIndex = ++index - 3000;
      for (OwedNotices each : List.of(notices, other)) {
        applyAt(each, change);
      }
      if (step % 2500 == 0) {
        assertThat(new HashSet<>(other.saved.all().toList()))
            .isEqualTo(new HashSet<>(notices.saved.all().toList()));
        assertThat(other.saved.copies()).isEqualTo(notices.saved.copies());
        sizes.add(notices.size());
        other = copyOf(other);
      }
      assertThat(notices.of(imsi).stream().anyMatch(owed -> owed.target().equals(mme)))
          .isEqualTo(debts.contains(List.of(imsi, mme.key())));
    }
    assertThat(sizes).anyMatch(size -> size > 4096).anyMatch(size -> size < 1000);
  }

  @Test
  void forgetsOnePeerAlone() {
    servingSites = 0;
    for (int each = 0; each < 10_000; each++) {
      long imsi = each / 2;
      Host mme = host(each % 2);
      apply(_ -> owe(notices, imsi, mme, ROUTE));
    }
    assertThat(notices.forget(host(0).key(), entry())).isEqualTo(5000);
    assertThat(notices.saved.all().toList())
        .hasSize(5000)
        .allMatch(one -> one.target().equals(host(1)));
    assertThat(notices.forget(host(1).key(), entry())).isEqualTo(5000);
    assertThat(notices.bytes()).isZero();
  }

  @Test
  void aForgottenMmeThatReturnsMayStillHaveAUlaOnItsWay() {
    cancel(ROUTE | Carrier.RELAYED);
    end(CopyOutcome.ACCEPTED);
    assertThat(notices.forget(MME.key(), entry())).isOne();
    long carrier = Carrier.of(OTHER_ROUTE, 0);
    assertThat(notices.onReturn(ALICE, MME.key(), carrier, quietIndex)).isTrue();
    assertThat(notices.onReturn(ALICE, MME.key(), carrier, index)).isFalse();
  }

  private void cancel(long route) {
    apply(_ -> owe(notices, ALICE, MME, route));
  }

  private void owe(OwedNotices to, long imsi, Host mme, long route) {
    to.owe(imsi, Owed.Kind.CANCEL, mme, Carrier.of(route, 0), index - 1, Withdrawn.NOTHING);
  }

  private boolean blocks(long route) {
    return notices.blocks(ALICE, MME.key(), route, 0);
  }

  private void end(CopyOutcome outcome) {
    end(notices.lastId, outcome);
  }

  private void end(long id, CopyOutcome outcome) {
    Settlement batch = new Settlement(1);
    batch.addEnd(id, outcome);
    settle(batch);
  }

  private void settle(Settlement batch) {
    Settlement read = Settlement.decode(new Decoder(Encoder.bytesOf(batch)));
    apply(_ -> notices.settle(entry(), read));
  }

  private void apply(Consumer<OwedNotices> change) {
    index++;
    applyAt(notices, change);
  }

  private void applyAt(OwedNotices replica, Consumer<OwedNotices> change) {
    replica.beginEntry(entry());
    change.accept(replica);
    replica.endEntry(entry());
  }

  private Applying entry() {
    byte[] times = EntryTimes.reserve(new Encoder(), 0, 0).toBytes();
    new EntryTimes(index, false, 0, quietIndex, 0, servingSites).writeInto(times, 0);
    var entry = new Applying();
    var _ = EntryTimes.read(new Decoder(times), entry);
    entry.begin(index, 1, Level.LATEST);
    return entry;
  }

  private OwedNotices copyOf(OwedNotices original) {
    OwedNotices copy = new OwedNotices(tables, new NoticeEvents());
    copy.lastId = original.lastId;
    original.saved.all().toList().forEach(copy.saved::load);
    original.saved.copies().forEach(copy.saved::load);
    return copy;
  }

  private static Host host(int number) {
    return new Host("mme" + number, "realm");
  }
}
