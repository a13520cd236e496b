package io.kestrel.state.serving;

import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.part.ImsAccess;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import org.jspecify.annotations.Nullable;

/**
 * The IP-SM-GW that has registered each subscriber (TS 29.328 6.1.2.1). The last to write has it.
 */
final class IpSmGateways implements NodeRules {
  final Registrar registrar;
  private final SubscriberTable subscribers;
  private final EpsAccess eps;
  private final ImsAccess ims;

  IpSmGateways(ServingTable table, Surroundings world, ImsAccess ims) {
    subscribers = world.subscribers();
    eps = world.eps();
    this.ims = ims;
    registrar = new Registrar(table, this, world);
  }

  @Override
  public @Nullable Notices notices() {
    return null;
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
    return ims.mayRegister(row);
  }

  @Override
  public Knowledge.Digest knowledge(int row, NodeRegistration node) {
    return new Knowledge.Digest(subscribers.msisdn(row), 1);
  }

  @Override
  public boolean takesPush(NodeRegistration node, Knowledge.Digest before, Knowledge.Digest now) {
    return false;
  }

  @Override
  public long earlierKnowledge(int row, NodeRegistration node) {
    return Hashes.mix(subscribers.msisdn(row));
  }

  @Override
  public long earlierVitalBits(NodeRegistration node) {
    return -1;
  }

  @Override
  public void onSimEnded(Applying entry, int row) {}

  /**
   * Only a new registration brings it back, and the edit may be undone before the S-CSCF's turn.
   */
  @Override
  public void onSwept(Applying entry, int row) {
    if (entry.since(Level.V10)) {
      ims.reviewScscf(entry, row);
    }
  }

  /** For a PUR whose identities have passed. */
  Answer apply(Applying entry, int row, ServingRequest.RegisterGateway pur) {
    registrar.review(entry, row); // A sweep may not have come by yet.
    Refusal refusal =
        pur.number() == Digits.NONE
            ? registrar.release(entry, row, pur.sender())
            : register(entry, row, pur);
    return refusal == null ? ImsAnswer.Outcome.SUCCESS.answer() : refusal.answer();
  }

  private @Nullable Refusal register(Applying entry, int row, ServingRequest.RegisterGateway pur) {
    boolean returns =
        !eps.gatewayOf(row).isEmpty()
            || registrar.table.lastIndex(row) > entry.retransmissionIndex();
    Refusal refusal =
        registrar.register(
            entry,
            row,
            pur.sender(),
            new NodeRegistration(
                NodeRegistration.Kind.IP_SM_GW, pur.sender().host(), pur.number()));
    if (refusal == null) {
      eps.onGatewayRegistered(entry, row, returns);
    }
    return refusal;
  }
}
