package io.kestrel.state.eps;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsiRange;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Request.RoutedUlr.Timing;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Uncancelled;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.eps.LastMmes.Place;
import io.kestrel.state.notice.NoticeTable;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.SubscriberTable;
import io.kestrel.state.table.SubscriberTable.Flag;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * The subscribers that have gone back to another HSS. Their phones move unseen there, so what we
 * knew of them must not be taken for true when their range returns. A range has one owner at a
 * time: agents hold our cancels back while its route stands, and its release drops them.
 */
public final class Rollbacks {
  private static final int MAX_LISTED = 4096;

  /** No prompt report is overtaken by so much. */
  private static final long WRONG_CLOCK_MILLIS = 30_000;

  /** No real host ends so (RFC 2606). */
  private static final Host NO_MME = new Host("none.invalid", "invalid");

  public final LeftMmes leftMmes;
  private final EpsPart state;

  Rollbacks(EpsPart state) {
    this.state = state;
    leftMmes = new LeftMmes(state);
  }

  /** Whether a ULR at the other HSS would change anything here. */
  public boolean concerns(long imsi) {
    int row = state.subscribers.index.find(imsi);
    return row != SubscriberTable.NO_ROW
        && (state.nodes.locates(row) || isAwaited(row) || !state.notices.of(imsi).isEmpty());
  }

  /** Whether this word needs an entry. */
  public boolean isNews(Request.RoutedUlr ulr) {
    Place last = state.lastMmes.of(ulr.imsi());
    return last == null
        || !last.isAt(ulr.mme())
        || last.stamp() < ulr.wallMillis()
        || concerns(ulr.imsi())
        || leftMmes.has(ulr.imsi());
  }

  /** What a release of these ranges would drop. A bar that its MME has yet to hear counts too. */
  public Answer.Cancels cancels(List<ImsiRange> ranges) {
    NoticeTable table = state.notices.table;
    Map<Host, List<Long>> owed = new LinkedHashMap<>();
    int count = 0;
    for (int row = 1; row < table.end(); row++) {
      if (table.isOwed(row)
          && !leftMmes.isParting(row)
          && cutsOff(table.kind(row), table.imsi(row))
          && ImsiRange.anyHas(ranges, table.imsi(row))
          && ++count <= MAX_LISTED) {
        owed.computeIfAbsent(table.target(row), _ -> new ArrayList<>()).add(table.imsi(row));
      }
    }
    for (int row : state.unlocated.awaitingReset().toArray()) {
      long imsi = state.subscribers.imsi(row);
      if (ImsiRange.anyHas(ranges, imsi) && ++count <= MAX_LISTED) {
        owed.computeIfAbsent(Uncancelled.AT_RESET, _ -> new ArrayList<>()).add(imsi);
      }
    }
    return new Answer.Cancels(
        owed.entrySet().stream().map(at -> new Uncancelled(at.getKey(), at.getValue())).toList(),
        Math.max(0, count - MAX_LISTED));
  }

  Answer onRouted(Applying entry, Request.RoutedUlr ulr) {
    int row = state.subscribers.recall(ulr.imsi());
    boolean hasRow = row != SubscriberTable.NO_ROW;
    if (hasRow && hasRegisteredSince(row, entry)) {
      spare(ulr); // Either ULR may be the later one, so this MME may be the winner.
      return Answer.DONE;
    }
    if (ulr.timing() != Timing.UNDATED) {
      if (concerns(ulr.imsi())) {
        leftMmes.remember(row);
        onRegistered(entry, ulr.withHostKey());
      }
      leftMmes.onRouted(entry, ulr);
    } else if (!hasRow || !isLocated(row, entry)) {
      spare(ulr);
      leftMmes.onReturned(ulr.imsi(), ulr.mme());
    }
    // A wrong clock can only make us cancel the wrong one of two former MMEs.
    Place last = state.lastMmes.of(ulr.imsi());
    if (last == null || isSurelyLater(entry, ulr, last) || isLaterByTheClocks(ulr, last)) {
      state.lastMmes.put(
          ulr.imsi(), new Place(ulr.mme(), entry.site(), entry.index(), ulr.wallMillis()));
      state.unlocated.onLastMmeChanged(ulr.imsi());
    }
    return Answer.DONE;
  }

