package io.kestrel.state.serving;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which node of one kind serves each subscriber, and what is owed to those that did. */
final class Registrar {
  private static final int SWEEP_PLACES = 1024;

  /** With about 256 steps every 100 ms in a cluster, nodes get about 10,000 notices a second. */
  private static final int SWEEP_CHANGES = 4;

  private static final long ANY_WAY = Carrier.of(Carrier.ANY_ROUTE, 0);

  final ServingTable table;
  private final NodeRules rules;
  private final SubscriberTable subscribers;
  private final OwedNotices notices;

  // The sweep goes round, so a further edit does not send it back to the start.
  private int sweepPlace;
  private int unsweptPlaces;

  /** The places that there were at the last edit. A later one is current from the start. */
  private int sweepEnd;

  Registrar(ServingTable table, NodeRules rules, SubscriberTable subscribers, OwedNotices notices) {
    this.table = table;
    this.rules = rules;
    this.subscribers = subscribers;
    this.notices = notices;
  }

  boolean mayServe(int row, NodeRegistration node) {
    return subscribers.has(row, SubscriberTable.Flag.PROVISIONED)
        && rules.mayServe().test(row, node);
  }

  /** Null if there is none, or if it is this host. */
  @Nullable Host otherThan(int row, Host host) {
    NodeRegistration stored = table.node(row);
    return stored == null || table.kind.isSame(stored.host(), host) ? null : stored.host();
  }

  /** Why a write must yield to a later one, of a node or of the operator; or null. */
  @Nullable Refusal refusalIfLate(
      Applying entry, int row, ServingRequest.Sender sender, boolean changesNothing) {
    return refusalIfLate(entry, row, sender, 0, changesNothing);
  }

  /** The same for one that must also yield to the entry at {@code rivalIndex}. */
  @Nullable Refusal refusalIfLate(
      Applying entry,
      int row,
      ServingRequest.Sender sender,
      long rivalIndex,
      boolean changesNothing) {
    return table.writes.refusal(
        entry,
        table.placeOf(row),
        sender.requestKey(),
        sender.mayBeACopy(),
        Math.max(Math.max(table.lastIndex(row), rivalIndex), subscribers.lastWrites.index(row)),
        () -> changesNothing);
  }

  /** Gives the subscriber to the sender, or changes nothing and says why. */
  @Nullable Refusal register(
      Applying entry, int row, ServingRequest.Sender sender, NodeRegistration node) {
    Refusal refusal = refusalIfLate(entry, row, sender, node.equals(table.node(row)));
    refusal = refusal == null ? take(entry, row, node, usualReplacement()) : refusal;
    if (refusal == null) {
      table.noteWrite(entry, row, sender.requestKey());
    }
    return refusal;
  }

  /** The sender gives the subscriber up. It ends no other node's registration. */
  @Nullable Refusal release(Applying entry, int row, ServingRequest.Sender sender) {
    if (otherThan(row, sender.host()) != null) {
      return null;
    }
    boolean serves = table.node(row) != null;
    Refusal late = refusalIfLate(entry, row, sender, !serves);
    if (late != null) {
      return late;
    }
    if (serves) {
      forgive(row, sender.host(), kind -> !kind.isRtr());
      set(entry, row, null);
    }
    table.noteWrite(
        entry, row, sender.requestKey()); // Its own registration may still be on its way.
    return null;
  }

  /** Call it after any change to a subscriber. Returns whether the node was out of date. */
  boolean review(Applying entry, int row) {
    NodeRegistration node = table.node(row);
    if (node == null) {
      return false;
    }
    boolean mayServe = mayServe(row, node);
    long news = mayServe ? table.news(row, rules.knowledge().of(row, node)) : NodeRules.ALL_BITS;
    if (news == 0) {
      return false;
    }
    if (mayServe && rules.notices() != null && (news & rules.vital().applyAsLong(node)) == 0) {
      noteTold(row);
      owe(entry, row, rules.notices().push(), node.host());
    } else {
      cutOff(entry, row);
    }
    return true;
  }

