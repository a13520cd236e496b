package io.kestrel.node.procedure;

import io.kestrel.codec.Level;
import io.kestrel.node.context.BackupFollower;
import io.kestrel.node.context.Context;
import io.kestrel.node.lane.Lane;
import io.kestrel.node.link.KeyCheck;
import io.kestrel.protocol.Age;
import io.kestrel.protocol.AirCall;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Fate;
import io.kestrel.protocol.Feed;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ImsRequest;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.NoticeApplication;
import io.kestrel.protocol.PeerReport;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Reveal;
import io.kestrel.protocol.ServingRequest;
import io.kestrel.protocol.SrrCall;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.protocol.UlrCall;
import io.kestrel.state.Quarantine;
import io.kestrel.state.entry.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/** Takes each request of one partition to the lane, through the log, or through a query. */
public final class Procedures {
  /** An answer that waits for a condition, or at the longest until a time. */
  private record Held(long untilNanos, BooleanSupplier releasesEarly, Runnable answer) {}

  private final Context context;
  private final PartitionLog log;
  private final Authentication authentication;
  private final KeyWatch keys;

  /** From a Diameter connection to its route. */
  private final LongUnaryOperator routes;

  private final LocationUpdates updates;
  private final PromptUlrs promptUlrs;
  private final SmsRouting routing;
  private final WriteDates dates;
  private final ImsAuthentication imsAuthentication;
  private final EapAuthentication eapAuthentication;
  private final IntToLongFunction nextSeq;
  private final FeedReads feed;
  private final BulkReads bulk;
  private final List<Held> held = new ArrayList<>();

  public Procedures(
      Context context,
      PartitionLog log,
      Lane lane,
      Authentication authentication,
      KeyWatch keys,
      LongUnaryOperator routes) {
    this.context = context;
    this.log = log;
    this.authentication = authentication;
    this.keys = keys;
    this.routes = routes;
    updates = new LocationUpdates(context, log);
    promptUlrs = new PromptUlrs(context, log, updates);
    routing = new SmsRouting(context, log);
    dates = new WriteDates(context, log);
    imsAuthentication = new ImsAuthentication(context, log, authentication);
    eapAuthentication = new EapAuthentication(context, log, this::assignAaa);
    nextSeq = row -> lane.shownSeq(row, log.state().subscribers.offset(row), log.state().epochs);
    bulk = new BulkReads(context, log);
    feed = new FeedReads(context, log, scan -> log.state().eps.records.scan(scan, nextSeq));
  }

