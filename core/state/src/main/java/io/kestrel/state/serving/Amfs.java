package io.kestrel.state.serving;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Notice.AmfDeregistration.Reason;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.notice.ScscfDebts;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.part.OtherCore;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The AMF that has registered each subscriber (TS 29.503 5.3.2), and moves between it and an MME
 * (TS 23.632 5.3). See journal/amf-registration.md.
 */
public final class Amfs implements OtherCore, NodeRules {
  private static final Notices NOTICES =
      new Notices(Owed.Kind.AMF_WITHDRAWAL, Owed.Kind.AMF_MOVE, Owed.Kind.AMF_DATA);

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

  Amfs(ServingTable table, Surroundings world) {
    this.table = table;
    subscribers = world.subscribers();
    notices = world.notices();
    eps = world.eps();
    registrar = new Registrar(table, this, world);
    moved = new MovedAmfs(registrar, subscribers, notices);
    table.onUse(() -> eps.standBeside(this));
  }

  @Override
  public Notices notices() {
    return NOTICES;
  }

  @Override
  public boolean followsThePhone() {
    return true;
  }

  @Override
  public boolean handsContextsOn() {
    return true;
  }

  @Override
  public boolean mayServe(int row, NodeRegistration node) {
    return refusal(row, abroad(node), 0) == null;
  }

  @Override
  public Knowledge.Digest knowledge(int row, NodeRegistration node) {
    return AmfKnowledge.of(
        eps.subscriptionIn(row, abroad(node)),
        eps.profileIn(row, abroad(node)),
        eps.abroad(row, Amf.of(node.host()).plmn()));
  }

  @Override
  public boolean takesPush(NodeRegistration node, Knowledge.Digest before, Knowledge.Digest now) {
    return before.vital() == now.vital() && hasSubscribed(node);
  }

  @Override
  public long earlierKnowledge(int row, NodeRegistration node) {
    return AmfKnowledge.earlier(
        eps.subscriptionIn(row, abroad(node)), eps.profileIn(row, abroad(node)));
  }

  @Override
  public long earlierVitalBits(NodeRegistration node) {
    return hasSubscribed(node) ? Knowledge.HIGH_BITS : -1;
  }

  @Override
  public void onSimEnded(Applying entry, int row) {}

  @Override
  public void onSwept(Applying entry, int row) {}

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
  public long leftIndex(int row) {
    NodeRegistration node = table.node(row);
    return eps.isAt(Level.V10) && (node == null || node.purged()) ? table.lastIndex(row) : 0;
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
    var node =
        NodeRegistration.ofAmf(withKnownCallback(put.amf(), former), put.abroad())
            .withRadio(put.radio());
    boolean changesNothing =
        former != null
            && !former.purged()
            && !former.doubted()
            && former.number() == node.number()
            && former.radio() == node.radio()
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
      boolean mayHaveIt =
          entry.since(Level.V10)
              && registrar.debtsTo(row, node.host()).stream().anyMatch(Owed::insistent);
      // One that is only now a suspect waits for its withdrawal, if a new SIM has registered.
      registrar.onSeen(entry, node);
      refusal = eps.refusalAsOldSim(entry, row, put.sent().requestKey(), put.initial(), mayHaveIt);
    }
    boolean returns = mayBeAReturn(entry, row, node.host());
    if (refusal == null) {
      refusal =
          registrar.take(entry, row, node, put.initial() ? Owed.Kind.AMF_ANEW : Owed.Kind.AMF_MOVE);
    }
    if (refusal != null) {
      return refusal.answer();
    }
    registrar.onRegistered(entry, row, put.sent().requestKey());
    if (entry.since(Level.V10)) {
      moved.note(put.amf());
      notices.onRenewedAtAmf(put.imsi());
    }
    if (returns) {
      table.noteReturn(entry, row);
    }
    eps.onRegisteredAtAmf(entry, row, put.dual());
    return new ServingAnswer.NodeStored(former == null || former.doubted());
  }

  /**
   * The AMF stays stored, and gets every notice. So a purge that is wrongly believed loses track of
   * no phone.
   */
  Answer purge(Applying entry, int row, UdmRequest.PurgeAmf purge) {
    if (entry.since(Level.V10) && !entry.stale() && !purge.sent().mayBeACopy()) {
      excuse(entry, purge);
    }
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

  /** An AMF that has dropped the phone by itself has no old SIM to serve or to hand on. */
  private void excuse(Applying entry, UdmRequest.PurgeAmf purge) {
    for (Owed owed : notices.of(purge.imsi())) {
      if (owed.kind().application == NoticeApplication.NUDM
          && owed.kind().isRtr()
          && owed.target().name().equals(purge.guami())
          && owed.answerIndex() <= entry.quietIndex()) {
        notices.scscfs.onPurged(owed);
      }
    }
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
        entry,
        row,
        NodeRegistration.ofAmf(subscribed, abroad(node))
            .withRadio(node.radio())
            .withPurged(node.purged())
            .withDoubt(node.doubted()));
    return Answer.DONE;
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
          default ->
              row != SubscriberTable.NO_ROW && asksToRegister(row, owed)
                  ? Reason.REREGISTRATION_REQUIRED
                  : Reason.SUBSCRIPTION_WITHDRAWN;
        };
    return new Notice.AmfDeregistration(
        Amf.uri(owed.imsi(), Amf.of(owed.target()).callback()), reason);
  }

  /**
   * Without a call to register again, a phone stays off until it is restarted. But SD-Core's AMF
   * refuses that reason, so a phone that it must drop gets the other in the end.
   */
  private boolean asksToRegister(int row, Owed withdrawal) {
    int abroad = eps.abroad(row, Amf.of(withdrawal.target()).plmn());
    boolean mustDrop =
        withdrawal.insistent() || eps.awaitsNewSim(row) || refusal(row, abroad, 0) != null;
    return refusal(row, ServingNode.NO_PLMN, 0) == null
        && !(mustDrop && ScscfDebts.isIgnored(withdrawal));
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
      if (entry.since(Level.V10)) {
        registrar.onCutOffDue(entry, row, true);
        registrar.insist(entry, row, registrar.debtsTo(row, debt.peer()), true);
      } else {
        registrar.debtsTo(row, debt.peer()).forEach(notices::insist);
      }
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

  private static boolean hasSubscribed(NodeRegistration amf) {
    return !Amf.of(amf.host()).dataCallback().isEmpty();
  }
}