  /** Whether a node that may serve the subscriber has yet to be owed word of a change. */
  boolean isOutdated(int row) {
    NodeRegistration node = table.node(row);
    return node != null
        && mayServe(row, node)
        && table.news(row, rules.knowledge().of(row, node)) != 0;
  }

  /** The node needs no word of the subscriber as it is now. */
  void noteTold(int row) {
    table.noteKnown(row, rules.knowledge().of(row, Objects.requireNonNull(table.node(row))));
  }

  /** Ends the service. A node that was replaced, and has yet to hear so, may still give it too. */
  void cutOff(Applying entry, int row) {
    NodeRules.Notices kinds = rules.notices();
    NodeRegistration node = table.node(row);
    if (kinds != null) {
      for (Owed owed : notices.of(subscribers.imsi(row))) {
        if (owed.kind().isReplacement() && owed.kind().application == kinds.push().application) {
          owe(entry, row, kinds.termination(), owed.target());
        }
      }
      if (node != null) {
        owe(entry, row, kinds.termination(), node.host());
      }
    }
    if (node != null) {
      set(entry, row, null);
    }
    table.setNotReachable(row, false);
  }

  /** A node of another kind has taken over. */
  void displace(Applying entry, int row, Owed.Kind replacement) {
    NodeRegistration node = table.node(row);
    if (node != null) {
      owe(entry, row, replacement, node.host());
      set(entry, row, null);
    }
  }

  /**
   * Takes a backup's word, unless such a node has ever written for the subscriber here. No backup
   * says how far a sweep had got, so the node may have missed any change.
   */
  void restore(Applying entry, int row, NodeRegistration saved) {
    if (table.lastIndex(row) != 0 || subscribers.mayHaveForgotten(entry, row)) {
      return;
    }
    Refusal refusal = take(entry, row, saved, usualReplacement());
    NodeRules.Notices kinds = rules.notices();
    if (kinds != null && refusal != null) {
      owe(entry, row, kinds.termination(), saved.host());
    } else if (kinds != null) {
      table.noteKnown(row, rules.knowledge().of(row, saved) ^ 1);
      beginSweep(); // It paces the pushes.
    }
  }

  /** Owes a notice that a backup holds, unless the subscriber's present node makes it wrong. */
  void renew(Applying entry, int row, Owed.Kind kind, Host host) {
    boolean serves = table.node(row) != null && otherThan(row, host) == null;
    if (serves != kind.isRtr()) {
      owe(entry, row, kind, host);
    }
  }

  /** Ends every registration of a host that will never return. */
  void forget(Applying entry, long hostKey) {
    for (int place = 0; place < table.places(); place++) {
      NodeRegistration node = table.node(table.rowAt(place));
      if (node != null && node.host().key() == hostKey) {
        set(entry, table.rowAt(place), null);
      }
    }
  }

  /**
   * Call it after a change to the catalogue. A push that is owed already may carry the change ahead
   * of the sweep. So its node counts as outdated, even if the change is undone by then.
   */
  void onEdit(Applying entry) {
    NodeRules.Notices kinds = rules.notices();
    if (kinds != null && table.places() > 0 && entry.since(Level.V9)) {
      notices.forEachOwed(
          kinds.push(),
          imsi -> {
            int row = subscribers.find(imsi);
            if (row != SubscriberTable.NO_ROW && table.serves(row)) {
              table.noteKnown(row, table.news(row, 0) & NodeRules.HIGH_BITS);
            }
          });
    }
    beginSweep();
  }

  private void beginSweep() {
    sweepEnd = table.places();
    unsweptPlaces = sweepEnd;
  }

  boolean isSweeping() {
    return unsweptPlaces > 0;
  }

  /** Reviews some rows, and names each whose node was out of date. */
  void sweep(Applying entry, IntConsumer outdated) {
    int changes = 0;
    for (int seen = 0; seen < SWEEP_PLACES && changes < SWEEP_CHANGES && isSweeping(); seen++) {
      int row = table.rowAt(sweepPlace);
      if (review(entry, row)) {
        changes++;
        outdated.accept(row);
      }
      sweepPlace = (sweepPlace + 1) % sweepEnd;
      unsweptPlaces--;
    }
  }

