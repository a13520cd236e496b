package io.kestrel.state.serving;

import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Notice.AmfDeregistration.Reason;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.Slices;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.part.OtherCore;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The AMF that has registered each subscriber (TS 29.503 5.3.2), and moves between it and an MME
 * (TS 23.632 5.3). See journal/amf-registration.md.
 */
public final class Amfs implements OtherCore {
  /** The bits of what an AMF knows that stand for its slices, DNNs and texts. */
  private static final long SESSIONS = NodeRules.HIGH_BITS;

  private static final Map<Debt.Cause, Owed.Kind> KINDS =
      Map.of(
          Debt.Cause.AMF_WITHDRAWAL, Owed.Kind.AMF_WITHDRAWAL,
          Debt.Cause.AMF_DATA, Owed.Kind.AMF_DATA,
          Debt.Cause.AMF_MOVE, Owed.Kind.AMF_MOVE,
          Debt.Cause.AMF_ANEW, Owed.Kind.AMF_ANEW,
          Debt.Cause.AMF_MOVE_TO_MME, Owed.Kind.AMF_MOVE_TO_MME,
          Debt.Cause.AMF_ANEW_AT_MME, Owed.Kind.AMF_ANEW_AT_MME);

  final Registrar registrar;
  final MovedAmfs moved;
  private final ServingTable table;
  private final SubscriberTable subscribers;
  private final OwedNotices notices;
  private final EpsAccess eps;

  Amfs(ServingTable table, SubscriberTable subscribers, OwedNotices notices, EpsAccess eps) {
    this.table = table;
    this.subscribers = subscribers;
    this.notices = notices;
    this.eps = eps;
    var rules =
        new NodeRules(
            (row, node) -> refusal(row, abroad(node), 0) == null,
            this::knowledge,
            node -> Amf.of(node.host()).dataCallback().isEmpty() ? NodeRules.ALL_BITS : SESSIONS,
            new NodeRules.Notices(
                Owed.Kind.AMF_WITHDRAWAL, Owed.Kind.AMF_MOVE, Owed.Kind.AMF_DATA));
    registrar = new Registrar(table, rules, subscribers, notices);
    moved = new MovedAmfs(registrar, subscribers, notices);
    table.onUse(() -> eps.standBeside(this));
  }

  /**
   * What the subscription has against 5G in a network, or null. An AMF may ignore a bar, so it gets
   * no barred subscriber.
   */
  public @Nullable Refusal refusal(int row, int abroad, int ratRestriction) {
    if (eps.profileOf(row).attributes().has(Attribute.DENY_5G)) {
      return Refusal.NO_EPS_SUBSCRIPTION;
    }
    Refusal ofProfile = eps.refusalIn(row, abroad, ratRestriction);
    return ofProfile == null && subscribers.has(row, SubscriberTable.Flag.BARRED)
        ? Refusal.BARRED
        : ofProfile;
  }

  public @Nullable NodeRegistration of(int row) {
    return table.node(row);
  }

  @Override
  public boolean hasAmf(int row) {
    return table.serves(row);
  }

  @Override
  public void onMovedToMme(Applying entry, int row, boolean attaches) {
    registrar.displace(
        entry, row, attaches ? Owed.Kind.AMF_ANEW_AT_MME : Owed.Kind.AMF_MOVE_TO_MME);
  }

  @Override
  public void onUlrHeld(Applying entry, int row) {
    moved.pursue(entry, row, null);
  }

  /** The phone registers again, and its AMF then reads the change. */
  @Override
  public void onUnheeded(Applying entry, int row) {
    registrar.cutOff(entry, row);
  }

  /** Whether a notice keeps this AMF from taking the phone. */
  public boolean holdsBack(UdmRequest.RegisterAmf put) {
    return registrar.holdsBack(put.imsi(), put.amf().host());
  }

  Answer register(Applying entry, int row, UdmRequest.RegisterAmf put) {
    NodeRegistration former = table.node(row);
    var node = NodeRegistration.ofAmf(withKnownCallback(put.amf(), former), put.abroad());
    boolean changesNothing =
        former != null
            && !former.purged()
            && former.number() == node.number()
            && Amf.of(former.host()).withDataCallback("").equals(put.amf().withDataCallback(""))
            && (put.dual() || eps.servingMme(row) == null);
    Refusal refusal =
        registrar.refusalIfLate(
            entry,
            row,
            put.sent().by(node.host()),
            subscribers.registeredIndex(row),
            changesNothing);
    refusal = refusal == null ? refusal(row, put.abroad(), put.ratRestriction()) : refusal;
    if (refusal == null) {
      moved.pursue(entry, row, put.amf());
      refusal = eps.refusalAsOldSim(entry, row, put.sent().requestKey(), put.initial());
    }
    boolean returns = mayBeAReturn(entry, row, node.host());
    if (refusal == null) {
      refusal =
          registrar.take(entry, row, node, put.initial() ? Owed.Kind.AMF_ANEW : Owed.Kind.AMF_MOVE);
    }
    if (refusal != null) {
      return refusal.answer();
    }
    table.noteWrite(entry, row, put.sent().requestKey());
    moved.note(put.amf());
    notices.onRenewedAtAmf(put.imsi());
    if (returns) {
      table.noteReturn(entry, row);
    }
    eps.onRegisteredAtAmf(entry, row, put.dual());
    return new ServingAnswer.NodeStored(former == null);
  }

