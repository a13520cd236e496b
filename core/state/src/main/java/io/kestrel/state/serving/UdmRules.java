package io.kestrel.state.serving;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.PdnGateway;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.notice.OwedNotices;
import io.kestrel.state.part.EpsAccess;
import io.kestrel.state.table.ServingTable;
import io.kestrel.state.table.SubscriberTable;
import org.jspecify.annotations.Nullable;

/** Takes each request of a 5G core to its rule. Those of the SMSF and the SMF are here. */
public final class UdmRules {
  final Registrar smsfs;
  private final Amfs amfs;
  private final SubscriberTable subscribers;
  private final EpsAccess eps;

  UdmRules(
      Amfs amfs,
      ServingTable ofSmsfs,
      SubscriberTable subscribers,
      OwedNotices notices,
      EpsAccess eps) {
    this.amfs = amfs;
    this.subscribers = subscribers;
    this.eps = eps;
    smsfs =
        new Registrar(
            ofSmsfs,
            new NodeRules((row, _) -> smsRefusal(row) == null, (_, _) -> 0),
            subscribers,
            notices);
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
      case UdmRequest.RegisterSmsf put -> registerSmsf(entry, row, put);
      case UdmRequest.ReleaseSmsf delete -> releaseSmsf(entry, row, delete.sent());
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
        ? new ServingAnswer.UdmData(eps.subscriptionIn(row, abroad), amf, smsfs.table.node(row))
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

  private @Nullable Refusal smsRefusal(int row) {
    Refusal refusal = amfs.refusal(row, ServingNode.NO_PLMN, 0);
    return refusal == null && !eps.profileOf(row).sms() ? Refusal.SMS_NOT_SUBSCRIBED : refusal;
  }

  private Answer registerSmsf(Applying entry, int row, UdmRequest.RegisterSmsf put) {
    boolean created = !smsfs.table.serves(row);
    // One that the operator has ended has heard nothing, and its release is still to come.
    boolean replaces =
        created
            ? smsfs.table.sinceIndex(row) > smsfs.table.writes.index(smsfs.table.placeOf(row))
            : smsfs.otherThan(row, put.smsf()) != null;
    Refusal refusal = smsRefusal(row);
    if (refusal == null) {
      var node = new NodeRegistration(NodeRegistration.Kind.SMSF, put.smsf(), put.number());
      refusal = smsfs.register(entry, row, put.sent().by(put.smsf()), node);
    }
    if (refusal != null) {
      return refusal.answer();
    }
    if (replaces) {
      smsfs.table.noteReturn(entry, row);
    }
    eps.onRegisteredAtSmsf(entry, row);
    return new ServingAnswer.NodeStored(created);
  }

  /** It names no sender, so it yields if it may be that of an SMSF that was lately replaced. */
  private Answer releaseSmsf(Applying entry, int row, UdmRequest.Sent sent) {
    NodeRegistration node = smsfs.table.node(row);
    if (node != null && smsfs.table.returnedIndex(row) <= entry.latelyIndex()) {
      smsfs.release(entry, row, sent.by(node.host()));
    }
    return Answer.DONE;
  }

  private Answer store(Applying entry, int row, UdmRequest.StoreGateway put) {
    if (!needs(put.imsi(), put.gateway())) {
      return Answer.DONE;
    }
    if (put.sent().mayBeACopy()) {
      entry.ageAsRetransmission();
    }
    // An SMF whose report is overtaken, or whose DNN has a fixed gateway, keeps its session.
    if (eps.refusalOf(row, put.gateway(), entry.stragglerIndex()) == null) {
      eps.storeGateway(entry, row, put.gateway());
    }
    return Answer.DONE;
  }
}
