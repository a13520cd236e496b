package io.kestrel.state.eps;

import io.kestrel.codec.Decoder;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServiceCentre;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.table.Catalogue;
import io.kestrel.state.table.NumberDirectory;
import io.kestrel.state.table.PeerKeys;
import io.kestrel.state.table.SparseTable;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.store.Column;
import io.kestrel.store.Memory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The SMS centres that another HSS has left waiting, which we alert once the range has moved here.
 * We cannot tell which it has served since, so they take no place on a subscriber's own list. A
 * subject is an IMSI or {@linkplain Owed#subjectOf stands for a number}, and needs no subscriber.
 */
public final class WaitsElsewhere {
  // The kinds of its chunks.
  private static final int CENTRES = 170;
  private static final int SUBJECTS = 171;

  /** The latest centres come first. */
  private static final List<Column> PLACES =
      Stream.iterate(SparseTable.KEY, last -> last.next(Catalogue.ID_BITS))
          .skip(1)
          .limit(16)
          .toList();

  private final Catalogue<ServiceCentre> centres = WaitingLists.newCentres(new PeerKeys());
  private final EpsPart state;
  private final NumberDirectory numbers;
  private final SparseTable subjects;

  WaitsElsewhere(EpsPart state, NumberDirectory numbers, Memory memory) {
    this.state = state;
    this.numbers = numbers;
    subjects = new SparseTable(PLACES.getLast(), memory);
  }

  /** Whether this word needs an entry. */
  public boolean isNews(Request.RoutedWait wait) {
    return wait.moved() || !of(subjectOf(wait)).contains(wait.centre());
  }

  Answer add(Applying entry, Request.RoutedWait wait) {
    long subject = subjectOf(wait);
    if (centres.hasRoomFor(wait.centre())) {
      put(subject, Stream.concat(Stream.of(wait.centre()), of(subject).stream()).distinct());
    }
    if (wait.moved()
        && !wait.byNumber()
        && state.subscribers.find(subject) != SubscriberTable.NO_ROW) {
      alert(subject, entry);
    }
    return Answer.DONE;
  }

  /** Alerts those for which no first ULR here will. Their next request finds our own list. */
  Answer onReset(Applying entry, Maintenance.Suspect reset) {
    for (int row = 0; row < subjects.rows.size(); row++) {
      long subject = subjects.rows.get(row, SparseTable.KEY);
      long imsi = subject < 0 ? numbers.find(Owed.subjectOf(subject)).imsi() : subject;
      if (imsi != Digits.NONE
          && !of(subject).isEmpty()
          && (subject < 0 || hasRegistered(imsi))
          && ImsiRange.anyHas(reset.ranges(), imsi)
          && !ImsiRange.anyHas(reset.routed(), imsi)) {
        if (state.notices.size() >= Unlocated.MAX_NOTICES) {
          return Refusal.BUSY.answer();
        }
        List<ServiceCentre> waiting = of(subject);
        alert(subject, entry);
        // So they leave at a pace that a centre can bear.
        waiting.forEach(
            each -> state.notices.holdAlert(subject, each, CopyOutcome.UNWRITTEN, entry));
      }
    }
    return Answer.DONE;
  }

  void alert(long subject, Applying entry) {
    for (ServiceCentre centre : take(subject)) {
      state.notices.oweAlert(subject, centre, entry.site(), Notice.Alert.NO_TIME, entry);
    }
  }

  boolean isEmpty() {
    return subjects.rows.size() == 0;
  }

  List<ServiceCentre> take(long subject) {
    if (isEmpty()) {
      return Collections.emptyList();
    }
    List<ServiceCentre> waiting = of(subject);
    put(subject, Stream.empty());
    return waiting;
  }

  void forget(long hostKey) {
    for (int row = 0; row < subjects.rows.size(); row++) {
      long subject = subjects.rows.get(row, SparseTable.KEY);
      put(subject, of(subject).stream().filter(centre -> centre.host().key() != hostKey));
    }
  }

  void save(Chunks chunks) {
    if (subjects.rows.size() > 0) {
      chunks.add(CENTRES, centres::save);
      chunks.addRows(SUBJECTS, subjects.rows);
    }
  }

  boolean load(int kind, Decoder in) {
    if (kind == CENTRES) {
      centres.load(in, ServiceCentre::decode);
    } else if (kind == SUBJECTS) {
      int first = subjects.rows.size();
      subjects.load(in);
      for (int row = first; row < subjects.rows.size(); row++) {
        for (Column place : PLACES) {
          centres.hold((int) subjects.rows.get(row, place));
        }
      }
    }
    return kind == CENTRES || kind == SUBJECTS;
  }

  long bytes() {
    return subjects.bytes();
  }

  void close() {
    subjects.close();
  }

  private boolean hasRegistered(long imsi) {
    int row = state.subscribers.find(imsi);
    return row != SubscriberTable.NO_ROW && state.registrations.hasRegistered(row);
  }

  private List<ServiceCentre> of(long subject) {
    List<ServiceCentre> waiting = new ArrayList<>();
    for (Column place : PLACES) {
      int id = (int) subjects.get(subject, place);
      if (id == Catalogue.NONE) {
        break;
      }
      waiting.add(centres.get(id));
    }
    return waiting;
  }

  private void put(long subject, Stream<ServiceCentre> waiting) {
    int[] ids = waiting.limit(PLACES.size()).mapToInt(centres::acquire).toArray();
    for (int i = 0; i < PLACES.size(); i++) {
      centres.release((int) subjects.get(subject, PLACES.get(i)));
      subjects.put(subject, PLACES.get(i), i < ids.length ? ids[i] : Catalogue.NONE);
    }
  }

  private static long subjectOf(Request.RoutedWait wait) {
    return wait.byNumber() ? Owed.subjectOf(wait.key()) : wait.key();
  }
}
