package io.kestrel.state.eps;

import io.kestrel.codec.Encodable;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Feed.Scope;
import io.kestrel.protocol.FeedEvent.Kind;
import io.kestrel.protocol.FeedPosition;
import io.kestrel.protocol.FeedRecord;
import io.kestrel.protocol.Withheld;
import io.kestrel.state.table.Graves;
import io.kestrel.state.table.Journal;
import io.kestrel.state.table.Places;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.collections.IntHashSet;

/**
 * One answer to a reader of the change feed. It has the events after the reader's position, if the
 * {@link Journal} still has them all. Otherwise a scan gives the states of the rows that have
 * changed. The events go on meanwhile, so one scan is enough, however long it takes.
 */
public final class FeedPage {
  /** A page ends once it has so many bytes, or has taken a look at so many rows. */
  public record Size(int bytes, int rows) {}

  private final EpsPart state;
  private final SubscriberTable table;
  private final Places places;
  private final Journal journal;
  private final Feed.Read read;
  private final Scope scope;
  private final boolean wantsMoves;
  private final Size size;
  private final long appliedIndex;
  private final long nowNanos;
  private final IntFunction<Answer.Page> backupOf;
  private final Encoder out = new Encoder(0);

  /** A backup gets each row as it is now, so once is enough. */
  private final IntHashSet copied = new IntHashSet();

  private final List<Long> withheld;
  private boolean missed;
  private int scannedRows;

  /** {@code backupOf} gives what a backup holds of one of the {@link Places}. */
  public FeedPage(
      EpsPart state,
      Feed.Read read,
      Size size,
      long appliedIndex,
      long nowNanos,
      IntFunction<Answer.Page> backupOf) {
    this.state = state;
    this.read = read;
    this.size = size;
    this.appliedIndex = appliedIndex;
    this.nowNanos = nowNanos;
    this.backupOf = backupOf;
    table = state.subscribers;
    places = new Places(table);
    journal = table.journal;
    scope = read.scope();
    wantsMoves = scope != Scope.PROVISIONING && !read.onlyRows();
    // An agent of release 0.9.0 would not tell its reader whom we pass over.
    withheld = state.records.level().atLeast(Level.V10) ? state.withholding.withheld() : List.of();
  }

  /** {@code foundingId} tells this cluster's log from another's. */
  public Feed.Changes build(long foundingId) {
    int history = journal.history(foundingId);
    FeedPosition from = read.from();
    if (from.history() == FeedPosition.NO_HISTORY) {
      from = new FeedPosition(history, from.equals(FeedPosition.NOW) ? appliedIndex : from.index());
    }
    boolean reset =
        from.history() != history || Math.max(from.index(), from.scanIndex()) > appliedIndex;
    FeedPosition next;
    if (reset) {
      next = FeedPosition.START;
    } else if (from.scanIndex() != 0) {
      next = scan(from);
    } else if (!from.ahead() && hasEventsAfter(from.index())) {
      next = new FeedPosition(history, replay(from.index()));
    } else {
      next = scan(new FeedPosition(history, from.index(), appliedIndex, 0, false));
    }
    return new Feed.Changes(
        next,
        next.index() < appliedIndex,
        reset,
        missed,
        scannedRows,
        nowNanos,
        state.epochs.boundFor(0),
        state.items.digest(),
        out.toBytes(),
        state.epochs.surcharge(),
        state.subscribers.coverage.announced(),
        journal.swapIndex() > from.index(),
        state.records.level(),
        new Withheld(withheld, List.of()));
  }

  /** No event says what a subscriber is like once it is no longer withheld. */
  private boolean hasEventsAfter(long index) {
    return state.withholding.releasedAfter(index).isEmpty()
        && journal.provisioning.hasAllAfter(index)
        && (scope == Scope.PROVISIONING || journal.registrations.hasAllAfter(index));
  }

  /** Adds the events of whole entries, and returns the last entry that it has covered. */
  private long replay(long afterIndex) {
    long lastIndex = Math.min(appliedIndex, journal.provisioning.reach(afterIndex, size.bytes));
    byte[] ofRegistrations = {};
    if (scope != Scope.PROVISIONING) {
      lastIndex = Math.min(lastIndex, journal.registrations.reach(afterIndex, size.bytes));
      ofRegistrations = journal.registrations.after(afterIndex, lastIndex);
    }
    var provisioning = new FeedRecord(journal.provisioning.after(afterIndex, lastIndex));
    var registrations = new FeedRecord(ofRegistrations);
    long index = afterIndex;
    while (Math.min(provisioning.index(), registrations.index()) <= lastIndex) {
      // An entry that deletes a subscriber ends the registration first.
      FeedRecord event =
          registrations.index() <= provisioning.index() ? registrations : provisioning;
      if (event.index() > index && out.size() >= size.bytes) {
        return index;
      }
      index = event.index();
      if (scope != Scope.BACKUP) {
        if (isWanted(event.kind())) {
          event.copyTo(out);
        }
      } else if (event.imsi() != Digits.NONE) {
        boolean moved = event == registrations && event.kind() != Kind.ROW;
        addStates(event.imsi(), !moved, moved && wantsMoves);
      }
      event.advance();
    }
    return lastIndex;
  }

  /**
   * Adds the events since the scan's last page, and then the states of some changed rows. No older
   * event can thus follow a state. If the rings have lost events, the scan goes on without them,
   * and another follows for the rows that they were of.
   */
  private FeedPosition scan(FeedPosition from) {
    boolean ahead = from.ahead() || !hasEventsAfter(from.scanIndex());
    long scanIndex = ahead ? from.scanIndex() : replay(from.scanIndex());
    missed = out.size() > 0; // These events may follow a gap that the scan has yet to find.
    int place = ahead || scanIndex == appliedIndex ? addRows(from.row(), from.index()) : from.row();
    return place != Places.END
        ? new FeedPosition(from.history(), from.index(), scanIndex, place, ahead)
        : new FeedPosition(from.history(), scanIndex, 0, 0, ahead);
  }