  public void serve(Request request, long arrivedNanos, Consumer<Answer> reply) {
    switch (request) {
      case Request.Authenticate air -> {
        ServingRequest.Eap mar = air.eap();
        if (mar == null) {
          authenticate(air, true, arrivedNanos, reply);
        } else {
          eapAuthentication.serve(
              air.imsi(),
              mar,
              arrivedNanos,
              done -> authenticate(air, true, arrivedNanos, done),
              reply);
        }
      }
      case Request.UpdateLocation ulr -> register(ulr, Age.PROMPT, arrivedNanos, reply);
      case Request.HeldUp(long ageNanos, Request.UpdateLocation ulr) ->
          register(ulr, Age.heldUp(ageNanos), arrivedNanos, reply);
      case PeerReport report -> report(report, Age.PROMPT, arrivedNanos, reply);
      case Request.Retransmitted copy -> report(copy.original(), Age.of(copy), arrivedNanos, reply);
      // A replica that may serve an SRR gets it from its bytes.
      case Request.RouteSms _ -> reply.accept(Refusal.NOT_HERE.answer());
      case ServingRequest.Locate rir ->
          read(true, arrivedNanos, reply, () -> log.state().locate(rir));
      case Reveal suci -> context.revealer.accept(suci, reply);
      case Request.FindNumber find ->
          read(find.fresh(), arrivedNanos, reply, () -> log.state().numbers.find(find.msisdn()));
      case Provision.Get get ->
          read(get.fresh(), arrivedNanos, reply, () -> log.state().get(get, nextSeq));
      case Provision.GetSwapSteps _ ->
          reply.accept(new Answer.SwapSteps(log.state().eps.swaps.all()));
      case Provision.GetKeptSteps page -> reply.accept(log.state().eps.swaps.kept(page.from()));
      case Provision.Scan scan ->
          readMany(
              scan.fresh(), arrivedNanos, reply, () -> log.state().eps.records.scan(scan, nextSeq));
      case Provision.Search search ->
          readMany(
              search.fresh(),
              arrivedNanos,
              reply,
              () -> log.state().eps.searches.run(search, nextSeq));
      case Feed reader ->
          readMany(reader instanceof Feed.Read, arrivedNanos, reply, () -> feed.answer(reader));
      case Maintenance.GetMmes get ->
          read(get.fresh(), arrivedNanos, reply, () -> log.state().eps.records.mmes());
      case Maintenance.GetCancels get ->
          read(true, arrivedNanos, reply, () -> log.state().eps.rollbacks.cancels(get.ranges()));
      case Maintenance.GetSurcharge get ->
          read(
              get.fresh(),
              arrivedNanos,
              reply,
              () ->
                  new Answer.Surcharged(
                      log.state().epochs.surcharge(),
                      get.fresh() ? 0 : log.stalenessNanos(),
                      List.copyOf(log.state().subscribers.coverage.ledgers())));
      case Maintenance.GetTokens(boolean fresh) ->
          read(
              fresh,
              arrivedNanos,
              reply,
              () ->
                  authentication.logCoversLosses()
                      ? new Answer.Tokens(log.state().tokens(), fresh ? 0 : log.stalenessNanos())
                      : Refusal.BUSY.answer());
      case Provision.GetItems get ->
          read(
              get.fresh(),
              arrivedNanos,
              reply,
              () -> log.state().eps.records.items(get.selection(), context.level()));
      case Provision.DateWrite date ->
          read(true, arrivedNanos, reply, () -> dates.date(date, arrivedNanos));
      case Provision.Announce write -> reply.accept(dates.hear(write));
      case Provision.Put put ->
          provision(
              dates.place(put, arrivedNanos),
              put.subscriber().keys().length > 0,
              arrivedNanos,
              reply);
      case Provision.Delete delete ->
          provision(dates.place(delete, arrivedNanos), true, arrivedNanos, reply);
      case Provision.Swap step -> change(dates.place(step, arrivedNanos), arrivedNanos, reply);
      case ImsRequest.Query query -> query(query, arrivedNanos, reply);
      case ImsRequest.Challenge mar ->
          behindRtr(
              mar.key(),
              NoticeApplication.CX,
              mar.scscf().host(),
              arrivedNanos,
              done -> challenge(mar, arrivedNanos, done),
              vector -> onceBackedUp(mar.key(), vector, reply));
      case ImsRequest.Assign sar ->
          assign(sar.via(routes.applyAsLong(sar.connection())), arrivedNanos, reply);
      case ServingRequest.AssignAaa sar -> assignAaa(sar, arrivedNanos, reply);
      case UdmRequest.Read get ->
          log.query(arrivedNanos, current -> udmRead(get, current, arrivedNanos, reply));
      case UdmRequest.Write write -> udmWrite(write, arrivedNanos, reply);
      case Request.RegisteredElsewhere ulr ->
          changeIf(() -> log.state().eps.rollbacks.concerns(ulr.imsi()), ulr, arrivedNanos, reply);
      case Request.RoutedWait wait ->
          changeIf(() -> log.state().eps.waitsElsewhere.isNews(wait), wait, arrivedNanos, reply);
      case Maintenance.ChangeHome home when !home.anew() ->
          changeIf(() -> !log.state().eps.homeSweep.has(home.plmns()), home, arrivedNanos, reply);
      case Request.RoutedUlr ulr ->
          changeIf(() -> log.state().eps.rollbacks.isNews(ulr), ulr, arrivedNanos, reply);
      case Request.NoteDenial note when !log.state().eps.activities.isNews(note) ->
          changeIf(() -> log.state().eps.activities.isNews(note), note, arrivedNanos, reply);
      case Maintenance.Cover report -> cover(report, arrivedNanos, reply);
      case Maintenance.Resume resume -> resume(resume, arrivedNanos, reply);
      case Request.Change change -> change(change, arrivedNanos, reply);
      case Maintenance.GetStatus _,
          Maintenance.SetAside _,
          Maintenance.BackedUp _,
          Maintenance.DrainNode _,
          Maintenance.Suspend _,
          Maintenance.Waive _ ->
          reply.accept(Refusal.NOT_HERE.answer());
    }
  }

