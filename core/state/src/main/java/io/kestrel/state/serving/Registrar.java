package io.kestrel.state.serving;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Carrier;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.notice.ScscfDebts;
import io.kestrel.state.notice.Withdrawn;
import io.kestrel.state.part.Chunks;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.part.NodeKind;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Which node of one kind serves each subscriber, and what is owed to those that did. */
final class Registrar implements NodeKind {
  private static final int SUSPECTS_CHUNK = 254;
  private static final int SWEEP_PLACES = 1024;

  /** With about 256 steps every 100 ms in a cluster, nodes get about 10,000 notices a second. */
  private static final int SWEEP_CHANGES = 4;

  private static final long ANY_WAY = Carrier.of(Carrier.ANY_ROUTE, 0);

  /** The topic of an RTR that outlasts a registration. Other notices have none. */
  private static final long OLD_SIM = 1;

  final ServingTable table;
  final EpsAccess eps;
  final Suspects suspects;
  private final NodeRules rules;
  private final Knowledge known;
  private final SubscriberTable subscribers;
  private final OwedNotices notices;

  // The sweep goes round, so a further edit does not send it back to the start.
  private int sweepPlace;
  private int unsweptPlaces;

  /** The places that there were at the last edit. A later one is current from the start. */
  private int sweepEnd;

  Registrar(ServingTable table, NodeRules rules, Surroundings world) {
    this.table = table;
    this.rules = rules;
    subscribers = world.subscribers();
    notices = world.notices();
    eps = world.eps();
    known = new Knowledge(table, rules, world.memory());
    suspects = new Suspects(this, world);
  }

  boolean mayServe(int row, NodeRegistration node) {
    return subscribers.has(row, SubscriberTable.Flag.PROVISIONED) && rules.mayServe(row, node);
  }

  /** The same for a node that may have it unknown to us. Only an AMF's network is known. */
  boolean mayServeUnseen(int row, NodeRegistration node) {
    return mayServe(row, node) && (rules.followsThePhone() || roamsFreely(row));
  }

  private boolean roamsFreely(int row) {
    return eps.profileOf(row).roamingRule().equals("true");
  }

  /** Whether a node may serve it that no answer names. */
  boolean mayHaveUnconfirmed(int row) {
    return table.confirmed(row) == null && (table.serves(row) || suspects.mayHave(row));
  }

  boolean hasNoService(int row) {
    return subscribers.has(row, SubscriberTable.Flag.BARRED) || eps.profileOf(row).apns().isEmpty();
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
    return register(entry, row, sender, node, 0);
  }

  /** The same for one that must also yield to the entry at {@code rivalIndex}. */
  @Nullable Refusal register(
      Applying entry,
      int row,
      ServingRequest.Sender sender,
      NodeRegistration node,
      long rivalIndex) {
    boolean changesNothing = node.equals(table.node(row)) && rivalIndex <= table.lastIndex(row);
    Refusal refusal = refusalIfLate(entry, row, sender, rivalIndex, changesNothing);
    if (refusal == null) {
      onSeen(entry, node);
      refusal = take(entry, row, node, usualReplacement());
    }
    if (refusal == null) {
      onRegistered(entry, row, sender.requestKey());
    }
    return refusal;
  }

  /** A node asks for a subscriber, so it hears of the cut-offs that it may have missed. */
  void onSeen(Applying entry, NodeRegistration node) {
    if (hasSuspects(entry)) {
      suspects.onSeen(entry, node);
    }
  }

  void onRegistered(Applying entry, int row, long requestKey) {
    table.noteWrite(entry, row, requestKey);
    if (hasSuspects(entry)) {
      suspects.setHeard(row, true);
    }
  }

  /** The sender gives the subscriber up. It ends no other node's registration. */
  @Nullable Refusal release(Applying entry, int row, ServingRequest.Sender sender) {
    if (otherThan(row, sender.host()) != null) {
      if (entry.since(Level.V10) && refusalIfLate(entry, row, sender, false) == null) {
        table.noteWrite(entry, row, sender.requestKey()); // See below.
      }
      return null;
    }
    boolean serves = table.node(row) != null;
    Refusal late = refusalIfLate(entry, row, sender, !serves);
    if (late != null) {
      return late;
    }
    endAt(entry, row, sender.host());
    table.noteWrite(
        entry, row, sender.requestKey()); // Its own registration may still be on its way.
    return null;
  }

  /** This host has dropped the subscriber. */
  void endAt(Applying entry, int row, Host host) {
    if (table.serves(row) && otherThan(row, host) == null) {
      forgive(row, host, owed -> !owed.kind().isRtr());
      set(entry, row, null);
    }
  }

