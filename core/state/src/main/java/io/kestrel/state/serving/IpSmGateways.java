package io.kestrel.state.serving;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.ImsAnswer;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The IP-SM-GW that has registered each subscriber (TS 29.328 6.1.2.1). The last to write has it.
 */
public final class IpSmGateways {
  final Registrar registrar;
  private final EpsAccess eps;

  IpSmGateways(
      ServingTable table,
      SubscriberTable subscribers,
      OwedNotices notices,
      EpsAccess eps,
      IntPredicate mayRegisterInIms) {
    this.eps = eps;
    registrar =
        new Registrar(
            table,
            new NodeRules(
                (row, _) -> mayRegisterInIms.test(row),
                (row, _) -> Hashes.mix(subscribers.msisdn(row))),
            subscribers,
            notices);
  }

  /** For a PUR whose identities have passed. */
  public Answer apply(Applying entry, int row, ServingRequest.RegisterGateway pur) {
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