  /** Answers an AIR that needs no wait. For any other it changes nothing, and returns false. */
  public boolean authenticate(AirCall air, int caller, long callId) {
    return air.isPlain() && keys.hasLease() && authentication.serveAtOnce(air, caller, callId);
  }

  public void register(UlrCall ulr, long arrivedNanos, int caller, long callId) {
    promptUlrs.serve(ulr, routes.applyAsLong(ulr.connection), arrivedNanos, caller, callId);
  }

  public void route(SrrCall srr, long arrivedNanos, int caller, long callId) {
    routing.serve(srr, arrivedNanos, caller, callId);
  }

  public void tick() {
    try {
      authentication.tick();
      updates.tick();
      dates.tick();
      releaseHeld();
    } catch (RuntimeException | StackOverflowError fault) {
      context.bulkhead.contain(fault, "a request that waited has failed");
    }
  }

  private void releaseHeld() {
    if (!held.isEmpty()) {
      List<Held> due = new ArrayList<>();
      held.removeIf(one ->
          (context.nanosSince(one.untilNanos) >= 0 || one.releasesEarly.getAsBoolean())
              && due.add(one));
      due.forEach(one -> context.bulkhead.run(one.answer));
    }
  }

  /** Drops the held answers. Their callers time out, and so learn that the fate is unknown. */
  public void close() {
    held.clear();
    updates.close();
  }

  public boolean isIdle() {
    return held.isEmpty() && updates.isIdle() && authentication.isIdle();
  }

  private void change(Request.Change request, long arrivedNanos, Consumer<Answer> done) {
    if (context.level().atLeast(request.level())) {
      log.submit(new Command.Call(context.site(), request), arrivedNanos, done);
    } else {
      done.accept(Refusal.BUSY.answer());
    }
  }

  /** Each kept entry takes an entry of its own. */
  private void resume(Maintenance.Resume request, long arrivedNanos, Consumer<Answer> reply) {
    if (!context.level().atLeast(Level.V9)) {
      reply.accept(Answer.DONE);
      return;
    }
    log.submit(
        new Command.Resume(request.index(), request.discards()),
        arrivedNanos,
        answer -> {
          if (Quarantine.MORE_KEPT.matches(answer)) {
            resume(request, arrivedNanos, rest -> reply.accept(Fate.afterAWrite(rest)));
          } else {
            reply.accept(answer);
          }
        });
  }

  private void query(ImsRequest.Query query, long arrivedNanos, Consumer<Answer> reply) {
    log.read(
        arrivedNanos,
        new Read(log) {
          @Override
          public void expect() {
            log.expectIms(query.key());
          }

          @Override
          protected void onResult(boolean current) {
            reply.accept(current ? log.state().ims.queries.answer(query) : Refusal.BUSY.answer());
          }
        });
  }

  private void assign(ImsRequest.Assign sar, long arrivedNanos, Consumer<Answer> reply) {
    if (!context.level().atLeast(sar.level())) {
      reply.accept(Refusal.BUSY.answer());
    } else if (sar.type() == ImsRequest.AssignmentType.RE_REGISTRATION) {
      // It must not revive the registration that an RTR ends, so it does not wait.
      log.submitAbridged(sar, arrivedNanos, reply);
    } else {
      behindRtr(
          sar.key(),
          NoticeApplication.CX,
          sar.scscf().host(),
          arrivedNanos,
          done -> log.submitAbridged(sar, arrivedNanos, done),
          reply);
    }
  }

  /** A MAR needs to hear another site, so it outwaits a short silence, as other changes do. */
  private void challenge(ImsRequest.Challenge mar, long arrivedNanos, Consumer<Answer> reply) {
    if (authentication.logCoversLosses()) {
      imsAuthentication.serve(mar, arrivedNanos, reply);
    } else {
      hold(
          context.timings.electionNanos() - context.nanosSince(arrivedNanos),
          authentication::logCoversLosses,
          () -> imsAuthentication.serve(mar, arrivedNanos, reply));
    }
  }

