package io.kestrel.state.eps;

import static io.kestrel.protocol.Notice.Cancel.NO_ROSTER;

import io.kestrel.protocol.Host;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingNode;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.eps.LastMmes.Place;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.NoticeTable;
import io.kestrel.state.notice.Owed;
import org.jspecify.annotations.Nullable;

/**
 * The MME that a phone had here when its range went back. The other HSS does not know it, so the
 * phone's next ULR here cancels it.
 *
 * <p>0.8.1's agents asked for that cancel as soon as the other HSS had accepted another MME's ULR.
 * Their entries still owe such a <i>parting cancel</i>, but it ends unsent.
 */
public final class LeftMmes {
  private final EpsPart state;

  LeftMmes(EpsPart state) {
    this.state = state;
  }

  /** Takes a row of the notices. */
  public boolean isParting(int notice) {
    NoticeTable table = state.notices.table;
    if (table.kind(notice) != Owed.Kind.CANCEL || table.isInsistent(notice)) {
      return false;
    }
    Place left = of(table.imsi(notice));
    return left != null && left.isAt(table.target(notice)) && (int) left.stamp() != NO_ROSTER;
  }

  boolean isParting(Owed owed) {
    return isParting(state.notices.find(owed.imsi(), owed.id()));
  }

  boolean has(long imsi) {
    return of(imsi) != null;
  }

  /** Call it before the row's registration is erased. */
  void remember(int row) {
    ServingNode mme = state.registrations.mme(row);
    long imsi = state.subscribers.imsi(row);
    long index = state.subscribers.registeredIndex(row);
    Place last = state.lastMmes.of(imsi);
    // An undated report leaves the registration standing, though the other HSS may know its MME.
    if (mme != null && !(last != null && last.index() > index && last.isAt(mme.host()))) {
      forget(imsi);
      int site = Carrier.site(state.subscribers.carrier(row));
      state.lastMmes.put(keyOf(imsi), new Place(mme.host(), site, index, NO_ROSTER));
    }
  }

  void onRouted(Applying entry, Request.RoutedUlr ulr) {
    long imsi = ulr.imsi();
    Place left = uncancelled(imsi);
    if (left == null || left.isAt(ulr.mme())) {
      forget(imsi);
    } else if (ulr.roster() != NO_ROSTER && ulr.roster() != (int) left.stamp()) {
      state.lastMmes.put(
          keyOf(imsi), new Place(left.mme(), left.site(), left.index(), ulr.roster()));
      left.cancel(imsi, state.notices, entry);
    }
  }

  /** The other HSS now knows this MME, and cancels it by itself. */
  void onReturned(long imsi, Host mme) {
    Place left = of(imsi);
    if (left != null && left.isAt(mme)) {
      forget(imsi);
    }
  }

  /** After a ULR here, the usual rules hold for the cancel. */
  void onArrived(long imsi, Host mme, Applying entry) {
    if (has(imsi)) {
      Place left = uncancelled(imsi);
      forget(imsi);
      if (left != null && !left.isAt(mme) && !isOwed(imsi, left)) {
        left.cancel(imsi, state.notices, entry);
      }
    }
  }

  private void forget(long imsi) {
    for (Owed owed : state.notices.of(imsi)) {
      if (isParting(owed)) {
        state.notices.remove(imsi, owed.id());
      }
    }
    state.lastMmes.remove(keyOf(imsi));
  }

  private @Nullable Place uncancelled(long imsi) {
    Place left = of(imsi);
    return left != null && (left.stamp() == NO_ROSTER || isOwed(imsi, left)) ? left : null;
  }

  private boolean isOwed(long imsi, Place left) {
    return state.notices.isOwedToMme(imsi, left.mme().key());
  }

  private @Nullable Place of(long imsi) {
    return state.lastMmes.of(keyOf(imsi));
  }

  /** No IMSI has it. */
  private static long keyOf(long imsi) {
    return ~imsi;
  }
}