  /**
   * The AMF stays stored, and gets every notice. So a purge that is wrongly believed loses track of
   * no phone.
   */
  Answer purge(Applying entry, int row, UdmRequest.PurgeAmf purge) {
    NodeRegistration node = table.node(row);
    if (node == null) {
      return Answer.DONE;
    }
    if (!node.host().name().equals(purge.guami())) {
      return Refusal.NOT_SERVING_NODE.answer();
    }
    // One that may be about the AMF's last registration but one has nothing left to do.
    if (table.returnedIndex(row) <= entry.quietIndex()
        && registrar.refusalIfLate(entry, row, purge.sent().by(node.host()), false) == null) {
      registrar.amend(entry, row, node.withPurged(true));
      table.noteWrite(entry, row, purge.sent().requestKey());
    }
    return Answer.DONE;
  }

  /** Whether the subscription is in the registration already, as most are. */
  public boolean has(UdmRequest.Subscribe post) {
    int row = subscribers.find(post.imsi());
    NodeRegistration node = row == SubscriberTable.NO_ROW ? null : table.node(row);
    if (node == null) {
      return false;
    }
    Amf amf = Amf.of(node.host());
    return amf.instanceId().equalsIgnoreCase(post.instanceId())
        && amf.dataCallback().equals(Amf.template(post.imsi(), post.callback()));
  }

  Answer subscribe(Applying entry, int row, UdmRequest.Subscribe post) {
    NodeRegistration node = table.node(row);
    if (node == null || !Amf.of(node.host()).instanceId().equalsIgnoreCase(post.instanceId())) {
      return Refusal.NOT_SERVING_NODE.answer();
    }
    Amf amf = Amf.of(node.host());
    Amf subscribed = amf.withDataCallback(Amf.template(post.imsi(), post.callback()));
    boolean replacesNothing = amf.dataCallback().isEmpty() || amf.equals(subscribed);
    Refusal late =
        registrar.refusalIfLate(entry, row, post.sent().by(node.host()), replacesNothing);
    if (late != null) {
      return late.answer();
    }
    registrar.amend(
        entry, row, NodeRegistration.ofAmf(subscribed, abroad(node)).withPurged(node.purged()));
    return Answer.DONE;
  }

  /** An AMF never checks the keys of a phone again, and hands its context to any that asks. */
  @Override
  public void onKeysEnded(Applying entry, int row) {
    registrar.cutOff(entry, row);
    cutOffSuspects(entry, row);
    for (Owed owed : notices.of(subscribers.imsi(row))) {
      // The registration that followed a purge may be among those that were lost.
      if (owed.kind() == Owed.Kind.AMF_WITHDRAWAL
          && (!owed.isToPurged() || eps.mayBeAtAnyAmf(row))) {
        notices.insist(owed);
      }
    }
  }

  /**
   * Call it when a subscriber's service has ended. If no AMF has registered the phone since a loss,
   * any may have it.
   */
  void cutOffSuspects(Applying entry, int row) {
    cutOffSuspects(entry, row, _ -> true);
  }

  @Override
  public boolean cutOffRefusedSuspects(Applying entry, int row) {
    return cutOffSuspects(entry, row, amf -> !registrar.mayServe(row, amf));
  }

  /** The AMF that is stored is left to the registrar's review. */
  private boolean cutOffSuspects(Applying entry, int row, Predicate<NodeRegistration> which) {
    if (!eps.mayBeAtAnyAmf(row)) {
      return false;
    }
    Set<String> told = new HashSet<>();
    for (NodeRegistration amf : table.shared().filter(which).toList()) {
      if ((!table.serves(row) || registrar.otherThan(row, amf.host()) != null)
          && registrar.debtsTo(row, amf.host()).isEmpty()
          && told.add(Amf.of(amf.host()).callback())) {
        registrar.owe(entry, row, Owed.Kind.AMF_WITHDRAWAL, amf.host());
      }
    }
    return !told.isEmpty();
  }

