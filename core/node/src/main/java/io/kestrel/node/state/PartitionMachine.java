package io.kestrel.node.state;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.MalformedException;
import io.kestrel.node.context.Context;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.raft.StateMachine;

/** Applies the log's commands to a partition's state. */
public final class PartitionMachine implements StateMachine<Answer> {
  private static final int MAX_EARLIER_WALKS = 0xffff;

  private final Context context;
  final Commons commons;
  private final OwedNotices.Listener listener;
  final Timeline timeline;
  private int servingSites;
  private PartitionState state;

  public PartitionMachine(Context context, Commons commons, OwedNotices.Listener listener) {
    this.context = context;
    this.commons = commons;
    this.listener = listener;
    timeline = new Timeline(context.timings);
    servingSites = 1 << context.site();
    state = new PartitionState(commons, listener);
  }

  /** The state as of the last applied entry. A snapshot can replace it, so do not keep it. */
  public PartitionState state() {
    return state;
  }

  public void tick(long appliedIndex, int servingSites) {
    this.servingSites = servingSites;
    timeline.mark(context.nowNanos(), appliedIndex);
  }

  public void close() {
    state.close();
  }

  @Override
  public void order(byte[] bytes, int commandOffset, long bornNanos) {
    timeline.horizons(context.nowNanos(), bornNanos, servingSites).writeInto(bytes, commandOffset);
  }

  @Override
  public void expect(Decoder command) {
    Horizons.skip(command);
    long imsi = Command.Register.imsiOf(command);
    if (imsi != Digits.NONE) {
      state.subscribers.expectUlr(imsi, commons.lookahead);
    }
  }

  @Override
  public Answer apply(long index, Decoder in) {
    Horizons horizons = Horizons.decode(in);
    state.notices.beginEntry(horizons);
    state.registrations.detachUnheeded(index, horizons);
    Command command = readCommand(index, in);
    timeline.learn(horizons, command);
    Answer result = execute(index, horizons, command);
    state.notices.endEntry(index, horizons);
    if (command instanceof Command.Call call
        && horizons.format6()
        && mayEndKeys(call.request(), result)) {
      state.keysIndex = index;
    }
    return result;
  }

  private Answer execute(long index, Horizons horizons, Command command) {
    switch (command) {
      case Command.Call call -> {
        return apply(index, horizons, call.site(), call.request());
      }
      case Command.Register register -> {
        return state.registrations.register(index, horizons, register);
      }
      case Command.Overtaken late -> {
        return state.registrations.updateOvertaken(index, horizons, late.site(), late.request());
      }
      case Command.Walk walk -> {
        return walk(horizons, walk);
      }
      case Command.Settle settle -> {
        state.notices.settle(index, horizons, settle.site(), settle.batch());
        state.registrations.detachUnheeded(index, horizons);
      }
      case Command.EndDebts debts ->
          debts.notices().forEach(one -> state.notices.remove(one.imsi(), one.id()));
      case Command.RaiseOffset raise ->
          state.subscribers.raiseOffset(
              state.subscribers.findOrAdd(raise.imsi()), state.epochs.offsetFor(raise.seq()));
      case Command.ReportEpoch report -> state.epochs.report(report);
      case Command.RecoverLane lane -> {
        state.provisioner.passLostVersions(() -> state.epochs.recover(lane));
        endMove(lane.site());
      }
      case Command.Sweep _ -> state.provisioner.sweep(index, horizons);
      case Command.BeginMove move ->
          state.movingSite =
              state.movingSite == PartitionState.NO_SITE ? move.site() : state.movingSite;
      case Command.EndMove move -> endMove(move.site());
    }
    return Answer.DONE;
  }

  @Override
  public Source snapshot() {
    return new Snapshot(state);
  }

  @Override
  public Sink restore() {
    PartitionState fresh = new PartitionState(commons, listener);
    return new Sink() {
      @Override
      public void accept(Decoder chunk) {
        Snapshot.load(fresh, chunk);
      }

      @Override
      public Source snapshot() {
        return new Snapshot(fresh);
      }

      @Override
      public void install() {
        state.close();
        state = fresh;
        listener.onReplaced();
      }

      @Override
      public void abort() {
        fresh.close();
      }
    };
  }