  /** Only a prompt report has the time of its ULR's arrival. */
  private static boolean isSurelyLater(Applying entry, Request.RoutedUlr ulr, Place last) {
    return entry.since(Level.V10)
        && ulr.timing() == Timing.PROMPT
        && last.index() <= entry.arrivalIndex();
  }

  private static boolean isLaterByTheClocks(Request.RoutedUlr ulr, Place last) {
    long behindMillis = last.stamp() - ulr.wallMillis();
    return behindMillis <= 0
        || (ulr.timing() == Timing.PROMPT && behindMillis > WRONG_CLOCK_MILLIS);
  }

  private void spare(Request.RoutedUlr ulr) {
    drop(
        ulr.imsi(),
        owed ->
            owed.kind() == Owed.Kind.CANCEL
                && !owed.insistent()
                && owed.target().key() == ulr.mme().key());
  }

  /** The phone registers here, perhaps for the first time since another HSS had it. */
  void onArrived(long imsi, Host mme, Applying entry) {
    state.waitsElsewhere.alert(imsi, entry);
    cancelAllBut(mme, imsi, entry);
  }

  /** The same at an AMF, whose phone keeps its MME if it is registered in both cores. */
  void onArrivedAtAmf(long imsi, Applying entry, boolean dual) {
    state.waitsElsewhere.alert(imsi, entry);
    if (!dual && !state.lastMmes.isEmpty()) {
      cancelAllBut(NO_MME, imsi, entry);
    }
  }

  private void cancelAllBut(Host mme, long imsi, Applying entry) {
    leftMmes.onArrived(imsi, mme, entry);
    Place last = state.lastMmes.of(imsi);
    if (last != null) {
      state.lastMmes.remove(imsi);
      state.unlocated.onLastMmeChanged(imsi);
      if (!last.isAt(mme) && !state.notices.isOwedToMme(imsi, last.mme().key())) {
        last.cancel(imsi, state.notices, entry);
      }
    }
  }

  private boolean hasRegisteredSince(int row, Applying entry) {
    return (state.registrations.hasRegistered(row) || isOn5g(row))
        && state.subscribers.registeredIndex(row) > entry.arrivalIndex();
  }

  private boolean isOn5g(int row) {
    return state.registrations.mme(row) == null && state.nodes.locates(row);
  }

  /** The other HSS has accepted a ULR, so its MME is owed nothing and we have lost the phone. */
  Answer onRegistered(Applying entry, Request.RegisteredElsewhere ulr) {
    int row = state.subscribers.recall(ulr.imsi());
    if (row == SubscriberTable.NO_ROW) {
      return Answer.DONE;
    }
    if (concernsOnlyCentres(row, entry, ulr.imsi())) {
      // Without them no entry would be written, so a cancel that awaits the Reset must stand.
      if (!ulr.late()) {
        alertCentres(row, entry);
      }
      return Answer.DONE;
    }
    // Late word may be older than the registration here.
    boolean late = ulr.late() || hasRegisteredSince(row, entry);
    if (!entry.since(Level.V7)) {
      onRegisteredBefore7(entry, ulr, row, late);
    } else if (!late) {
      drop(ulr.imsi(), owed -> owed.kind().isForMme() && owed.target().key() == ulr.hostKey());
      state.nodes.onAttachedElsewhere(entry, row);
    }
    return Answer.DONE;
  }

