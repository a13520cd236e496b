package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.cluster.AgentHost.REALM;

import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.model.Visit;
import io.kestrel.simulator.world.World;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** An MME, which may be an SGSN as well. */
public final class Mme {
  /** Longer than the HSS may take. */
  public static final long PATIENT_NANOS = 3 * World.SECOND;

  private static final int SUBSCRIPTION_WITHDRAWAL = 2;
  private static final int REATTACH_REQUIRED = 1 << 1;

  private static final int EUTRAN = 1004;
  private static final int NB_IOT = 1005;

  /** Those of {@link io.kestrel.simulator.model.Entitlement#NETWORKS}. */
  private static final int[] FOREIGN_PLMNS = {0x130014, 0x02f810};

  private static final int S6A_INITIAL_ATTACH = 0x22;
  private static final int SMS_REGISTRATION_REQUIRED = 0;
  private static final int NO_PREFERENCE = 2;

  /** Of list 2 (TS 29.272 7.3.10). */
  private static final int SMS_IN_MME_AND_REMOVAL_OF_MSISDN = 1 | 1 << 23;

  /** NOR-Flags (TS 29.272 7.3.49). */
  private static final int READY_FOR_SM = 1 << 6;

  private static final int REMOVE_SMS_REGISTRATION = 1 << 9;

  private final World world;
  private final History history;
  private final Causes causes;
  private final Port port;
  private final int number;
  private final Authenticator authenticator;
  private final LostAnswers lostAnswers;
  private final Map<Integer, Belief> beliefs = new HashMap<>();
  private final BitSet updating = new BitSet();
  private int lastEndToEndId;
  private double throttledShare;
  private int resetsAccepted;
  private IntConsumer onRejection = _ -> {};

  Mme(
      World world,
      Cluster cluster,
      History history,
      Causes causes,
      Phones phones,
      Port port,
      int number) {
    this.causes = causes;
    this.world = world;
    this.history = history;
    this.port = port;
    this.number = number;
    authenticator = new Authenticator(world, history, phones, this);
    lostAnswers = new LostAnswers(world, cluster, port);
    port.serve(host(number), this::onRequest);
  }

  public static String host(int number) {
    return "mme" + number + "." + REALM;
  }

  public static int numberOf(String host) {
    return Integer.parseInt(host.substring("mme".length(), host.indexOf('.')));
  }

  public int number() {
    return number;
  }

  public Port port() {
    return port;
  }

  public Belief belief(int subscriber) {
    return beliefs.computeIfAbsent(
        subscriber, _ -> new Belief(removesMsisdn(), history.jumps()::mayHaveOutwaited));
  }

  /** Sends an AIR, and holds the vectors in place of any that it had. */
  public Reply fetch(int subscriber, int site, int count) {
    return fetch(subscriber, site, count, 0);
  }

  public Reply fetch(int subscriber, int site, int eutran, int utran) {
    return authenticator.fetch(subscriber, site, eutran, utran, null);
  }

  /** Challenges the SIM with the next held vector, and resynchronises it if it refuses. */
  public Reply challenge(int subscriber, int site) {
    return authenticator.challenge(subscriber, site);
  }

  /** Fetches vectors and uses the first. */
  public Reply authenticate(int subscriber, int site, int count) {
    return authenticate(subscriber, site, count, 0);
  }

  public Reply authenticate(int subscriber, int site, int eutran, int utran) {
    Reply reply = new Reply();
    fetch(subscriber, site, eutran, utran)
        .then(fetched ->
            (fetched.succeeded() ? challenge(subscriber, site) : fetched).then(reply::endLike));
    return reply;
  }

  public Reply register(int subscriber, int site) {
    return register(subscriber, List.of(site), PATIENT_NANOS);
  }

  public Reply register(int subscriber, List<Integer> sites, long timeoutNanos) {
    return register(subscriber, Visit.USUAL, sites, timeoutNanos);
  }

  /** A NOR that says that the phone can take texts again. */
  public Reply notifyReadyForSm(int subscriber, int site, boolean memoryAvailable) {
    MessageWriter out = begin(Command.NOTIFY, subscriber).putInt32(Avp.NOR_FLAGS, READY_FOR_SM);
    return causes.follow(
        Causes.Kind.NOR,
        each -> each == subscriber,
        number,
        port.send(site, out.putInt32(Avp.ALERT_REASON, memoryAvailable ? 1 : 0)));
  }