  /** Call it after any change to a subscriber. Returns whether the node was out of date. */
  boolean review(Applying entry, int row) {
    NodeRegistration node = table.node(row);
    if (node == null) {
      return false;
    }
    Knowledge.News news = mayServe(row, node) ? known.news(row, node) : Knowledge.News.VITAL;
    NodeRules.Notices kinds = rules.notices();
    if (news == Knowledge.News.NONE) {
      known.renew(entry, row, node);
    } else if (news == Knowledge.News.PUSHED && kinds != null) {
      known.noteTold(entry, row, node);
      owe(entry, row, kinds.push(), node.host());
    } else {
      cutOff(entry, row);
    }
    return news != Knowledge.News.NONE;
  }

  /** Whether a node that may serve the subscriber has yet to be owed word of a change. */
  boolean isOutdated(int row) {
    NodeRegistration node = table.node(row);
    return node != null && mayServe(row, node) && known.news(row, node) != Knowledge.News.NONE;
  }

  /** The node needs no word of the subscriber as it is now. */
  void noteTold(Applying entry, int row) {
    known.noteTold(entry, row, Objects.requireNonNull(table.node(row)));
  }

  @Override
  public void onChanged(Applying entry, int row) {
    if (rules.notices() != null && hasNoService(row)) {
      tellUnstored(entry, row);
    }
    review(entry, row);
  }

  @Override
  public void onCopied(Applying entry, int row, boolean rekeyed) {
    if (table.confirmed(row) == null && !suspects.isHeard(row)) {
      dropLiftedCutOffs(row);
      review(entry, row);
    } else if (rekeyed) {
      onSimEnded(entry, row); // No rollback has released it, so the route may be a mistake.
    } else {
      onChanged(entry, row);
    }
  }

  /** They have waited for the range's return, and would then hit a phone that is served rightly. */
  private void dropLiftedCutOffs(int row) {
    for (Owed owed : terminations(row)) {
      Attribute denial =
          table.kind == NodeRegistration.Kind.AMF ? Attribute.DENY_5G : Attribute.DENY_WIFI;
      if (!owed.insistent()
          && !owed.has(Owed.REVOKED)
          && !hasNoService(row)
          && roamsFreely(row)
          && !eps.profileOf(row).attributes().has(denial)) {
        notices.remove(owed.imsi(), owed.id());
      }
    }
  }

  @Override
  public boolean onAccessLost(Applying entry, int row, Set<NodeRegistration.Kind> kinds) {
    if (!kinds.contains(table.kind)) {
      return false;
    }
    if (!suspects.mayHave(row)) {
      suspects.defer(row, false);
    }
    return tellUnstored(entry, row);
  }

  /** Tells the nodes that may serve the subscriber though it may no longer have them. */
  private boolean tellUnstored(Applying entry, int row) {
    for (Owed owed : terminations(row)) {
      if (ScscfDebts.isIgnored(owed)) {
        owe(entry, row, owed.kind(), owed.target()); // It may take the new reason.
      }
    }
    return suspects.mayHave(row) && suspects.cutOff(entry, row, false);
  }

  @Override
  public void onSimEnded(Applying entry, int row) {
    boolean isLost = hasSuspects(entry) && suspects.mayHave(row);
    cutOffUnstoredForGood(entry, row);
    cutOff(entry, row);
    insist(entry, row, terminations(row), isLost);
    rules.onSimEnded(entry, row);
  }

  @Override
  public List<Host> onCancelled(Applying entry, int row) {
    if (!rules.followsThePhone() || rules.notices() == null) {
      return List.of();
    }
    cutOffUnstoredForGood(entry, row);
    cutOff(entry, row);
    if (entry.since(Level.V10)) {
      terminations(row).forEach(notices.scscfs::markRevoked);
    } else {
      EarlierRules.cutOffSuspects(entry, row, this);
    }
    return terminations(row).stream().map(owed -> new Host(owed.target().name(), "5gc")).toList();
  }

  private void cutOffUnstoredForGood(Applying entry, int row) {
    if (hasSuspects(entry) && suspects.mayHave(row)) {
      suspects.cutOff(entry, row, true);
    } else if (hasSuspects(entry)) {
      suspects.defer(row, true);
    }
  }

  @Override
  public boolean onTakenOver(Applying entry, IntPredicate rows) {
    return suspects.cutOffDeferred(entry, rows);
  }

  @Override
  public void onCutOffDue(Applying entry, int row, boolean revoked) {
    if (hasSuspects(entry) && !suspects.isHeard(row)) {
      suspects.cutOff(entry, row, revoked);
    }
  }