  void saveSweep(Encoder out) {
    out.putInt(sweepPlace).putInt(unsweptPlaces).putInt(sweepEnd);
  }

  void loadSweep(Decoder in) {
    sweepPlace = in.getInt();
    unsweptPlaces = in.getInt();
    sweepEnd = in.getInt();
  }

  /** Stores a node that is in time, and owes its predecessor this notice, if it gets any. */
  @Nullable Refusal take(
      Applying entry, int row, NodeRegistration node, Owed.@Nullable Kind replacement) {
    if (!mayServe(row, node)) {
      return Refusal.BARRED;
    }
    if (!table.hasRoomFor(node)) {
      return Refusal.BUSY;
    }
    NodeRules.Notices kinds = rules.notices();
    if (kinds != null && replacement != null) {
      long imsi = subscribers.imsi(row);
      if (holdsBack(imsi, node.host())) {
        for (Owed owed : debtsTo(row, node.host())) {
          notices.scscfs.await(entry, imsi, owed.target().key());
        }
        return Refusal.NOTICE_IN_FLIGHT;
      }
      forgive(row, node.host(), Owed.Kind::isRtr);
      Host former = otherThan(row, node.host());
      if (former != null) {
        owe(entry, row, replacement, former);
      }
    }
    if (!node.equals(table.node(row))) {
      set(entry, row, node);
      noteTold(row);
    }
    return null;
  }

  /** Whether a notice to this node keeps it from taking the subscriber. */
  boolean holdsBack(long imsi, Host node) {
    NodeRules.Notices kinds = rules.notices();
    return kinds != null
        && notices.scscfs.holdsBack(
            imsi, kinds.push().application, host -> table.kind.isSame(host, node), ANY_WAY);
  }

  private Owed.@Nullable Kind usualReplacement() {
    return rules.notices() == null ? null : rules.notices().replacement();
  }

  private void set(Applying entry, int row, @Nullable NodeRegistration node) {
    table.setNode(entry, row, node);
    subscribers.journal.touch(entry, row); // A backup holds it.
  }

  /** Changes the record of the node that stays. */
  void amend(Applying entry, int row, NodeRegistration node) {
    table.amend(entry, row, node);
    subscribers.journal.touch(entry, row);
  }

  /** While an answer to the node may be on its way, the notice goes again once that is over. */
  void owe(Applying entry, int row, Owed.Kind kind, Host host) {
    NodeRegistration node = table.node(row);
    boolean purged = node != null && node.purged() && node.host().key() == host.key();
    for (Owed owed : debtsTo(row, host)) {
      purged |= owed.target().key() == host.key() && owed.isToPurged();
      if (owed.target().key() != host.key() && !owed.kind().isRtr()) {
        notices.remove(owed.imsi(), owed.id()); // It is to an earlier name of the node.
      }
    }
    long answerIndex = table.writes.index(table.placeOf(row));
    notices.oweInIms(
        subscribers.imsi(row),
        kind,
        host,
        Digits.NONE,
        Carrier.of(Carrier.ANY_ROUTE, entry.site()),
        answerIndex > entry.quietIndex() ? answerIndex : 0,
        purged && kind.isRtr() ? Owed.PURGED : Withdrawn.NOTHING);
  }

  private void forgive(int row, Host host, Predicate<Owed.Kind> which) {
    for (Owed owed : debtsTo(row, host)) {
      if (which.test(owed.kind())) {
        notices.remove(owed.imsi(), owed.id());
      }
    }
  }

  List<Owed> debtsTo(int row, Host host) {
    NodeRules.Notices kinds = rules.notices();
    List<Owed> all = notices.of(subscribers.imsi(row));
    return kinds == null || all.isEmpty()
        ? List.of()
        : all.stream()
            .filter(owed ->
                owed.kind().application == kinds.push().application
                    && table.kind.isSame(owed.target(), host))
            .toList();
  }
}