  private void assignAaa(ServingRequest.AssignAaa sar, long arrivedNanos, Consumer<Answer> reply) {
    behindRtr(
        sar.key(),
        NoticeApplication.SWX,
        sar.sender().host(),
        arrivedNanos,
        done -> change(sar, arrivedNanos, done),
        reply);
  }

  /** What an AMF is shown must be what the log takes it to know. */
  private void udmRead(
      UdmRequest.Read get, boolean current, long arrivedNanos, Consumer<Answer> reply) {
    if (!current) {
      reply.accept(Refusal.BUSY.answer());
    } else if (log.state().serving.udm.awaitsSweep(get.imsi())) {
      change(
          new UdmRequest.Review(get.imsi()),
          arrivedNanos,
          answer -> udmRead(get, answer instanceof Answer.Done, arrivedNanos, reply));
    } else {
      reply.accept(log.state().serving.udm.read(get));
    }
  }

  private void udmWrite(UdmRequest.Write write, long arrivedNanos, Consumer<Answer> reply) {
    if (!context.level().atLeast(write.level())) {
      reply.accept(Refusal.BUSY.answer());
    } else if (log.state().serving.udm.isMoot(write)) {
      unlessMoot(
          () -> log.state().serving.udm.isMoot(write),
          () -> submit(write, arrivedNanos, reply),
          arrivedNanos,
          reply);
    } else {
      submit(write, arrivedNanos, reply);
    }
  }

  private void submit(UdmRequest.Write write, long arrivedNanos, Consumer<Answer> reply) {
    if (write.sent().isKnownToBeOlderThan(context.timings.retransmissionNanos())) {
      reply.accept(Refusal.OLD_COPY.answer()); // No entry can be dated so far back.
    } else {
      UdmRequest.Sent sent = write.sent();
      long sentIndex = sent.mayBeACopy() ? log.indexAt(arrivedNanos - sent.ageNanos()) : 0;
      log.submit(
          new Command.Call(context.site(), write),
          arrivedNanos,
          sentIndex,
          answer -> {
            if (write instanceof UdmRequest.RegisterAmf put
                && Refusal.NOTICE_IN_FLIGHT.matches(answer)) {
              repeatBehindNotice(put, arrivedNanos, reply);
            } else {
              reply.accept(answer);
            }
          });
    }
  }

  /**
   * The registration was in order until here, so it yields only to what comes later. Dated by its
   * arrival, it would yield to the very move whose notice holds it back.
   */
  private void repeatBehindNotice(
      UdmRequest.RegisterAmf put, long arrivedNanos, Consumer<Answer> reply) {
    long inOrderIndex = log.appliedIndex();
    var again = new Command.Call(context.site(), put.with(put.sent().asCopy()));
    afterRtr(
        () -> !log.state().serving.amfs.holdsBack(put),
        arrivedNanos,
        () -> log.submit(again, arrivedNanos, inOrderIndex, reply),
        reply);
  }

  /** A server that takes a user back waits for the end of its RTR, as a ULR does for its CLA. */
  private void behindRtr(
      long imsi,
      NoticeApplication application,
      Host server,
      long arrivedNanos,
      Consumer<Consumer<Answer>> attempt,
      Consumer<Answer> reply) {
    attempt.accept(answer -> {
      if (!Refusal.NOTICE_IN_FLIGHT.matches(answer)) {
        reply.accept(answer);
        return;
      }
      afterRtr(
          () -> !log.state().notices.holdsBackServer(imsi, application, server.key()),
          arrivedNanos,
          () -> attempt.accept(reply),
          reply);
    });
  }

  private void afterRtr(
      BooleanSupplier ended, long arrivedNanos, Runnable repeat, Consumer<Answer> reply) {
    hold(
        context.timings.blockedNanos() - context.nanosSince(arrivedNanos),
        ended,
        () -> {
          if (ended.getAsBoolean()) {
            repeat.run();
          } else {
            reply.accept(Refusal.NOTICE_IN_FLIGHT.answer());
          }
        });
  }

