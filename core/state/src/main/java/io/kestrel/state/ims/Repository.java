package io.kestrel.state.ims;

import static io.kestrel.codec.Level.V8;
import static io.kestrel.codec.Level.V9;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsAnswer.Outcome;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsRegistration;
import io.kestrel.protocol.ImsRegistration.State;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.RepositoryData;
import io.kestrel.protocol.ShSubscription;
import io.kestrel.protocol.ShSubscription.Data;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.ims.ShSubscriptions.Held;
import io.kestrel.state.ims.ShSubscriptions.Subject;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.table.Blobs;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.store.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds repository data, and owes the PNRs for every change (TS 29.328 6.1.4). Both the data and
 * the subscriptions belong to the subscriber's number, and end with it.
 */
public final class Repository {
  private static final int FIRST_CHUNK = 65;

  /** All of a subscriber's documents are one string. */
  final Blobs documents;

  private final ImsPart state;

  Repository(ImsPart state, Memory memory) {
    this.state = state;
    documents = new Blobs(FIRST_CHUNK, memory);
  }

  /** Applies an operator's put, unless it would undo what a server has written. */
  public Answer put(Applying entry, Subscriber wanted, Supplier<Answer> write) {
    boolean hadService = state.hasService(state.subscribers.find(wanted.imsi()));
    Answer answer = putWithData(entry, wanted, write);
    if (answer instanceof Answer.Stored && entry.since(V8)) {
      int row = state.subscribers.find(wanted.imsi());
      if (hadService) {
        endUnserved(entry, row);
      }
      if (wanted.status() == SimStatus.ACTIVE && wanted.reservedFor() != Digits.NONE) {
        state.deletions.addUnknown(row);
      }
    }
    return answer;
  }

  /**
   * Ends the subscriptions of a subscriber whom the IMS no longer knows, and returns whether it had
   * any. The documents stay for its return. Those of a SIM in a swap are about to move.
   */
  boolean endUnserved(Applying entry, int row) {
    if (state.hasService(row)
        || state.subscriptions.of(row).isEmpty()
        || state.eps.statusOf(row) == SimStatus.SWAPPING) {
      return false;
    }
    tell(row, state.subscribers.msisdn(row), _ -> true);
    state.subscriptions.set(entry, row, List.of());
    state.subscribers.journal.touch(entry, row);
    return true;
  }

  private Answer putWithData(Applying entry, Subscriber wanted, Supplier<Answer> write) {
    ImsData given = wanted.imsData();
    if (given == null) {
      return provision(entry, wanted.imsi(), write);
    }
    int row = state.subscribers.find(wanted.imsi());
    boolean existed = row != SubscriberTable.NO_ROW;
    boolean keepsNumber = existed && state.subscribers.msisdn(row) == wanted.msisdn();
    List<RepositoryData> stored = keepsNumber ? of(row) : List.of();
    boolean replacesAll = given.extent() == ImsData.Extent.ALL;
    List<RepositoryData> all = new ArrayList<>(replacesAll ? List.of() : stored);
    for (RepositoryData document : given.documents()) {
      RepositoryData former = find(stored, document.serviceIndication());
      RepositoryData next = over(former, document);
      // Only 0 says that the writer knows of the deletion.
      boolean revives =
          former == null
              && !document.isEmpty()
              && document.sequenceNumber() != 0
              && keepsNumber
              && state.deletions.mayHave(row, document.serviceIndication());
      if (!replacesAll && (revives || (!next.equals(former) && !next.equals(document)))) {
        return Outcome.OUT_OF_SYNC.answer();
      }
      all.remove(former);
      if (!next.isEmpty()) {
        all.add(next);
      }
    }
    if (!RepositoryData.fit(all)) {
      return Outcome.TOO_MUCH_DATA.answer();
    }
    List<Held> held = keepsNumber ? state.subscriptions.of(row) : new ArrayList<>();
    for (ShSubscription wish : given.subscriptions()) {
      Held added = Held.of(wish, wanted.msisdn(), entry.site());
      Held former = added.findIn(held);
      if (former != null && entry.since(V8)) {
        held.set(held.indexOf(former), Held.of(wish, wanted.msisdn(), former.site()));
      } else if (former == null && entry.since(V8) && !replacesAll && lacksDocument(added, all)) {
        return Outcome.SUBSCRIBED_DATA_ABSENT.answer();
      } else if (former == null) {
        held.add(added);
      }
    }
    if (entry.since(V8) && !state.subscriptions.hasRoomFor(entry, held)) {
      return Outcome.CANNOT_BE_NOTIFIED.answer();
    }
    Answer answer = provision(entry, wanted.imsi(), write);
    if (answer instanceof Answer.Stored) {
      row = state.subscribers.find(wanted.imsi());
      for (RepositoryData mark : given.documents()) {
        if (replacesAll && mark.isEmpty() && entry.since(V8)) {
          state.deletions.mark(row, mark);
        }
      }
      for (RepositoryData former : stored) {
        if (find(all, former.serviceIndication()) == null) {
          state.deletions.add(entry, row, former);
        }
      }
      boolean sparesPnrs = replacesAll && entry.since(V9);
      if (sparesPnrs && given.registration() != null) {
        // Before the backup's subscriptions, whose servers know it.
        state.assignments.restore(entry, row, given.registration());
      }
      state.subscriptions.set(entry, row, held);
      adopt(
          entry,
          row,
          given,
          all,
          one ->
              existed
                  && (sparesPnrs && keepsNumber
                      ? isNews(one, wanted.msisdn(), given, stored, all)
                      : isWritten(one, given)));
    }
    return answer;
  }

