package io.kestrel.state.serving;

import io.kestrel.protocol.Amf;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.table.SubscriberTable;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a put or a deletion did to these nodes at level 9, for the entries of that level. */
public final class EarlierRules {
  private final List<Registrar> registrars;
  private final AaaServers aaa;
  private final Registrar amfs;
  private final SubscriberTable subscribers;
  private final OwedNotices notices;

  EarlierRules(
      List<Registrar> registrars,
      AaaServers aaa,
      SubscriberTable subscribers,
      OwedNotices notices) {
    this.registrars = registrars;
    this.aaa = aaa;
    this.subscribers = subscribers;
    this.notices = notices;
    amfs = registrars.get(NodeRegistration.Kind.AMF.ordinal());
  }

  public void onSubscriber(Applying entry, int row, boolean endsKeys) {
    if (endsKeys) {
      aaa.onSimEnded(entry, row);
      onKeysEnded(entry, row);
    }
    for (Registrar each : registrars) {
      if (endsKeys) {
        each.cutOff(entry, row);
      } else {
        each.review(entry, row);
      }
    }
    if (endsKeys || amfs.hasNoService(row)) {
      cutOffSuspects(entry, row, amfs);
    }
  }

  static void cutOffSuspects(Applying entry, int row, Registrar amfs) {
    if (amfs.eps.mayHaveLostTrack(row) && amfs.table.writes.index(amfs.table.placeOf(row)) == 0) {
      Set<String> told = new HashSet<>();
      for (NodeRegistration amf : amfs.table.shared().toList()) {
        if (told.add(Amf.of(amf.host()).callback()) && amfs.debtsTo(row, amf.host()).isEmpty()) {
          amfs.owe(entry, row, Owed.Kind.AMF_WITHDRAWAL, amf.host());
        }
      }
    }
  }

  private void onKeysEnded(Applying entry, int row) {
    NodeRegistration node = amfs.table.node(row);
    amfs.cutOff(entry, row);
    for (Owed owed : notices.of(subscribers.imsi(row))) {
      if (owed.kind() == Owed.Kind.AMF_WITHDRAWAL
          && !(node != null && node.purged() && node.host().key() == owed.target().key())) {
        notices.insist(owed);
      }
    }
  }
}
