package io.kestrel.admin.operate;

import io.kestrel.admin.cluster.CatalogueCalls;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.admin.cluster.Rounds;
import io.kestrel.api.ApiException;
import io.kestrel.backup.BackupWriter;
import io.kestrel.client.HalfSwaps;
import io.kestrel.client.Round;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.FeedEvent;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Selection;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Uncancelled;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Copies every subscriber into a backup, each after the items that it names. */
final class BackupScan {
  /** Each page waits a wide-area round trip. */
  private static final int PARTITIONS_AT_ONCE = 32;

  private static final int READS_OF_A_PAGE = 10;

  private record Reading(Provision.Scan scan, Supplier<Answer> answer) {}

  private final Function<List<? extends Request>, List<Answer>> ask;
  private final Function<Provision.Scan, Supplier<Answer>> askInTurn;
  private final int partitions;
  private final BackupWriter backup;
  private final UnaryOperator<Subscriber> mark;
  private final Set<Item.Ref> written = new HashSet<>();
  private final Set<Host> owed = new LinkedHashSet<>();

  BackupScan(
      Function<List<? extends Request>, List<Answer>> ask,
      Function<Provision.Scan, Supplier<Answer>> askInTurn,
      int partitions,
      BackupWriter backup,
      UnaryOperator<Subscriber> mark) {
    this.ask = ask;
    this.askInTurn = askInTurn;
    this.partitions = partitions;
    this.backup = backup;
    this.mark = mark;
  }

  void copy(HalfSwaps halves) throws IOException {
    copyCatalogue(IntStream.range(0, partitions));
    Deque<Provision.Scan> due = new ArrayDeque<>();
    IntStream.range(0, partitions).forEach(partition -> due.add(scan(partition, 0)));
    Deque<Reading> open = new ArrayDeque<>();
    while (!due.isEmpty() || !open.isEmpty()) {
      while (!due.isEmpty() && open.size() < PARTITIONS_AT_ONCE) {
        Provision.Scan scan = due.remove();
        open.add(new Reading(scan, askInTurn.apply(scan)));
      }
      Reading oldest = open.remove();
      Answer.Page page = withItsItems(oldest.scan, oldest.answer.get());
      backup.writeSubscribers(marked(page, halves::mend), page.deleted());
      copyMmes(page);
      backup.writeWithheld(page.withheld());
      if (page.nextRow() >= 0) {
        due.add(scan(oldest.scan.partition(), page.nextRow()));
      }
    }
  }

  /** Brings the rows, which were read at different times, to one moment. */
  void copyAgain(Rounds sinceTheStart) throws IOException {
    for (boolean whole = false; !whole; ) {
      Round round = sinceTheStart.next();
      copy(round);
      if (!hasItemsOf(round.rows())) {
        copyCatalogue(IntStream.range(0, partitions));
      }
      whole = round.whole();
    }
  }

  /** Returns the MMEs that are owed the cancels which it has copied. */
  Set<Host> finish() throws IOException {
    copyCatalogue(IntStream.range(0, partitions));
    owed.removeIf(Uncancelled::awaitsReset);
    return owed;
  }

  /** For a piece of a continuous backup, which must also show what has been deleted. */
  void copyWholeCatalogue() throws IOException {
    copyCatalogue(IntStream.range(0, partitions));
    backup.writeCatalogue(written);
  }

  void copy(Round round) throws IOException {
    backup.rewriteSubscribers(
        marked(round.rows(), SubscriberState::subscriber), round.rows().deleted());
    for (Feed.Changes answer : round.answers()) {
      List<FeedEvent.Location> moves = Round.locationsIn(answer);
      if (!moves.isEmpty()) {
        backup.writeRegistrations(moves);
      }
    }
    copyMmes(round.rows());
    backup.writeWithheld(round.rows().withheld());
  }

  private List<Subscriber> marked(Answer.Page page, Function<SubscriberState, Subscriber> record) {
    return page.subscribers().stream().map(record).map(Subscriber::unreserved).map(mark).toList();
  }

  private void copyMmes(Answer.Page page) throws IOException {
    backup.writeRegistrations(
        page.subscribers().stream()
            .map(row ->
                new FeedEvent.Location(
                    row.subscriber().imsi(),
                    row.servingNode(),
                    row.purged(),
                    0,
                    row.activity().visit()))
            .toList());
    backup.writeWaiting(page.subscribers());
    if (!page.uncancelled().isEmpty()) {
      backup.writeUncancelled(page.uncancelled());
      page.uncancelled().stream()
          .filter(Uncancelled::isCutOff)
          .forEach(debts -> owed.add(debts.mme()));
    }
  }

  /** A profile that is gone before it can be read has lost its rows, so the page is read again. */
  private Answer.Page withItsItems(Provision.Scan scan, Answer first) throws IOException {
    Answer answer = first;
    for (int reads = 0; reads < READS_OF_A_PAGE; reads++) {
      Answer.Page page = Refusals.expect(answer, Answer.Page.class);
      if (!hasItemsOf(page)) {
        copyCatalogue(IntStream.of(scan.partition()));
      }
      if (hasItemsOf(page)) {
        return page;
      }
      answer = ask.apply(List.of(scan)).getFirst();
    }
    throw new ApiException(ApiException.UNAVAILABLE, "profiles come and go too fast to be copied");
  }

  private boolean hasItemsOf(Answer.Page page) {
    return page.subscribers().stream()
        .allMatch(each -> written.containsAll(each.subscriber().plan().references()));
  }

  /**
   * A restore takes the last that was written. A profile that outlived what it names has changed
   * since it was read.
   */
  private void copyCatalogue(IntStream from) throws IOException {
    Map<Item.Ref, Item> read = CatalogueCalls.readAll(ask, from, Selection.EVERYTHING).items();
    List<Item> items =
        read.values().stream()
            .filter(item -> read.keySet().containsAll(item.references()))
            .toList();
    backup.writeItems(items);
    items.forEach(item -> written.add(item.ref()));
  }

  private static Provision.Scan scan(int partition, int row) {
    return new Provision.Scan(partition, row, Provision.Scan.MAX_ROWS, true, true);
  }
}
