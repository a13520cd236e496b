package io.kestrel.state.eps;

import static io.kestrel.state.eps.Phones.FIRST;
import static io.kestrel.state.eps.Phones.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Feed.Scope;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Provision;
import io.kestrel.state.table.Journal;
import io.kestrel.state.table.SubscriberTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Phones keep moving, so that the ring turns over several times in each scan of the rows. */
class BusyFeedTest implements Journal.Clock {
  private static final int PHONES = 3000;
  private static final FeedPage.Size PAGE = new FeedPage.Size(48 << 10, 20);
  private static final int PAGES_A_SCAN = PHONES / PAGE.rows();
  private static final int MOVES_A_PAGE = 100;
  private static final int MORE_THAN_A_RING = 6000;

  private final Phones phones = new Phones();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, String> truth = new HashMap<>();
  private final Map<Long, String> known = new HashMap<>();
  private final List<Long> rows = new ArrayList<>();
  private FeedPosition position = FeedPosition.NOW;
  private boolean onlyRows;

  @ParameterizedTest
  @EnumSource(names = {"REGISTRATIONS", "BACKUP"})
  void aReaderThatFellBehindIsCurrentAfterOneScan(Scope scope) {
    fallBehind(scope);

    assertThat(pagesUntilCurrent(scope)).isEqualTo(PAGES_A_SCAN);
    assertThat(known).isEqualTo(truth);
    move(MOVES_A_PAGE);
    assertThat(read(scope).missed()).as("it is back at the events").isFalse();
  }

  @Test
  void aSecondPauseCostsOneMoreScan() {
    fallBehind(Scope.BACKUP);
    for (int page = 0; page < 50; page++) {
      read(Scope.BACKUP);
    }
    move(MORE_THAN_A_RING);

    assertThat(pagesUntilCurrent(Scope.BACKUP)).isEqualTo(2 * PAGES_A_SCAN - 50);
    assertThat(known).isEqualTo(truth);
  }

  @Test
  void aBackupThatRestoresNoMovesIsSentNone() {
    onlyRows = true;
    fallBehind(Scope.BACKUP);

    assertThat(pagesUntilCurrent(Scope.BACKUP)).isEqualTo(PAGES_A_SCAN);
    assertThat(known).isEmpty();
  }

  @Test
  void aScanSparesTheNeighboursOfARowThatWasTouched() {
    IntStream.range(0, 100).forEach(phones::add);
    read(Scope.BACKUP);
    phones.reload(); // The events are gone.
    SubscriberTable table = phones.state().subscribers;
    phones.sweep();
    table.touch(table.find(Phones.imsi(7)));

    while (read(Scope.BACKUP).more()) {}
    assertThat(rows).containsExactly(Phones.imsi(7));
  }

  @Override
  public long nowNanos() {
    return 0;
  }

  @Override
  public boolean isPrompt() {
    return true;
  }

  private void fallBehind(Scope scope) {
    for (int phone = 0; phone < PHONES; phone++) {
      phones.add(phone);
    }
    read(scope);
    move(MORE_THAN_A_RING);
  }

  private int pagesUntilCurrent(Scope scope) {
    int pages = 1;
    for (; read(scope).more() && pages < 4 * PAGES_A_SCAN; pages++) {
      move(MOVES_A_PAGE);
    }
    return pages;
  }

  private void move(int times) {
    for (int move = 0; move < times; move++) {
      int phone = random.nextInt(PHONES);
      Host mme = FIRST.name().equals(truth.get(Phones.imsi(phone))) ? SECOND : FIRST;
      phones.register(phone, mme, 0);
      truth.put(Phones.imsi(phone), mme.name());
    }
  }

  private Feed.Changes read(Scope scope) {
    var read = new Feed.Read(0, scope, position, onlyRows);
    EpsPart eps = phones.state().eps;
    eps.watch(read, phones.index(), 256 << 10, this);
    Feed.Changes changes =
        new FeedPage(
                eps,
                read,
                PAGE,
                phones.index(),
                0,
                row -> eps.records.scan(new Provision.Scan(0, row, 1, true, true), _ -> 0))
            .build(1);
    for (FeedEvent.Dated dated : changes.events()) {
      switch (dated.event()) {
        case FeedEvent.Registration now -> known.put(now.imsi(), now.mme());
        case FeedEvent.Location now -> known.put(now.imsi(), now.mme().getFirst().host().name());
        case FeedEvent.Row row -> rows.add(row.imsi());
        default -> {}
      }
    }
    position = changes.next();
    return changes;
  }
}