  /** The node that is stored is left to its own rules. Returns whether this one is owed more. */
  boolean withdrawFromSuspect(Applying entry, int row, Host host, boolean forGood) {
    if (table.serves(row) && otherThan(row, host) == null) {
      return false;
    }
    Owed.Kind termination = Objects.requireNonNull(rules.notices()).termination();
    boolean isNew = debtsTo(row, host).stream().noneMatch(owed -> owed.kind() == termination);
    if (isNew) {
      owe(entry, row, termination, host);
    }
    if (forGood) {
      insist(entry, row, debtsTo(row, host), true);
    }
    return isNew;
  }

  /**
   * Has the next SIM wait for these notices.
   *
   * @param isLost if so, the phone may have returned since it was purged there, or left
   */
  void insist(Applying entry, int row, List<Owed> debts, boolean isLost) {
    for (Owed owed : debts) {
      if (rules.handsContextsOn() && owed.kind().isRtr() && (isLost || !owed.has(Owed.PURGED))) {
        notices.insist(owed);
        Withdrawn marks = owed.has(Owed.LEFT) && !isLost ? Owed.LEFT : Withdrawn.NOTHING;
        owe(entry, row, owed.kind(), owed.target(), marks);
      } else if (entry.since(Level.V10) && owed.kind().isRtr()) {
        notices.scscfs.markRevoked(owed);
      }
    }
  }

  @Override
  public boolean locates(int row) {
    return table.serves(row)
        && rules.followsThePhone()
        && eps.isAt(Level.V10)
        && table.confirmed(row) != null;
  }

  @Override
  public void onAttachedElsewhere(Applying entry, int row) {
    if (rules.followsThePhone()) {
      doubt(entry, row);
    }
  }

  /** The phone may return unseen to a node that is owed word of its leaving. */
  @Override
  public void onGoneBack(Applying entry, int row) {
    doubt(entry, row);
    if (entry.since(Level.V10)) {
      debts(row, owed -> owed.kind().isReplacement())
          .forEach(owed -> notices.remove(owed.imsi(), owed.id()));
      suspects.onGoneBack(row);
      if (subscribers.has(row, SubscriberTable.Flag.PROVISIONED)) {
        dropLiftedCutOffs(row);
      }
    }
  }

  /** A node that gets notices stays for those. What has been written since the request is newer. */
  private void doubt(Applying entry, int row) {
    if (!entry.since(Level.V10) || table.writes.index(table.placeOf(row)) > entry.arrivalIndex()) {
      return;
    }
    suspects.setHeard(row, false);
    NodeRegistration node = table.confirmed(row);
    if (node != null && rules.notices() == null) {
      set(entry, row, null);
    } else if (node != null) {
      amend(entry, row, node.withPurged(false).withDoubt(true));
    }
  }

  @Override
  public void onLoss() {
    suspects.onLoss();
  }

