package io.kestrel.state.serving;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;

/** Takes each request of a 5G core to its rule. That of the SMF is here. */
public final class UdmRules {
  final Smsfs smsfs;
  private final Amfs amfs;
  private final SubscriberTable subscribers;
  private final EpsAccess eps;

  UdmRules(Amfs amfs, ServingTable ofSmsfs, Surroundings world) {
    this.amfs = amfs;
    subscribers = world.subscribers();
    eps = world.eps();
    smsfs = new Smsfs(ofSmsfs, amfs, world);
  }

  Answer apply(Applying entry, UdmRequest.Write write) {
    int row = subscribers.find(write.imsi());
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN.answer();
    }
    return switch (write) {
      case UdmRequest.RegisterAmf put -> amfs.register(entry, row, put);
      case UdmRequest.PurgeAmf purge -> amfs.purge(entry, row, purge);
      case UdmRequest.Subscribe post -> amfs.subscribe(entry, row, post);
      case UdmRequest.RegisterSmsf put -> smsfs.register(entry, row, put);
      case UdmRequest.ReleaseSmsf delete -> smsfs.release(entry, row, delete.sent());
      case UdmRequest.StoreGateway put -> store(entry, row, put);
    };
  }

  public Answer read(UdmRequest.Read read) {
    int row = subscribers.find(read.imsi());
    if (row == SubscriberTable.NO_ROW) {
      return Refusal.USER_UNKNOWN.answer();
    }
    NodeRegistration amf = amfs.of(row);
    int registered = amf == null ? ServingNode.NO_PLMN : Amfs.abroad(amf);
    int abroad = read.abroad() == UdmRequest.Read.AS_REGISTERED ? registered : read.abroad();
    Refusal refusal = amfs.refusal(row, abroad, 0);
    return refusal == null
        ? new ServingAnswer.UdmData(
            eps.subscriptionIn(row, abroad),
            amfs.registrar.table.confirmed(row),
            eps.servingSmsf(row))
        : refusal.answer();
  }

  /**
   * Whether a read would show an edit that the sweep has yet to bring to the subscriber's AMF. If
   * that edit were then undone, the sweep would find nothing to tell.
   */
  public boolean awaitsSweep(long imsi) {
    int row = amfs.registrar.isSweeping() ? subscribers.find(imsi) : SubscriberTable.NO_ROW;
    return row != SubscriberTable.NO_ROW && amfs.registrar.isOutdated(row);
  }

  Answer review(Applying entry, long imsi) {
    if (awaitsSweep(imsi)) {
      amfs.registrar.review(entry, subscribers.find(imsi));
    }
    return Answer.DONE;
  }

  /** Whether this copy shows that the log has nothing to store. */
  public boolean isMoot(UdmRequest.Write write) {
    return switch (write) {
      case UdmRequest.Subscribe post -> amfs.has(post);
      case UdmRequest.StoreGateway put -> !needs(put.imsi(), put.gateway());
      default -> false;
    };
  }

  /** Whether the gateway's session may move between the cores, for all that this copy knows. */
  public boolean needs(long imsi, PdnGateway gateway) {
    int row = subscribers.find(imsi);
    return row == SubscriberTable.NO_ROW || eps.profileOf(row).interworks(gateway);
  }

  private Answer store(Applying entry, int row, UdmRequest.StoreGateway put) {
    if (!needs(put.imsi(), put.gateway())) {
      return Answer.DONE;
    }
    if (put.sent().mayBeACopy()) {
      entry.ageAsRetransmission();
    }
    Refusal refusal = eps.refusalOf(row, put.gateway(), entry.stragglerIndex());
    if (refusal == null) {
      eps.storeGateway(entry, row, put.gateway());
    }
    // A DNN with a fixed gateway needs no other.
    return refusal == null || refusal == Refusal.APN_NOT_SUBSCRIBED
        ? Answer.DONE
        : refusal.answer();
  }
}