  private static boolean mayEndKeys(Request.Change request, Answer result) {
    return request instanceof Provision.Put put
        ? put.subscriber().keys().length > 0
            && result instanceof Answer.Stored stored
            && !stored.created()
        : request instanceof Provision.Delete && result instanceof Answer.Done;
  }

  /** A link survives a malformed message. A replica must not go on past an entry it cannot read. */
  private static Command readCommand(long index, Decoder in) {
    try {
      return Command.decode(in);
    } catch (MalformedException unreadable) {
      throw new IllegalStateException("this version cannot read log entry " + index, unreadable);
    }
  }

  private Answer apply(long index, Horizons horizons, int site, Request.Change request) {
    return switch (request) {
      case Request.UpdateLocation update ->
          state.registrations.updateLocation(index, horizons, site, update);
      case PeerReport.Purge purge -> state.registrations.purge(index, horizons, purge);
      case Request.EnforceBar bar -> state.registrations.enforceBar(index, horizons, bar);
      case PeerReport.Notify notify -> state.registrations.notify(index, horizons, site, notify);
      case Request.RouteSms route -> state.messageWaiting.routeOrStore(horizons, route);
      case PeerReport.ReportDelivery report ->
          state.messageWaiting.reportDelivery(index, horizons, site, report);
      case Request.Retransmitted copy ->
          apply(index, horizons.ofRetransmission(), site, copy.original());
      case Maintenance.Forget forget -> {
        state.unlocated.forget(forget.hostKey());
        int places = 0;
        if (horizons.format6()) {
          state.retiredMmes.add(forget.hostKey(), state.records.namedMmes());
          places = state.messageWaiting.forget(forget.hostKey());
        }
        yield new Answer.Forgotten(places + state.notices.forget(forget.hostKey(), horizons));
      }
      case Maintenance.Cancel cancel -> state.provisioner.cancel(index, horizons, cancel);
      case Maintenance.Suspect suspect -> state.unlocated.suspect(horizons, suspect);
      case Maintenance.ShareHsses share -> state.formerHsses.add(share.names());
      case Maintenance.Release release -> state.departures.release(index, horizons, site, release);
      case Request.RegisteredElsewhere ulr ->
          state.departures.onRegistered(index, horizons, site, ulr);
      case Maintenance.EndSuspicion _ -> state.unlocated.end();
      case Provision.ClaimNumber claim -> state.numbers.claim(claim);
      case Provision.Disown disown -> state.provisioner.disown(index, horizons, site, disown);
      case Provision.Put put -> state.provisioner.put(index, horizons, put);
      case Provision.Delete delete -> state.provisioner.delete(index, horizons, delete);
      case Provision.PutProfile put -> state.provisioner.putProfile(horizons, put.profile());
      case Provision.DeleteProfile delete ->
          state.profiles.delete(delete.name(), delete.onlyCloses());
      case Maintenance.RaiseSurcharge raise -> {
        state.epochs.raiseSurcharge(raise.least(), raise.liftsStored());
        yield Answer.DONE;
      }
      case Maintenance.EndSurcharge _ -> {
        state.epochs.endSurcharge();
        yield Answer.DONE;
      }
      case Maintenance.Drain drain -> {
        state.drainedSites =
            state.drainedSites & ~(1 << drain.site()) | (drain.drained() ? 1 << drain.site() : 0);
        yield Answer.DONE;
      }
    };
  }

  private Answer walk(Horizons horizons, Command.Walk walk) {
    state.provisioner.passLostVersions(() -> state.epochs.coverWaiver(walk.waiver()));
    int most = horizons.format6() ? SubscriberTable.MAX_WALKS : MAX_EARLIER_WALKS;
    int row = state.subscribers.find(walk.imsi());
    if (row == SubscriberTable.NO_ROW || state.subscribers.walks(row) + walk.vectors() > most) {
      return Refusal.VECTORS_UNAVAILABLE.answer();
    }
    state.subscribers.setWalks(row, state.subscribers.walks(row) + walk.vectors());
    return Answer.DONE;
  }

  private void endMove(int site) {
    if (state.movingSite == site) {
      state.movingSite = PartitionState.NO_SITE;
    }
  }
}
