package io.kestrel.state.serving;

import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsAnswer.Outcome;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Notice.Termination.Reason;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.Owed;
import io.kestrel.state.notice.ScscfDebts;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The AAA server that has registered each subscriber (TS 29.273 8.1.2). It keeps that until it
 * leaves, or another says that it has failed.
 */
public final class AaaServers implements NodeRules {
  private static final Notices NOTICES =
      new Notices(Owed.Kind.AAA_TERMINATION, Owed.Kind.AAA_REPLACEMENT, Owed.Kind.AAA_PUSH);
  private static final Map<Debt.Cause, Owed.Kind> KINDS =
      Map.of(
          Debt.Cause.AAA_TERMINATION,
          Owed.Kind.AAA_TERMINATION,
          Debt.Cause.AAA_REPLACEMENT,
          Owed.Kind.AAA_REPLACEMENT,
          Debt.Cause.AAA_PROFILE,
          Owed.Kind.AAA_PUSH);

  final Registrar registrar;
  final NewlyRevoked revoked = new NewlyRevoked();
  private final SubscriberTable subscribers;
  private final EpsAccess eps;

  AaaServers(ServingTable table, Surroundings world) {
    subscribers = world.subscribers();
    eps = world.eps();
    registrar = new Registrar(table, this, world);
  }

  @Override
  public Notices notices() {
    return NOTICES;
  }

  @Override
  public boolean followsThePhone() {
    return false;
  }

  @Override
  public boolean handsContextsOn() {
    return false;
  }

  @Override
  public boolean mayServe(int row, NodeRegistration node) {
    return mayUseWifi(row);
  }

  @Override
  public Knowledge.Digest knowledge(int row, NodeRegistration node) {
    return Knowledge.Digest.of(mayRoam(row) ? 1 : 0, eps.wholeSubscription(row));
  }

  /** Only a MAR says whether the phone roams, so the loss of roaming asks for a new one. */
  @Override
  public boolean takesPush(NodeRegistration node, Knowledge.Digest before, Knowledge.Digest now) {
    return now.vital() >= before.vital();
  }

  @Override
  public long earlierKnowledge(int row, NodeRegistration node) {
    return Hashes.of(Encoder.bytesOf(eps.wholeSubscription(row)));
  }

  @Override
  public long earlierVitalBits(NodeRegistration node) {
    return 0;
  }

  @Override
  public void onSwept(Applying entry, int row) {}

  @Override
  public void onSimEnded(Applying entry, int row) {
    if (entry.since(Level.V9)) {
      revoked.add(entry, subscribers.imsi(row));
    }
  }

  public @Nullable Host serverOf(int row) {
    NodeRegistration node = registrar.table.confirmed(row);
    return node == null ? null : node.host();
  }

  /** The answer to a MAR that is to get no vector, or null. The lane refuses an unknown IMSI. */
  public @Nullable Answer objection(long imsi, ServingRequest.Eap mar) {
    int row = subscribers.find(imsi);
    if (row == SubscriberTable.NO_ROW) {
      return null;
    }
    Refusal refusal = refusal(row, mar);
    return refusal == null ? namingOtherThan(row, mar.sender()) : refusal.answer();
  }

  /** What the subscription has against a MAR, or null. The lane asks again after each wait. */
  public @Nullable Refusal refusal(int row, ServingRequest.Eap mar) {
    if (!mayUseWifi(row)) {
      return Refusal.BARRED;
    }
    return mar.roaming() && !mayRoam(row) ? Refusal.ROAMING_NOT_ALLOWED : null;
  }

  /** An agreement's terms are for a partner's LTE. */
  private boolean mayRoam(int row) {
    return eps.profileOf(row).roamingRule().equals("true");
  }