  @Override
  public void onAllFound() {
    suspects.onAllFound();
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
    NodeRules.Notices kinds = rules.notices();
    if (kinds == null && saved.doubted()) {
      return;
    }
    if (hasSuspects(entry)) {
      suspects.list(entry, saved);
    }
    Refusal refusal = take(entry, row, saved, usualReplacement());
    if (kinds != null && refusal != null) {
      owe(entry, row, kinds.termination(), saved.host());
    } else if (kinds != null) {
      known.spoil(entry, row);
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

  /** The same for an RTR that outlasts a registration. */
  void renewRefused(Applying entry, int row, Host host) {
    Owed.Kind termination = Objects.requireNonNull(rules.notices()).termination();
    notices.scscfs.renewRefused(entry, subscribers.imsi(row), termination, host, OLD_SIM);
  }

  /** Ends every registration of a host that will never return. */
  @Override
  public void forget(Applying entry, long hostKey) {
    suspects.forget(hostKey);
    for (int place = 0; place < table.places(); place++) {
      NodeRegistration node = table.node(table.rowAt(place));
      if (node != null && node.host().key() == hostKey) {
        set(entry, table.rowAt(place), null);
      }
    }
  }

  /**
   * A push that is owed already may carry the change ahead of the sweep. So its node counts as
   * outdated, even if the change is undone by then.
   */
  @Override
  public void onEdit(Applying entry) {
    NodeRules.Notices kinds = rules.notices();
    if (kinds != null && table.places() > 0 && entry.since(Level.V10)) {
      notices.forEachOwed(
          kinds.push(),
          imsi -> {
            int row = subscribers.find(imsi);
            if (row != SubscriberTable.NO_ROW && takesPushes(row)) {
              known.spoil(entry, row);
            }
          });
    }
    beginSweep();
  }

  private boolean takesPushes(int row) {
    NodeRegistration node = table.node(row);
    return node != null && rules.takesPush(node, Knowledge.Digest.NONE, Knowledge.Digest.NONE);
  }

  void beginSweep() {
    sweepEnd = table.places();
    unsweptPlaces = sweepEnd;
  }

  @Override
  public boolean isSweeping() {
    return unsweptPlaces > 0;
  }

  @Override
  public void sweep(Applying entry) {
    int changes = 0;
    for (int seen = 0; seen < SWEEP_PLACES && changes < SWEEP_CHANGES && isSweeping(); seen++) {
      int row = table.rowAt(sweepPlace);
      if (review(entry, row)) {
        changes++;
        rules.onSwept(entry, row);
      }
      sweepPlace = (sweepPlace + 1) % sweepEnd;
      unsweptPlaces--;
    }
  }

  void save(Chunks chunks) {
    table.save(chunks);
    known.save(chunks);
    if (!suspects.isEmpty()) {
      chunks.add(SUSPECTS_CHUNK, out -> suspects.save(out.putEnum(table.kind)));
    }
  }

  /** Returns false, and reads nothing, if the chunk is another's. */
  boolean load(int chunk, Decoder in) {
    if (chunk != SUSPECTS_CHUNK) {
      return table.load(chunk, in) || known.load(chunk, in);
    }
    int start = in.position();
    boolean ours = in.getByte() == table.kind.ordinal();
    if (ours) {
      suspects.load(in);
    } else {
      in.rewind(start);
    }
    return ours;
  }

  long bytes() {
    return table.bytes() + known.bytes();
  }

  void close() {
    table.close();
    known.close();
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
      forgive(
          row, node.host(), owed -> owed.kind().isRtr() && !ScscfDebts.outlastsRegistration(owed));
      for (Owed owed : debtsTo(row, node.host())) {
        if (ScscfDebts.outlastsRegistration(owed)) {
          notices.scscfs.keep(entry, owed, OLD_SIM);
        }
      }
      Host former = otherThan(row, node.host());
      if (former != null) {
        owe(entry, row, replacement, former);
      }
    }
    if (!node.equals(table.node(row))) {
      set(entry, row, node);
      noteTold(entry, row);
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

  private boolean hasSuspects(Applying entry) {
    return rules.notices() != null && entry.since(Level.V10);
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

  void owe(Applying entry, int row, Owed.Kind kind, Host host) {
    boolean isMarked = entry.since(Level.V10) && kind.isRtr();
    owe(entry, row, kind, host, isMarked ? marksOf(row, host) : Withdrawn.NOTHING);
  }

  /** Whether the node has purged the phone, and whether the phone has moved on from it. */
  private Withdrawn marksOf(int row, Host host) {
    NodeRegistration node = table.node(row);
    boolean purged = node != null && node.purged() && node.host().key() == host.key();
    boolean left = false;
    boolean revoked = false;
    for (Owed owed : debtsTo(row, host)) {
      if (owed.target().key() == host.key()) {
        purged |= owed.has(Owed.PURGED);
        revoked |= owed.has(Owed.REVOKED);
        left |= owed.has(Owed.LEFT) || owed.kind().isReplacement();
      }
    }
    return (purged ? Owed.PURGED : Withdrawn.NOTHING)
        .and(left ? Owed.LEFT : Withdrawn.NOTHING)
        .and(revoked ? Owed.REVOKED : Withdrawn.NOTHING);
  }

  /** While an answer to the node may be on its way, the notice goes again once that is over. */
  private void owe(Applying entry, int row, Owed.Kind kind, Host host, Withdrawn marks) {
    for (Owed owed : debtsTo(row, host)) {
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
        marks);
  }

  private void forgive(int row, Host host, Predicate<Owed> which) {
    for (Owed owed : debtsTo(row, host)) {
      if (which.test(owed)) {
        notices.remove(owed.imsi(), owed.id());
      }
    }
  }

  List<Owed> debtsTo(int row, Host host) {
    return debts(row, owed -> table.kind.isSame(owed.target(), host));
  }

  private List<Owed> terminations(int row) {
    return debts(row, owed -> owed.kind().isRtr() && !owed.kind().isReplacement());
  }

  private List<Owed> debts(int row, Predicate<Owed> which) {
    NodeRules.Notices kinds = rules.notices();
    if (kinds == null || !notices.hasAny(subscribers.imsi(row))) {
      return List.of();
    }
    return notices.of(subscribers.imsi(row)).stream()
        .filter(owed -> owed.kind().application == kinds.push().application && which.test(owed))
        .toList();
  }
}