  public Reply purge(int subscriber, int site) {
    Leg leg = port.legTo(site);
    if (leg == null || updating.get(subscriber)) {
      return Reply.unsent();
    }
    updating.set(subscriber);
    belief(subscriber).forget();
    Reply reply = new Reply();
    long call = history.sent(Procedure.PURGE, subscriber, number, site);
    leg.request(
        begin(Command.PURGE_UE, subscriber).end().toBytes(),
        PATIENT_NANOS,
        answer -> endUpdate(subscriber, call, Messages.outcome(answer), answer, reply));
    return reply;
  }

  /** Sends a ULR to the first site, and after each failure retransmits it to the next. */
  Reply register(int subscriber, Visit visit, List<Integer> sites, long timeoutNanos) {
    Leg leg = port.legTo(sites.getFirst());
    if (leg == null || updating.get(subscriber)) {
      return Reply.unsent();
    }
    var update = new Update(subscriber, visit, sites.getFirst(), timeoutNanos);
    update.transmit(leg, sites.subList(1, sites.size()));
    return causes.follow(Causes.Kind.ULR, each -> each == subscriber, number, update.reply);
  }

  Reply removeSmsRegistration(int subscriber, int site) {
    belief(subscriber).onSmsRemoved();
    return port.send(
        site, begin(Command.NOTIFY, subscriber).putInt32(Avp.NOR_FLAGS, REMOVE_SMS_REGISTRATION));
  }

  /** The listener is told each subscriber whose DSR it turns down for good. */
  void onRejection(IntConsumer listener) {
    onRejection = listener;
  }

  /** Has it refuse a share of the HSS's requests. */
  void throttle(double share) {
    throttledShare = share;
  }

  /** An AIR for its result alone. */
  Reply probe(int subscriber, int site) {
    return port.send(site, authenticator.request(subscriber, 1, 0, null));
  }

  MessageWriter begin(Command command, int subscriber) {
    return Messages.begin(command, host(number), ++lastEndToEndId)
        .putText(Avp.USER_NAME, TestSubscribers.imsi(subscriber));
  }

  private boolean removesMsisdn() {
    return number % 3 != 1;
  }

  private void endUpdate(
      int subscriber, long call, Outcome outcome, @Nullable Message answer, Reply reply) {
    updating.clear(subscriber);
    history.ended(call, outcome, Messages.code(answer));
    reply.end(outcome, Messages.summary(answer));
  }

  /** Gives a phone up as a cancel would have it do. */
  void dropPhone(int subscriber) {
    belief(subscriber).onCancelled();
    history.cancelled(subscriber, number);
  }

  int resetsAccepted() {
    return resetsAccepted;
  }

  /** Its phones register again at their next radio contact, which the traffic already plays. */
  private Result onReset() {
    if (world.chance(0.3)) {
      return Result.COMMAND_UNSUPPORTED;
    }
    resetsAccepted++;
    return Result.SUCCESS;
  }

  Result onRequest(Message request) {
    if (request.command() == Command.RESET) {
      return onReset();
    }
    int subscriber = Messages.subscriber(request);
    world.trace(() ->
        "%s for subscriber=%d at MME %d"
            .formatted(request.command().abbreviation(), subscriber, number));
    if (request.command() == Command.INSERT_SUBSCRIBER_DATA) {
      lostAnswers.onAnswer(subscriber);
    }
    if (world.chance(throttledShare)) {
      if (request.command() == Command.CANCEL_LOCATION
          && request.avps().require(Avp.CANCELLATION_TYPE).int32() == SUBSCRIPTION_WITHDRAWAL) {
        belief(subscriber).onWithdrawalPutOff(world.nowNanos());
      }
      return Result.TOO_BUSY;
    }
    boolean known = belief(subscriber).serves();
    if (request.command() == Command.DELETE_SUBSCRIBER_DATA && world.chance(known ? 0.1 : 0.5)) {
      // Nothing tells the MME when its rejection has been acted on.
      causes
          .follow(
              Causes.Kind.REJECTED_CHANGE, each -> each == subscriber, Causes.NO_MME, new Reply())
          .end(Outcome.IN_DOUBT, 0);
      onRejection.accept(subscriber);
      return Result.COMMAND_UNSUPPORTED;
    }
    belief(subscriber).onRequest(request, world.nowNanos());
    if (request.command() == Command.CANCEL_LOCATION) {
      history.cancelled(subscriber, number);
      if (belief(subscriber).hasHadAnIdrThrice()
          && lostAnswers.mayHaveLostTheLastThree(subscriber)
          && View.hasFlag(request, Avp.CLR_FLAGS, REATTACH_REQUIRED)) {
        // The checker knows no other way for a registration to end.
        history.ended(history.sent(Procedure.PURGE, subscriber, number, 0), Outcome.IN_DOUBT, 0);
      }
    }
    return known || world.chance(0.5) ? Result.SUCCESS : Result.USER_UNKNOWN;
  }