  /** SAR (TS 29.273 8.1.2.2.2). */
  public Answer apply(Applying entry, ServingRequest.AssignAaa sar) {
    int row = subscribers.find(sar.imsi());
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN.answer();
    }
    registrar.review(entry, row); // A sweep may not have come by yet.
    ServingRequest.Sender sender = sar.sender();
    Answer other =
        sar.step() == ServingRequest.AaaStep.TAKE_OVER ? null : namingOtherThan(row, sender);
    if (other != null) {
      // Its original may have come before the other server.
      return sender.mayBeACopy() && registrar.refusalIfLate(entry, row, sender, false) != null
          ? Refusal.OLD_COPY.answer()
          : other;
    }
    PdnGateway gateway = sar.gateway();
    if (gateway != null) {
      return store(entry, row, sender, gateway);
    }
    boolean registers = sar.step() != ServingRequest.AaaStep.READ || serverOf(row) != null;
    Refusal refusal;
    if (sar.step() == ServingRequest.AaaStep.LEAVE) {
      refusal = registrar.release(entry, row, sender);
      return refusal == null ? Outcome.SUCCESS.answer() : refusal.answer();
    } else if (registers) {
      refusal = register(entry, row, sender);
    } else if (revoked.has(entry, sar.imsi())) {
      refusal = Refusal.BUSY;
    } else {
      refusal = mayUseWifi(row) ? null : Refusal.BARRED;
    }
    return refusal == null
        ? new ServingAnswer.AaaProfile(eps.wholeSubscription(row))
        : refusal.answer();
  }

  private @Nullable Refusal register(Applying entry, int row, ServingRequest.Sender sender) {
    return revoked.has(entry, subscribers.imsi(row))
        ? Refusal.BUSY
        : registrar.register(entry, row, sender, NodeRegistration.ofAaa(sender.host()));
  }

  /** A server has accepted an RTR, which may have outlasted its next registration. */
  public void onDropped(Applying entry, int row, Owed rtr) {
    if (rtr.has(Owed.REVOKED)) {
      registrar.endAt(entry, row, rtr.target());
    }
  }

  /** What to send for a notice of SWx that is still owed. */
  public Notice notice(Owed owed) {
    int row = subscribers.find(owed.imsi());
    if (owed.kind() == Owed.Kind.AAA_PUSH && row != SubscriberTable.NO_ROW && mayUseWifi(row)) {
      return new Notice.AaaPush(eps.wholeSubscription(row));
    }
    return new Notice.AaaTermination(
        owed.kind().isReplacement() ? Reason.NEW_SERVER_ASSIGNED : Reason.PERMANENT_TERMINATION);
  }

  /** The same as a backup holds it. */
  public Debt debtOf(Owed owed) {
    if (ScscfDebts.outlastsRegistration(owed)) {
      return new Debt(owed.target(), Debt.Cause.AAA_REFUSED_TERMINATION);
    }
    return new Debt(
        owed.target(),
        KINDS.keySet().stream()
            .filter(cause -> KINDS.get(cause) == owed.kind())
            .findAny()
            .orElseThrow());
  }

  public Answer renew(Applying entry, long imsi, Debt debt) {
    int row = subscribers.findOrAdd(imsi);
    if (debt.cause() == Debt.Cause.AAA_REFUSED_TERMINATION) {
      registrar.renewRefused(entry, row, debt.peer());
    } else {
      registrar.renew(entry, row, Objects.requireNonNull(KINDS.get(debt.cause())), debt.peer());
    }
    return Answer.DONE;
  }

  /**
   * Only the subscriber's server may name a gateway, so one that was lost track of is found by
   * that. As a rule, it needs no PPR of its own word.
   */
  private Answer store(Applying entry, int row, ServingRequest.Sender sender, PdnGateway gateway) {
    boolean isFound = serverOf(row) == null;
    if (isFound && !(entry.since(Level.V10) && registrar.mayHaveUnconfirmed(row))) {
      return Refusal.APN_NOT_SUBSCRIBED.answer();
    }
    if (sender.mayBeACopy()) {
      entry.ageAsRetransmission();
    }
    boolean repeats = registrar.table.hasWrite(entry, row, sender.requestKey());
    Refusal refusal = eps.refusalOf(row, gateway, repeats ? 0 : entry.stragglerIndex());
    if (refusal == null && isFound) {
      refusal = register(entry, row, sender);
    }
    if (refusal != null) {
      return refusal.answer();
    }
    boolean crossed = eps.mayBeCrossed(entry, row, gateway, registrar.table.sinceIndex(row));
    eps.storeGateway(entry, row, gateway);
    registrar.table.noteWrite(entry, row, sender.requestKey());
    if (crossed || isFound) {
      registrar.review(entry, row);
    } else {
      registrar.noteTold(entry, row);
    }
    return Outcome.SUCCESS.answer();
  }

  private @Nullable Answer namingOtherThan(int row, ServingRequest.Sender sender) {
    Host other = serverOf(row) == null ? null : registrar.otherThan(row, sender.host());
    return other == null ? null : Outcome.ALREADY_REGISTERED.naming(other.name());
  }

  /** A SIM that is in stock or was swapped has no APN. */
  private boolean mayUseWifi(int row) {
    Profile profile = eps.profileOf(row);
    return !subscribers.has(row, SubscriberTable.Flag.BARRED)
        && !profile.attributes().has(Attribute.DENY_WIFI)
        && !profile.apns().stream().allMatch(Apn::isNonIp);
  }
}