  /** 0.7.0 cancelled the MME that the phone had left, and late word spared its own MME. */
  private void onRegisteredBefore7(
      Applying entry, Request.RegisteredElsewhere ulr, int row, boolean late) {
    for (Owed owed : state.notices.of(ulr.imsi())) {
      boolean moot = late ? owed.kind() == Owed.Kind.CANCEL : owed.kind().isForMme();
      if (!moot || owed.target().key() != ulr.hostKey()) {
        continue;
      }
      if (late && owed.insistent()) {
        // That ULR may have been the old SIM's. Agents hold a withdrawal back while the route
        // stands.
        state.notices.owe(
            owed.imsi(),
            Owed.Kind.WITHDRAWAL,
            owed.target(),
            owed.carrier(),
            owed.answerIndex(),
            Withdrawn.NOTHING);
      } else {
        state.notices.remove(owed.imsi(), owed.id());
      }
    }
    if (!late) {
      ServingNode mme = state.registrations.mme(row);
      if (mme != null && mme.host().key() != ulr.hostKey()) {
        state.registrations.cancel(row, entry, Owed.Kind.CANCEL);
        // Word of a ULR that raced with this one, or of a quick return, may be close behind.
        state.notices.holdForUlr(ulr.imsi(), mme.host().key());
      }
      loseTrack(row, entry);
    }
  }

  Answer release(Applying entry, Maintenance.Release release) {
    LongPredicate goesBack =
        imsi -> ImsiRange.anyHas(release.named(), imsi) && ImsiRange.anyHas(release.routed(), imsi);
    state.unlocated.exhume(grave -> goesBack.test(state.subscribers.graves.imsi(grave)));
    for (int row = 0; row < state.subscribers.size(); row++) {
      long imsi = state.subscribers.imsi(row);
      if (!state.subscribers.vacant.get(row) && goesBack.test(imsi)) {
        state.nodes.onGoneBack(entry, row);
      }
    }
    release.routed().forEach(state.unlocated::endWithin);
    return Answer.DONE;
  }

  void release(int row, Applying entry) {
    if (entry.since(Level.V8)) {
      leftMmes.remember(row);
    }
    loseTrack(row, entry);
    if (entry.since(Level.V7)) {
      drop(
          state.subscribers.imsi(row),
          owed -> owed.kind() == Owed.Kind.CANCEL && !leftMmes.isParting(owed));
    }
  }

  void loseTrack(int row, Applying entry) {
    state.unlocated.acquit(row, entry);
    drop(state.subscribers.imsi(row), owed -> owed.kind() == Owed.Kind.WITHDRAWAL);
    if (isLocated(row, entry)) {
      state.registrations.erase(row, entry.index());
    }
    alertCentres(row, entry);
  }

  private void drop(long imsi, Predicate<Owed> isMoot) {
    for (Owed owed : state.notices.of(imsi)) {
      if (isMoot.test(owed)) {
        state.notices.remove(imsi, owed.id());
      }
    }
  }

  private boolean cutsOff(Owed.Kind kind, long imsi) {
    return kind == Owed.Kind.UPDATE
        ? state.subscribers.has(state.subscribers.index.find(imsi), Flag.BARRED)
        : kind.isForMme() || kind == Owed.Kind.AMF_WITHDRAWAL || kind == Owed.Kind.AAA_TERMINATION;
  }

  /** No word of the phone will reach us, so its waiting centres must ask the other HSS. */
  private void alertCentres(int row, Applying entry) {
    if (isAwaited(row)) {
      state.messageWaiting.onReachable(row, entry, true, Notice.Alert.NO_TIME);
    }
  }

  /** By a ULR, or by a restore. */
  private boolean isLocated(int row, Applying entry) {
    return state.registrations.hasRegistered(row)
        || (entry.since(Level.V8) && state.registrations.mme(row) != null);
  }

  private boolean concernsOnlyCentres(int row, Applying entry, long imsi) {
    return (isAwaited(row) || !state.notices.of(imsi).isEmpty())
        && !isLocated(row, entry)
        && !isOn5g(row)
        && state.notices.of(imsi).stream().allMatch(owed -> owed.kind() == Owed.Kind.ALERT);
  }

  /** A deleted row has no number to alert for, so its centres wait for the next subscriber. */
  private boolean isAwaited(int row) {
    return state.subscribers.has(row, Flag.PROVISIONED)
        && !state.messageWaiting.lists.of(row).isEmpty();
  }
}