  /** The names of those that have yet to accept a withdrawal. */
  List<Host> withdrawalsOwed(int row) {
    return notices.of(subscribers.imsi(row)).stream()
        .filter(owed -> owed.kind() == Owed.Kind.AMF_WITHDRAWAL)
        .map(owed -> new Host(owed.target().name(), "5gc"))
        .toList();
  }

  boolean hasNoService(int row) {
    return subscribers.has(row, SubscriberTable.Flag.BARRED) || eps.profileOf(row).apns().isEmpty();
  }

  /** What to send for a notice that is still owed. */
  public Notice notice(Owed owed) {
    int row = subscribers.find(owed.imsi());
    NodeRegistration node = row == SubscriberTable.NO_ROW ? null : table.node(row);
    if (owed.kind() == Owed.Kind.AMF_DATA && node != null && registrar.mayServe(row, node)) {
      String callback = Amf.of(node.host()).dataCallback();
      // An AMF that has restarted may have yet to subscribe again.
      callback = callback.isEmpty() ? Amf.of(owed.target()).dataCallback() : callback;
      if (!callback.isEmpty()) {
        return new Notice.AmfUpdate(
            Amf.uri(owed.imsi(), callback), eps.subscriptionIn(row, abroad(node)));
      }
    }
    Reason reason =
        switch (owed.kind()) {
          case AMF_MOVE -> Reason.UE_REGISTRATION_AREA_CHANGE;
          case AMF_ANEW -> Reason.UE_INITIAL_REGISTRATION;
          case AMF_MOVE_TO_MME -> Reason.TO_EPS_MOBILITY;
          case AMF_ANEW_AT_MME -> Reason.TO_EPS_INITIAL_REGISTRATION;
          // Without a call to register again, a phone stays off until it is restarted.
          default ->
              row != SubscriberTable.NO_ROW && refusal(row, ServingNode.NO_PLMN, 0) == null
                  ? Reason.REREGISTRATION_REQUIRED
                  : Reason.SUBSCRIPTION_WITHDRAWN;
        };
    return new Notice.AmfDeregistration(
        Amf.uri(owed.imsi(), Amf.of(owed.target()).callback()), reason);
  }

  /** The same as a backup holds it. */
  public Debt debtOf(Owed owed) {
    return new Debt(
        owed.target(),
        owed.insistent()
            ? Debt.Cause.AMF_OLD_SIM
            : KINDS.keySet().stream()
                .filter(cause -> KINDS.get(cause) == owed.kind())
                .findAny()
                .orElseThrow());
  }

  public Answer renew(Applying entry, long imsi, Debt debt) {
    int row = subscribers.findOrAdd(imsi);
    registrar.renew(
        entry, row, KINDS.getOrDefault(debt.cause(), Owed.Kind.AMF_WITHDRAWAL), debt.peer());
    if (debt.cause() == Debt.Cause.AMF_OLD_SIM && !table.serves(row)) {
      registrar.debtsTo(row, debt.peer()).forEach(notices::insist);
      eps.retireSim(row);
    }
    return Answer.DONE;
  }

  static int abroad(NodeRegistration amf) {
    return (int) amf.number();
  }

  /** An AMF need not subscribe again, and the callback that comes with it is only a guess. */
  private static Amf withKnownCallback(Amf amf, @Nullable NodeRegistration former) {
    Amf stored = former == null ? amf : Amf.of(former.host());
    return !stored.dataCallback().isEmpty() && stored.instanceId().equals(amf.instanceId())
        ? amf.withDataCallback(stored.dataCallback())
        : amf;
  }

  /** Whether this AMF may lately have had a notice, to which it reacts with a purge. */
  private boolean mayBeAReturn(Applying entry, int row, Host amf) {
    return (!table.serves(row) || registrar.otherThan(row, amf) != null)
        && (table.sinceIndex(row) > entry.latelyIndex() || !registrar.debtsTo(row, amf).isEmpty());
  }

  /** SMFs and SMSFs get no notices, so only a new registration changes what they serve. */
  private long knowledge(int row, NodeRegistration amf) {
    Subscription told = eps.subscriptionIn(row, abroad(amf));
    Profile profile = eps.profileIn(row, abroad(amf));
    long sessions = Hashes.mix(2L * told.staticAddresses().hashCode() + (profile.sms() ? 1 : 0));
    for (Apn apn : profile.apns()) {
      sessions += Hashes.mix(31L * apn.name().hashCode() + Slices.of(profile, apn).hashCode());
    }
    long all = Hashes.mix(Hashes.of(told.profile()) + Hashes.mix(told.msisdn()) + sessions);
    return (sessions & SESSIONS) | (all & ~SESSIONS);
  }
}