  /** Applies an operator's put or deletion, and ends what belonged to a number that has gone. */
  public Answer provision(Applying entry, long imsi, Supplier<Answer> write) {
    int row = state.subscribers.find(imsi);
    boolean existed = row != SubscriberTable.NO_ROW;
    long number = existed ? state.subscribers.msisdn(row) : Digits.NONE;
    long keys = existed ? state.subscribers.keysFingerprint(row) : 0;
    Answer answer = write.get();
    boolean deleted = existed && state.subscribers.find(imsi) != row;
    if (deleted || (existed && state.subscribers.msisdn(row) != number)) {
      drop(entry, row, number);
    }
    if (existed && entry.since(V8)) {
      if (deleted || state.subscribers.keysFingerprint(row) != keys) {
        state.scscfNotices.revoke(entry, row, Owed.Kind.TERMINATION);
      } else if (state.subscribers.msisdn(row) != number) {
        state.scscfNotices.revoke(entry, row, Owed.Kind.SERVER_CHANGE);
      }
    }
    if (deleted) {
      state.eps.setStnSr(entry, row, Digits.NONE);
    }
    return answer;
  }

  /** What to send for a PNR that is still owed. */
  public Notice notice(Owed owed, Level level) {
    Subject subject = state.subscriptions.subjectOf(owed);
    long number = ShSubscriptions.numberOf(owed);
    int row = state.subscribers.find(owed.imsi());
    boolean lasts = row != SubscriberTable.NO_ROW && state.subscribers.msisdn(row) == number;
    Held held = lasts ? state.subscriptions.behind(row, owed) : null;
    // What has been created again since is not what the server had subscribed to.
    boolean ended = !lasts || (held == null && level.atLeast(V8));
    List<RepositoryData> changed = List.of();
    if (subject.data() == Data.REPOSITORY_DATA) {
      RepositoryData stored = ended ? null : find(of(row), subject.serviceIndication());
      if (stored == null && lasts) {
        stored = state.deletions.last(row, subject.serviceIndication());
      }
      changed =
          List.of(stored == null ? RepositoryData.empty(subject.serviceIndication(), 0) : stored);
    }
    return new Notice.Changed(
        subject.identity(number),
        subject.data(),
        new ImsData(
            ended ? null : state.queries.registration(row), Digits.NONE, changed, List.of()),
        held == null ? state.subscriptions.expiryOf(owed) : held.expirySeconds(),
        ended,
        ended && !(lasts && state.hasService(row)));
  }

  Debt debtOf(Owed pnr) {
    Subject subject = state.subscriptions.subjectOf(pnr);
    long number = ShSubscriptions.numberOf(pnr);
    int row = state.subscribers.find(pnr.imsi());
    boolean lasts = row != SubscriberTable.NO_ROW && state.subscribers.msisdn(row) == number;
    return Debt.ofPnr(
        new ShSubscription(
            pnr.target(), subject.uri(), subject.data(), subject.serviceIndication(), 0),
        lasts ? Debt.PRESENT_NUMBER : number);
  }

  /** If the subscription is not stored, the PNR tells of its end. */
  public Answer renew(Applying entry, long imsi, Debt pnr) {
    long present = state.subscribers.msisdn(state.subscribers.findOrAdd(imsi));
    long number = pnr.formerNumber() == Debt.PRESENT_NUMBER ? present : pnr.formerNumber();
    if (number != Digits.NONE && pnr.subscription() != null) {
      Held held = Held.of(pnr.subscription().forNumber(number), number, entry.site());
      if (!state.subscriptions.admit(entry, held.subject())) {
        return Refusal.BUSY.answer();
      }
      state.subscriptions.owe(imsi, number, held);
    }
    return Answer.DONE;
  }

  /** A list that the caller may change. */
  List<RepositoryData> of(int row) {
    return read(documents, row);
  }

  static List<RepositoryData> read(Blobs strings, int row) {
    List<RepositoryData> all = new ArrayList<>(0);
    for (var in = new Decoder(strings.get(row)); in.remaining() > 0; ) {
      all.add(RepositoryData.decode(in));
    }
    return all;
  }