  /** Looks at one row at least, and returns the place at which to go on. */
  private int addRows(int firstPlace, long afterIndex) {
    if (firstPlace == 0 && isCatalogueOwed(afterIndex)) {
      missed = true;
      add(Kind.CATALOGUE, Digits.NONE, _ -> {});
    }
    if (firstPlace == 0 && afterIndex >= 0) {
      // The reader may have heard of changes that were then discarded, even of a new subscriber.
      for (long imsi : state.withholding.releasedAfter(afterIndex)) {
        missed = true;
        addStates(imsi, true, wantsMoves);
      }
    }
    int place = places.from(firstPlace);
    for (boolean full = false; place != Places.END && !full; place = places.from(place + 1)) {
      try {
        addIfOwed(place, afterIndex);
      } catch (RuntimeException | StackOverflowError fault) {
        throw UnreadableException.at(places.imsiAt(place), fault);
      }
      full = ++scannedRows >= size.rows || out.size() >= size.bytes;
    }
    return place;
  }

  private void addIfOwed(int place, long afterIndex) {
    long imsi = places.imsiAt(place);
    if (isPassedOver(imsi)) {
      if (scope == Scope.BACKUP) {
        addSubscriber(imsi, place);
      }
      return;
    }
    int row = places.rowAt(place);
    if (row == SubscriberTable.NO_ROW
        ? isGraveOwed(places.graveAt(place), afterIndex)
        : isSubscriberOwed(row, afterIndex)) {
      missed = true;
      addSubscriber(imsi, place);
    }
    if (wantsMoves
        && row != SubscriberTable.NO_ROW
        && table.mayHaveMovedAfter(row, Math.max(0, afterIndex))) {
      missed = true;
      addRegistration(row);
    }
  }

  private void addStates(long imsi, boolean subscriber, boolean registration) {
    if (isPassedOver(imsi)) {
      if (subscriber && scope == Scope.BACKUP) {
        addSubscriber(imsi, places.search(imsi));
      }
      return;
    }
    try {
      if (subscriber) {
        addSubscriber(imsi, places.of(imsi));
      }
      if (registration) {
        addRegistration(table.find(imsi));
      }
    } catch (RuntimeException | StackOverflowError fault) {
      throw UnreadableException.at(imsi, fault);
    }
  }

  /** A backup keeps what can be read of a withheld subscriber, if only its SEQ. */
  private boolean isPassedOver(long imsi) {
    return !withheld.isEmpty()
        && (scope == Scope.BACKUP ? state.withholding.isUnreadable(imsi) : withheld.contains(imsi));
  }

  private boolean isGraveOwed(int grave, long afterIndex) {
    Graves graves = table.graves;
    if (grave == Graves.NONE) {
      return false;
    }
    return scope == Scope.BACKUP
        ? graves.touchedIndex(grave) > afterIndex
        : graves.lastWriteIndex(grave) > afterIndex && afterIndex >= 0 && graves.hasOffset(grave);
  }

  private boolean isCatalogueOwed(long afterIndex) {
    return scope != Scope.BACKUP
        && read.partition() == Feed.CATALOGUE_PARTITION
        && journal.catalogueIndex() > afterIndex;
  }

  private boolean isSubscriberOwed(int row, long afterIndex) {
    if (scope == Scope.BACKUP) {
      return Math.max(table.lastWrites.index(row), journal.touchedIndex(row)) > afterIndex;
    }
    // A reader that begins with nothing needs no tombstones.
    return table.lastWrites.index(row) > afterIndex
        && (table.has(row, Flag.PROVISIONED) || (afterIndex >= 0 && table.hasOffset(row)));
  }

  private boolean isWanted(Kind kind) {
    return switch (kind) {
      case ADDED, CHANGED, REKEYED, DELETED, ITEM_STORED, ITEM_DELETED, NEW_DEVICE -> true;
      case REGISTERED, PURGED, ENDED -> scope == Scope.REGISTRATIONS;
      case CATALOGUE, ROW, LOCATION -> false;
    };
  }

  /** The place is {@link Places#END} for an IMSI that has never had a row. */
  private void addSubscriber(long imsi, int place) {
    if (scope == Scope.BACKUP) {
      if (place == Places.END) {
        add(Kind.ROW, imsi, new Answer.Page(List.of(), List.of(), Places.END));
      } else if (copied.add(place)) {
        add(Kind.ROW, imsi, backupOf.apply(place));
      }
      return;
    }
    int row = table.find(imsi);
    if (row == SubscriberTable.NO_ROW) {
      add(Kind.DELETED, imsi, _ -> {});
    } else {
      add(Kind.CHANGED, imsi, body -> state.feed.putSubscriber(body, row));
    }
  }

  private void addRegistration(int row) {
    if (row == SubscriberTable.NO_ROW || !table.has(row, Flag.PROVISIONED)) {
      return;
    }
    if (scope == Scope.BACKUP) {
      add(Kind.LOCATION, table.imsi(row), body -> state.feed.putLocation(body, row));
    } else {
      Kind kind = state.feed.standing(row);
      add(kind, table.imsi(row), body -> state.feed.putRegistration(body, row, Digits.NONE));
    }
  }

  private void add(Kind kind, long imsi, Encodable body) {
    int at = out.beginSized();
    FeedRecord.putHead(out, appliedIndex, nowNanos, true, kind, imsi).put(body).endSized(at);
  }
}