  /** A ULR with its retransmissions. */
  private final class Update {
    private final Reply reply = new Reply();
    private final int subscriber;
    private final long timeoutNanos;
    private final MessageWriter request;
    private final long call;
    private final long sentNanos = world.nowNanos();
    private boolean doubted;

    Update(int subscriber, Visit visit, int site, long timeoutNanos) {
      this.subscriber = subscriber;
      this.timeoutNanos = timeoutNanos;
      updating.set(subscriber);
      belief(subscriber).onUpdateSent(sentNanos);
      call = history.sent(Procedure.REGISTER, subscriber, number, site);
      request =
          Messages.putFeatures(begin(Command.UPDATE_LOCATION, subscriber))
              .putInt32(Avp.RAT_TYPE, visit.narrowband() ? NB_IOT : EUTRAN)
              .putInt32(Avp.ULR_FLAGS, S6A_INITIAL_ATTACH)
              .putInt24(
                  Avp.VISITED_PLMN_ID,
                  visit.abroad() ? FOREIGN_PLMNS[number % 2] : TestSubscribers.PLMN);
      if (removesMsisdn()) {
        Messages.putFeatures(request, 2, SMS_IN_MME_AND_REMOVAL_OF_MSISDN);
      }
      if (visit.texts() != Visit.Texts.UNSAID) {
        request
            .putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "99800" + number)
            .putInt32(
                Avp.SMS_REGISTER_REQUEST,
                visit.texts() == Visit.Texts.REQUIRED ? SMS_REGISTRATION_REQUIRED : NO_PREFERENCE);
      }
      request.end();
    }

    void transmit(Leg leg, List<Integer> laterSites) {
      leg.request(
          request.toBytes(),
          timeoutNanos,
          answer -> onAnswer(answer, laterSites),
          late -> {
            if (Messages.outcome(late) == Outcome.SUCCESS) {
              belief(subscriber).onLateSuccess(sentNanos);
            }
          });
    }

    private void onAnswer(@Nullable Message answer, List<Integer> laterSites) {
      Outcome outcome = Messages.outcome(answer);
      doubted |= outcome == Outcome.IN_DOUBT;
      boolean transientFailure = outcome == Outcome.IN_DOUBT || outcome == Outcome.REFUSED;
      Leg leg =
          transientFailure && !laterSites.isEmpty() ? port.legTo(laterSites.getFirst()) : null;
      if (leg != null) {
        history.trace(call, () -> outcome + ", so is sent again to site " + laterSites.getFirst());
        request.markRetransmitted();
        transmit(leg, laterSites.subList(1, laterSites.size()));
        return;
      }
      if (answer != null && outcome == Outcome.SUCCESS) {
        belief(subscriber).onRegistered(answer);
      } else {
        belief(subscriber).forget();
      }
      // Busy speaks for every copy. Any other refusal may have come after an earlier one took
      // effect.
      boolean unsure = doubted && outcome != Outcome.SUCCESS && outcome != Outcome.REFUSED;
      if (unsure) {
        belief(subscriber).onUpdateInDoubt(world.nowNanos());
      }
      endUpdate(subscriber, call, unsure ? Outcome.IN_DOUBT : outcome, answer, reply);
    }
  }
}
