package io.kestrel.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.codec.MalformedException;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Debt;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.state.entry.Applying;
import io.kestrel.state.eps.EpsChanges;
import io.kestrel.state.ims.ImsPart;
import io.kestrel.state.part.Part;
import io.kestrel.state.serving.ServingPart;
import io.kestrel.state.table.SubscriberTable;
import java.util.List;

/** The registry of the applications' parts: whose a change is, in the state and in the log. */
final class Parts {
  private static final List<Part.Reader> READERS =
      List.of(
          EpsChanges::read,
          (tag, in, _) -> CommonChanges.read(tag, in),
          (tag, in, _) -> ImsPart.read(tag, in),
          (tag, in, _) -> ServingPart.read(tag, in));

  private Parts() {}

  static List<Part<?>> of(PartitionState state) {
    return List.of(state.eps, state.ims, state.serving);
  }

  static Answer apply(PartitionState state, Applying entry, Request.Change change) {
    return switch (change) {
      case Request.CommonChange common -> CommonChanges.apply(state, entry, common);

      case Provision.Put put when state.eps.intents.locks(put.key()) -> Refusal.CONFLICT.answer();
      case Provision.Delete delete when state.eps.intents.locks(delete.key()) ->
          Refusal.CONFLICT.answer();
      case Provision.Swap step ->
          state.eps.intents.apply(entry, step, put -> put(state, entry, put), state.ims::dataOf);
      case Provision.Put put -> {
        Answer answer = put(state, entry, put);
        if (answer instanceof Answer.Stored
            && entry.since(Level.V9)
            && put.subscriber().reservedFor() != Digits.NONE) {
          // It was on its way as the upgrade was finalized.
          state.eps.intents.adopt(state.subscribers.find(put.key()));
        }
        ImsData given = put.subscriber().imsData();
        if (given != null && answer instanceof Answer.Stored) {
          state.serving.restore(entry, state.subscribers.find(put.key()), given.nodes());
        }
        yield answer;
      }
      case Provision.Delete delete ->
          state.ims.repository.provision(entry, delete.key(), () -> state.eps.apply(entry, delete));
      case Maintenance.Renew(long imsi, Debt debt) when debt.cause().isOfRtr() ->
          state.ims.scscfNotices.renew(entry, imsi, debt);
      case Maintenance.Renew(long imsi, Debt debt) when debt.cause() == Debt.Cause.NEW_PROFILE ->
          state.ims.scscfNotices.renewPush(entry, imsi, debt.peer());
      case Maintenance.Renew(long imsi, Debt debt) when debt.cause() == Debt.Cause.NEW_DATA ->
          state.ims.repository.renew(entry, imsi, debt);
      case Maintenance.Renew(long imsi, Debt debt) when debt.cause() == Debt.Cause.UNSEEN_REFRESH ->
          state.ims.unseen.renew(imsi);
      case Maintenance.Renew(long imsi, Debt debt) when debt.cause().isOfUnseen() ->
          state.serving.renewCutOff(state.subscribers.findOrAdd(imsi), debt.cause());
      case Maintenance.Renew(long imsi, Debt debt) when debt.cause().isOfAmf() ->
          state.serving.amfs.renew(entry, imsi, debt);
      case Maintenance.Renew(long imsi, Debt debt) when debt.cause().isOfServingNode() ->
          state.serving.aaa.renew(entry, imsi, debt);

      case UdmRequest.StoreGateway put ->
          reviewing(state, entry, put, state.serving.apply(entry, put));
      case PeerReport.Notify nor -> reviewing(state, entry, nor, state.eps.apply(entry, nor));
      case Request.Retransmitted copy when copy.original() instanceof PeerReport.Notify ->
          reviewing(state, entry, copy, state.eps.apply(entry, copy));
      case ServingRequest.NodeChange node -> state.serving.apply(entry, node);
      case Request.EpsChange eps -> state.eps.apply(entry, eps);
      case ImsRequest.ImsChange ims -> state.ims.apply(entry, ims);
    };
  }

  private static Answer put(PartitionState state, Applying entry, Provision.Put put) {
    return state.ims.repository.put(entry, put.subscriber(), () -> state.eps.apply(entry, put));
  }

  static Encoder write(Request.Change change, Level level, Encoder out) {
    return switch (change) {
      case Request.CommonChange common -> CommonChanges.write(common, level, out);
      case Request.EpsChange eps -> EpsChanges.write(eps, level, out);
      case ImsRequest.ImsChange ims -> ImsPart.write(ims, level, out);
      case ServingRequest.NodeChange node -> ServingPart.write(node, level, out);
    };
  }

  static Request.Change read(Decoder in, Level level) {
    int tag = in.getByte();
    for (int i = 0; i < READERS.size(); i++) {
      Request.Change change = READERS.get(i).read(tag, in, level);
      if (change != null) {
        return change;
      }
    }
    throw MalformedException.unknown("change", tag);
  }

  private static Answer reviewing(
      PartitionState state, Applying entry, Request.Keyed applied, Answer answer) {
    int row = state.subscribers.find(applied.key());
    if (row != SubscriberTable.NO_ROW) {
      state.serving.onGatewayStored(entry, row);
    }
    return answer;
  }
}