  private void changeIf(
      BooleanSupplier isNews, Request.Change request, long arrivedNanos, Consumer<Answer> reply) {
    unlessMoot(
        () -> !isNews.getAsBoolean(),
        () -> change(request, arrivedNanos, reply),
        arrivedNanos,
        reply);
  }

  /** Spares the log an entry that would change nothing. Only a current copy can tell that. */
  private void unlessMoot(
      BooleanSupplier isMoot, Runnable write, long arrivedNanos, Consumer<Answer> reply) {
    log.query(
        arrivedNanos,
        current -> {
          if (current && isMoot.getAsBoolean()) {
            reply.accept(Answer.DONE);
          } else {
            write.run();
          }
        });
  }

  private void read(
      boolean fresh, long arrivedNanos, Consumer<Answer> reply, Supplier<Answer> reader) {
    if (fresh) {
      log.query(
          arrivedNanos, current -> reply.accept(current ? reader.get() : Refusal.BUSY.answer()));
    } else {
      reply.accept(reader.get());
    }
  }

  private void readMany(
      boolean fresh, long arrivedNanos, Consumer<Answer> reply, Supplier<Answer> reader) {
    read(
        fresh,
        arrivedNanos,
        ready -> {
          if (ready instanceof Answer.Done) {
            bulk.serve(reader, arrivedNanos, reply);
          } else {
            reply.accept(ready);
          }
        },
        () -> Answer.DONE);
  }

  private void register(
      Request.UpdateLocation request, Age age, long arrivedNanos, Consumer<Answer> reply) {
    updates.serve(request, routes.applyAsLong(request.connection()), age, arrivedNanos, reply);
  }

  private void report(PeerReport report, Age age, long arrivedNanos, Consumer<Answer> reply) {
    if (report instanceof PeerReport.Notify nor && hasNeedlessGateway(nor)) {
      PeerReport rest = nor.withoutGateway();
      report(
          rest,
          rest.mayUndoLaterNews() ? age : Age.PROMPT,
          arrivedNanos,
          answer -> {
            // This copy is current only now that it has applied the rest.
            if (answer instanceof Answer.Refused || hasNeedlessGateway(nor)) {
              reply.accept(answer);
            } else {
              report(nor, age, arrivedNanos, whole -> reply.accept(Fate.afterAWrite(whole)));
            }
          });
      return;
    }
    LateRequest late =
        report instanceof PeerReport.Purge pur
            ? new Purge(context, log, pur, age, arrivedNanos, reply)
            : new Report(context, log, report, age, arrivedNanos, reply);
    late.submit();
  }

  /** Only a move to Wi-Fi or 5G needs a gateway, so no other subscriber pays for its memory. */
  private boolean hasNeedlessGateway(PeerReport.Notify nor) {
    return !nor.forWifi()
        && nor.gateway() != null
        && !log.state().serving.udm.needs(nor.imsi(), nor.gateway());
  }

  private void authenticate(
      Request.Authenticate air, boolean mayWait, long arrivedNanos, Consumer<Answer> reply) {
    switch (keys.verdict(mayWait)) {
      case SERVE -> authentication.serve(air, arrivedNanos, reply);
      case CHECK -> checkKeys(air, mayWait, arrivedNanos, reply);
      case GO_ELSEWHERE -> authentication.sendOn(reply);
      case WAIT -> awaitKeys(air, arrivedNanos, reply);
    }
  }

  /** A pause is no time in which to ask, so the wait begins again after one. */
  private void awaitKeys(Request.Authenticate air, long arrivedNanos, Consumer<Answer> reply) {
    if (context.nanosSince(arrivedNanos) > context.timings.callNanos()) {
      authentication.sendOn(reply);
      return;
    }
    long heldNanos = context.nowNanos();
    hold(
        context.timings.keyLeaseNanos(),
        () -> keys.verdict(true) != KeyWatch.Verdict.WAIT,
        () -> authenticate(air, keys.resumedAfter(heldNanos), arrivedNanos, reply));
  }