  static @Nullable RepositoryData find(List<RepositoryData> all, String serviceIndication) {
    for (RepositoryData each : all) {
      if (each.serviceIndication().equals(serviceIndication)) {
        return each;
      }
    }
    return null;
  }

  /** Replaces a subscriber's documents. The subscriptions to any that is gone end with its PNR. */
  void store(Applying entry, int row, List<RepositoryData> all, Predicate<Held> toTell) {
    documents.put(row, Encoder.bytesOf(out -> all.forEach(out::put)));
    List<Held> held = tell(row, state.subscribers.msisdn(row), toTell);
    if (held.removeIf(each -> lacksDocument(each, all))) {
      state.subscriptions.set(entry, row, held);
    }
  }

  private static boolean lacksDocument(Held held, List<RepositoryData> all) {
    return held.subject().data() == Data.REPOSITORY_DATA
        && find(all, held.subject().serviceIndication()) == null;
  }

  /** Call it after the S-CSCF or the state may have changed. */
  void onRegistration(Applying entry, int row, @Nullable ImsRegistration before) {
    ImsRegistration now = state.queries.registration(row);
    if (!Objects.equals(before, now)) {
      state.subscribers.journal.touch(entry, row); // A backup holds the S-CSCF.
    }
    // 6.1.4.1: a pending authentication is not notified.
    if (stateOf(before) != stateOf(now)) {
      tell(row, state.table.knownNumber(row), held -> held.subject().data() == Data.IMS_USER_STATE);
    }
    if (!nameOf(before).equals(nameOf(now))) {
      tell(row, state.table.knownNumber(row), held -> held.subject().data() == Data.SCSCF_NAME);
    }
  }

  /** Returns all of the subscriber's subscriptions. */
  private List<Held> tell(int row, long number, Predicate<Held> toTell) {
    List<Held> all = state.subscriptions.of(row);
    for (Held held : all) {
      if (toTell.test(held)) {
        state.subscriptions.owe(state.subscribers.imsi(row), number, held);
      }
    }
    return all;
  }

  /** After a swap the data lives on with the new SIM, which tells the servers itself. */
  private void drop(Applying entry, int row, long number) {
    if (state.eps.statusOf(row) == SimStatus.SWAPPED) {
      state.notices.of(state.subscribers.imsi(row)).stream()
          .filter(owed -> owed.kind() == Owed.Kind.NOTIFICATION && isSubscribed(row, owed))
          .forEach(owed -> state.notices.remove(owed.imsi(), owed.id()));
    } else {
      tell(row, number, _ -> true);
    }
    state.subscriptions.set(entry, row, List.of());
    state.deletions.marks.remove(row);
    documents.remove(row);
  }

  private boolean isSubscribed(int row, Owed owed) {
    return state.subscriptions.behind(row, owed) != null;
  }

  private static boolean isWritten(Held held, ImsData given) {
    return given.extent() == ImsData.Extent.ALL
        || find(given.documents(), held.subject().serviceIndication()) != null;
  }

  /** Whether a restore changes the document, or ends the subscription. */
  private static boolean isNews(
      Held held,
      long number,
      ImsData given,
      List<RepositoryData> stored,
      List<RepositoryData> next) {
    String name = held.subject().serviceIndication();
    return !isAmong(held, given.subscriptions(), number)
        || (held.subject().data() == Data.REPOSITORY_DATA
            && !Objects.equals(find(stored, name), find(next, name)));
  }

  private static boolean isAmong(Held held, List<ShSubscription> wishes, long number) {
    return wishes.stream().anyMatch(wish -> held.isSameAs(Held.of(wish, number, 0)));
  }

  private void adopt(
      Applying entry, int row, ImsData given, List<RepositoryData> next, Predicate<Held> toTell) {
    store(entry, row, next, toTell);
    if (given.extent() == ImsData.Extent.ALL && entry.since(V8)) {
      // Only now, so that a server which has subscribed since hears of the change.
      long number = state.subscribers.msisdn(row);
      List<Held> kept = state.subscriptions.of(row);
      kept.removeIf(held -> !isAmong(held, given.subscriptions(), number));
      state.subscriptions.set(entry, row, kept);
    }
    if (given.extent() != ImsData.Extent.ITS_DOCUMENTS) {
      state.eps.setStnSr(entry, row, given.stnSr());
    }
    if (given.registration() != null) {
      state.assignments.restore(entry, row, given.registration());
    }
  }

  /** A server that has read the stored document must not be able to write over a different one. */
  private static RepositoryData over(@Nullable RepositoryData stored, RepositoryData given) {
    if (stored == null) {
      return given;
    }
    return given.numbered(stored.sequenceNumber()).equals(stored)
        ? stored
        : given.numbered(stored.nextSequenceNumber());
  }

  private static State stateOf(@Nullable ImsRegistration registration) {
    return registration == null ? State.AUTHENTICATING : registration.state();
  }

  private static String nameOf(@Nullable ImsRegistration registration) {
    return registration == null ? "" : registration.scscf().name();
  }
}
