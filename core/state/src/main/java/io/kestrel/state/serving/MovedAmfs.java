package io.kestrel.state.serving;

import io.kestrel.protocol.Amf;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import org.jspecify.annotations.Nullable;

/**
 * An AMF may come back at another address, and its withdrawals would then hold phones back for
 * ever. So one that has failed goes to where the AMF was seen last.
 */
final class MovedAmfs {
  private final Registrar registrar;
  private final ServingTable table;
  private final SubscriberTable subscribers;
  private final OwedNotices notices;

  MovedAmfs(Registrar registrar, SubscriberTable subscribers, OwedNotices notices) {
    this.registrar = registrar;
    this.subscribers = subscribers;
    this.notices = notices;
    table = registrar.table;
  }

  /** Sends again each withdrawal for which this AMF, or else an MME, has to wait. */
  void pursue(Applying entry, int row, @Nullable Amf asker) {
    for (Owed owed : notices.of(subscribers.imsi(row))) {
      if (owed.kind() != Owed.Kind.AMF_WITHDRAWAL || !notices.scscfs.hasFailed(owed)) {
        continue;
      }
      Amf former = Amf.of(owed.target());
      if (asker != null && asker.isSame(former)) {
        resend(entry, row, owed, asker);
      } else if (owed.insistent()) {
        resend(entry, row, owed, lastSeen(former, table.writes.index(table.placeOf(row))));
      }
    }
  }

  private void resend(Applying entry, int row, Owed owed, Amf seen) {
    Amf former = Amf.of(owed.target());
    Amf moved = former.atAddressOf(seen);
    if (!moved.equals(former) && moved.isSound()) {
      registrar.owe(entry, row, owed.kind(), moved.host());
    } else {
      notices.scscfs.await(entry, owed.imsi(), owed.target().key());
    }
  }

  /** Its newest registration after an entry. The search is long, so it needs a sign of a move. */
  private Amf lastSeen(Amf amf, long afterIndex) {
    if (table
        .shared()
        .filter(node -> node.host().name().equals(amf.guami()))
        .allMatch(node -> amf.atAddressOf(Amf.of(node.host())).equals(amf))) {
      return amf;
    }
    Amf last = amf;
    long lastIndex = afterIndex;
    for (int place = 0; place < table.places(); place++) {
      // A restored record has had no write, and a purge is no registration.
      if (table.writes.index(place) > lastIndex) {
        int row = table.rowAt(place);
        NodeRegistration node = table.sinceIndex(row) > lastIndex ? table.node(row) : null;
        if (node != null && node.host().name().equals(amf.guami())) {
          last = Amf.of(node.host());
          lastIndex = table.sinceIndex(row);
        }
      }
    }
    return last;
  }
}