  private void checkKeys(
      Request.Authenticate air, boolean mayWait, long arrivedNanos, Consumer<Answer> reply) {
    KeyCheck check = keys.check(air.imsi());
    if (check == null) {
      authentication.serve(air, arrivedNanos, reply);
      return;
    }
    long callNanos = context.timings.callNanos();
    hold(
        callNanos - context.nanosSince(arrivedNanos),
        () -> check.result() != KeyCheck.Result.AWAITED,
        () -> {
          if (check.result() == KeyCheck.Result.KEYS_ENDED
              || context.nanosSince(arrivedNanos) >= callNanos) {
            authentication.sendOn(reply);
          } else if (check.result() == KeyCheck.Result.KEYS_STAND) {
            authentication.serve(air, arrivedNanos, reply);
          } else {
            authenticate(air, mayWait || keys.resumedAfter(arrivedNanos), arrivedNanos, reply);
          }
        });
  }

  /**
   * Each site authenticates from its own copy, so a change waits briefly for the third as well. One
   * that may end a SIM's keys, or may repeat one that did, is not acknowledged without it.
   */
  private void provision(
      Provision.Dated request, boolean setsKeys, long arrivedNanos, Consumer<Answer> reply) {
    change(
        request,
        arrivedNanos,
        outcome -> {
          boolean repeatsADeletion =
              request instanceof Provision.Delete delete
                  && delete.expectedVersion() > 0
                  && Refusal.USER_UNKNOWN.matches(outcome);
          if ((outcome instanceof Answer.Refused && !repeatsADeletion)
              || (outcome instanceof Answer.Stored stored && stored.version() == 1)) {
            reply.accept(outcome);
          } else {
            onceAtEverySite(
                setsKeys ? log.state().endedKeysIndex(request.key()) : 0,
                arrivedNanos,
                outcome,
                reply);
          }
        });
  }

  /**
   * Gives the outcome once no site can answer from what the entry at this index has ended, or
   * FATE_UNKNOWN when the call's time is up. A suspended site may hold the {@link KeyWatch}'s
   * lease, which must run out first. The entry needs a durable commit, or a restart would undo it.
   */
  private void onceAtEverySite(
      long index, long arrivedNanos, Answer outcome, Consumer<Answer> reply) {
    long appliedNanos = context.nowNanos();
    BooleanSupplier confirmed =
        () ->
            context.nanosSince(appliedNanos) < context.timings.keyLeaseNanos()
                ? log.isAtAllThreeSites(index) && log.hasOutlastedFormerLeases()
                : log.isAtEverySite(index);
    long ownIndex = log.appliedIndex();
    hold(
        context.timings.callNanos() - context.nanosSince(arrivedNanos),
        () -> confirmed.getAsBoolean() && hasSpread(ownIndex, appliedNanos),
        () -> reply.accept(confirmed.getAsBoolean() ? outcome : Refusal.FATE_UNKNOWN.answer()));
  }

  /** Whether a change has waited as long as any does for the sites that are in touch. */
  private boolean hasSpread(long index, long appliedNanos) {
    return log.everywhereIndex() >= index
        || context.nanosSince(appliedNanos) >= context.timings.electionNanos();
  }

  /** Only a current copy can tell that a report is known, or is not of this history. */
  private void cover(Maintenance.Cover report, long arrivedNanos, Consumer<Answer> reply) {
    if (feed.isNews(report)) {
      change(report, arrivedNanos, reply); // A card may be waiting.
      return;
    }
    log.query(
        arrivedNanos,
        current -> {
          if (current && feed.isNews(report)) {
            change(report, arrivedNanos, reply);
          } else {
            reply.accept(current ? Answer.DONE : Refusal.BUSY.answer());
          }
        });
  }

  private void onceBackedUp(long imsi, Answer vector, Consumer<Answer> reply) {
    BooleanSupplier covered = () -> !authentication.awaitsBackup(imsi);
    if (vector instanceof Answer.Refused || covered.getAsBoolean()) {
      reply.accept(vector);
    } else {
      hold(
          BackupFollower.PATIENCE_NANOS,
          covered,
          () ->
              reply.accept(
                  authentication.isUncovered(imsi)
                      ? Fate.afterAWrite(Refusal.VECTORS_UNAVAILABLE.answer())
                      : vector));
    }
  }

  private void hold(long nanos, BooleanSupplier releasesEarly, Runnable answer) {
    held.add(new Held(context.nowNanos() + nanos, releasesEarly, answer));
  }
}
