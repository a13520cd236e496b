package io.kestrel.simulator.traffic;

import io.kestrel.check.Outcome;
import io.kestrel.check.TestSubscribers;
import io.kestrel.client.NodeClient;
import io.kestrel.client.Provisioning;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Amf;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.CopyOutcome;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.ImsData;
import io.kestrel.protocol.NodeRegistration;
import io.kestrel.protocol.Notice;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.ServingAnswer;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Subscription;
import io.kestrel.protocol.UdmRequest;
import io.kestrel.protocol.UdmRequest.Sent;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.traffic.Moves.Kind;
import io.kestrel.simulator.traffic.Moves.Move;
import io.kestrel.simulator.world.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Three AMFs, which behave as Open5GS's does, and two MMEs, for two phones. The first phone's
 * network has N26, and the second's has not. {@link Moves} judges them.
 */
public final class FiveGCore {
  public static final int WITH_N26 = 710;
  public static final int WITHOUT_N26 = 711;
  public static final List<Integer> USERS = List.of(WITH_N26, WITHOUT_N26);
  public static final int AMFS = 3;
  public static final int MMES = 2;
  public static final int NOBODY = Moves.NOBODY;
  public static final String PROFILE = "five-g";

  private static final long PATIENCE_NANOS = 10 * World.SECOND;
  private static final String MME = "n26-";
  private static final String CENTRE = "smsc-5g." + AgentHost.REALM;
  private static final int S6A = 1 << 1;
  private static final int INITIAL_ATTACH = 1 << 5;
  private static final int DUAL_REGISTRATION = 1 << 8;

  /** An AMF's context of a phone. */
  private static final class Context {
    final Move registration;

    /** Null until it has been read, and subscribed to. */
    @Nullable Subscription data;

    boolean complete;

    Context(Move registration) {
      this.registration = registration;
    }
  }

  private record At(int node, int user) {}

  private record Registration(UdmRequest.RegisterAmf put, Move move) {}

  private final World world;
  private final Cluster cluster;
  private final Map<Integer, Moves> moves = new HashMap<>();
  private final Map<At, Context> contexts = new HashMap<>();
  private final Set<At> attached = new HashSet<>();
  private final int[] lives = new int[AMFS];
  private final List<Port> mmes = new ArrayList<>();
  private final Port centre;
  private final BooleanSupplier mayHaveLostTrack;
  private final Map<String, Integer> resetsAccepted = new HashMap<>();

  /** By phone, when the last acknowledged change of its keys began. */
  private final Map<Integer, Long> rekeyedNanos = new HashMap<>();

  private LongSupplier noticeNanos = () -> World.MS;
  private LongSupplier answerNanos = () -> 0;
  private double failingShare;
  private int open;
  private int requests;
  private @Nullable Registration lastRegistration;

  public FiveGCore(World world, Cluster cluster, History history, Operator operator) {
    this.world = world;
    this.cluster = cluster;
    mayHaveLostTrack = () -> operator.hasSuspected() || history.mayHaveLostChangesSince(0);
    USERS.forEach(user -> moves.put(user, new Moves(world, user == WITHOUT_N26)));
    for (int each = 0; each < MMES; each++) {
      int mme = each;
      mmes.add(new Port(world, mme(mme), Application.S6A.id(), cluster.agents()));
      mmes.getLast().serve(mme(mme), request -> onRequest(mme, request));
    }
    centre = new Port(world, CENTRE, Application.S6C.id(), cluster.agents());
    for (int site = 0; site < Endpoint.SITES; site++) {
      cluster.firstAgent(site).serve5g(this::post);
    }
  }

  /** How long callbacks and answers are on their way, and which share of callbacks fails. */
  public void setConditions(LongSupplier notices, LongSupplier answers, double failing) {
    noticeNanos = notices;
    answerNanos = answers;
    failingShare = failing;
  }

  /** By the MME's name. */
  Map<String, Integer> resetsAccepted() {
    return resetsAccepted;
  }

  public boolean isIdle() {
    return open == 0 && moves.values().stream().allMatch(Moves::isIdle);
  }

  public boolean isConnected() {
    return centre.isConnected() && mmes.stream().allMatch(Port::isConnected);
  }

  public boolean amfServes(int amf, int user) {
    return contexts.containsKey(new At(amf, user));
  }

  /** When an AMF that serves the phone had the answer to its registration. */
  public long registeredNanos(int amf, int user) {
    return Objects.requireNonNull(contexts.get(new At(amf, user))).registration.endNanos;
  }

  public boolean mmeServes(int mme, int user) {
    return attached.contains(new At(mme, user));
  }

  /** It returns with a new id, and every other time with a new GUAMI. Its callbacks stay. */
  public void restart(int amf) {
    lives[amf]++;
    contexts.keySet().removeIf(at -> at.node == amf);
  }

  /**
   * The registration, and then the read and the subscription. The value is 1 if it was answered.
   */
  public Reply register(int amf, int user, int site, boolean initial) {
    var at = new At(amf, user);
    var put =
        new UdmRequest.RegisterAmf(imsi(user), record(at), 0, 0, initial, moves(user).dual, sent());
    Move move = moves(user).begin(Kind.AT_AMF, amf, initial);
    move.mayBeForgotten = !isAtLevel10();
    lastRegistration = new Registration(put, move);
    int life = lives[amf];
    Reply reply = new Reply();
    call(
        site,
        () -> {
          move.startNanos = world.nowNanos();
          return put;
        },
        answer -> {
          move.end(outcomeOf(answer));
          if (move.isAcknowledged() && life == lives[amf]) {
            var context = new Context(move);
            contexts.put(at, context);
            complete(at, context, site, reply);
          } else {
            reply.end(outcomeOf(answer), move.isAcknowledged() ? 1 : 0);
          }
        });
    return reply;
  }

  /**
   * What sends a copy of the last registration. It is no move, so it must undo nothing.
   *
   * @param dated whether it has its original's timestamp, or only its idempotency key
   */
  public IntFunction<Reply> copyOfLast(boolean dated) {
    Registration original = Objects.requireNonNull(lastRegistration);
    UdmRequest.RegisterAmf put = original.put;
    long sentNanos = world.nowNanos();
    return site -> {
      original.move.onCopySent();
      Reply reply = new Reply();
      call(
          site,
          () -> dated ? put.with(put.sent().olderBy(world.nowNanos() - sentNanos)) : put,
          answer -> reply.end(outcomeOf(answer), 0));
      return reply;
    };
  }

  /** The phone is switched off. */
  public void purge(int amf, int user, int site) {
    var at = new At(amf, user);
    contexts.remove(at);
    var patch = new UdmRequest.PurgeAmf(imsi(user), record(at).guami(), sent());
    call(site, () -> patch, _ -> {});
  }

  /** The value is the AMF. */
  public Reply queryAmf(int user, int site) {
    long askedNanos = world.nowNanos();
    Reply reply = new Reply();
    call(
        site,
        () -> new UdmRequest.Read(imsi(user), 0),
        answer -> {
          int found = NOBODY;
          if (answer instanceof ServingAnswer.UdmData data) {
            NodeRegistration amf = data.amf();
            found = amf == null ? NOBODY : amfIn(Amf.of(amf.host()).callback());
            moves(user).requireLatest(Kind.AT_AMF, found, askedNanos);
            cluster.tally().add("5G: queries", 1);
          }
          reply.end(outcomeOf(answer), found);
        });
    return reply;
  }

  /** A ULR. */
  public Reply attach(int mme, int user, int site, boolean initial) {
    Leg leg = mmes.get(mme).legTo(site);
    if (leg == null) {
      return Reply.unsent();
    }
    int flags = S6A | (initial ? INITIAL_ATTACH : 0) | (moves(user).dual ? DUAL_REGISTRATION : 0);
    MessageWriter ulr =
        Messages.putFeatures(begin(Command.UPDATE_LOCATION, mme(mme), user), 2, 1)
            .putInt32(Avp.RAT_TYPE, 1004)
            .putInt32(Avp.ULR_FLAGS, flags)
            .putInt24(Avp.VISITED_PLMN_ID, TestSubscribers.PLMN)
            .putTbcd(Avp.MME_NUMBER_FOR_MT_SMS, "99810" + mme);
    Move move = moves(user).begin(Kind.AT_MME, mme, initial);
    Reply reply = new Reply();
    leg.request(
        ulr.end().toBytes(),
        Mme.PATIENT_NANOS,
        answer -> {
          Outcome outcome = Messages.outcome(answer);
          move.end(outcome);
          if (outcome == Outcome.SUCCESS) {
            attached.add(new At(mme, user));
          }
          reply.end(outcome, 0);
        });
    dateByArrival(move, leg, reply);
    return reply;
  }

  /** No agent can tell how long a ULR has been stuck on its MME's connection. */
  private void dateByArrival(Move move, Leg leg, Reply reply) {
    if (leg.socket().isStalled() && !reply.hasEnded()) {
      move.startNanos = world.nowNanos();
      world.after(10 * World.MS, () -> dateByArrival(move, leg, reply));
    }
  }

  /** An SRR. The value is the MME. */
  public Reply queryMme(int user, int site) {
    Leg leg = centre.legTo(site);
    if (leg == null) {
      return Reply.unsent();
    }
    long askedNanos = world.nowNanos();
    Reply reply = new Reply();
    leg.request(
        begin(Command.SEND_ROUTING_INFO_FOR_SM, CENTRE, user).end().toBytes(),
        Mme.PATIENT_NANOS,
        answer -> {
          int found = NOBODY;
          if (answer != null && Messages.outcome(answer) == Outcome.SUCCESS) {
            AvpReader avps = answer.avps();
            if (avps.find(Avp.SERVING_NODE)) {
              found = avps.group().require(Avp.MME_NAME).identity().charAt(MME.length()) - '0';
            }
            moves(user).requireLatest(Kind.AT_MME, found, askedNanos);
          }
          reply.end(Messages.outcome(answer), found);
        });
    return reply;
  }

  /** With {@code rekeys}, the SIM gets keys that it has never had. */
  public Reply put(int user, int site, boolean rekeys, boolean barred, boolean numbered) {
    byte[] keys =
        rekeys
            ? ByteBuffer.allocate(Subscriber.KEYS_BYTES).putInt(++requests).array()
            : new byte[0];
    long startNanos = world.nowNanos();
    Reply reply =
        change(user, site, Kind.OF_OPERATOR, NOBODY, subscriber(user, keys, barred, numbered));
    reply.then(_ -> {
      if (rekeys && reply.succeeded()) {
        rekeyedNanos.merge(user, startNanos, Math::max);
      }
    });
    return reply;
  }

  /** Writes the subscriber as a backup has it, with this AMF. It is an operator's change too. */
  public Reply restore(int user, int site, int amf) {
    return restore(user, site, amf, false);
  }

  /** No read may name the AMF of a single file, which is only doubted from level 10 on. */
  public Reply restore(int user, int site, int amf, boolean ofSingleFile) {
    boolean doubted = ofSingleFile && isAtLevel10();
    var node = NodeRegistration.ofAmf(record(new At(amf, user)), 0).withDoubt(doubted);
    Subscriber saved =
        subscriber(user, new byte[0], false, true)
            .withImsData(ImsData.NONE.withNodes(List.of(node)));
    Move put = moves(user).begin(Kind.OF_PROFILE, NOBODY, false); // A sweep follows.
    Reply reply = change(user, site, doubted ? Kind.OF_OPERATOR : Kind.RESTORE, amf, saved);
    reply.then(_ -> put.end(reply.outcome()));
    return reply;
  }

  public Reply delete(int user, int site) {
    return operate(
        site,
        moves(user).begin(Kind.OF_OPERATOR, NOBODY, false),
        (client, done) -> new Provisioning(client).delete(imsi(user), Provisioning.ALWAYS, done));
  }

  /** Changes the profile in this phone's partition. */
  public Reply setRate(int user, int site, long bitsPerSecond) {
    Profile usual = Profile.DEFAULT;
    var profile =
        new Profile(PROFILE + user, bitsPerSecond, bitsPerSecond, 0, true, true, 0, usual.apns());
    var put = new Provision.PutProfile(cluster.topology().partitionOf(imsi(user)), profile);
    return operate(
        site,
        moves(user).begin(Kind.OF_PROFILE, NOBODY, false),
        (client, done) -> client.call(put, client.nowNanos(), done));
  }

  public Reply deleteProfile(int user, int site) {
    var delete =
        new Provision.DeleteProfile(cluster.topology().partitionOf(imsi(user)), PROFILE + user);
    return operate(
        site,
        moves(user).begin(Kind.OF_PROFILE, NOBODY, false),
        (client, done) -> client.call(delete, client.nowNanos(), done));
  }

  /** What was done before the phones were played excuses nothing. */
  public void forgetThePast() {
    USERS.forEach(user -> moves.put(user, new Moves(world, user == WITHOUT_N26)));
  }

  /** In a quiet cluster: an AMF that serves the phone has its present SIM and data. */
  public void requireCurrent(
      int amf, int user, @Nullable SubscriberState stored, @Nullable Profile profile) {
    Context context = contexts.get(new At(amf, user));
    if (context == null) {
      return;
    }
    if (stored == null
        || stored.subscriber().barred()
        || context.registration.endNanos < rekeyedNanos.getOrDefault(user, 0L)) {
      throw new Violation("BELIEF AMF %d serves %d, whose service has ended".formatted(amf, user));
    }
    Subscription data = context.data;
    if (context.complete
        && data != null
        && (data.msisdn() != stored.subscriber().msisdn()
            || !Profile.decode(new Decoder(data.profile())).equals(profile))) {
      throw new Violation("SUBSCRIPTION AMF %d has outdated data of %d".formatted(amf, user));
    }
  }

  /** An error on either step fails the registration. */
  private void complete(At at, Context context, int site, Reply reply) {
    Consumer<Answer> end =
        answer -> {
          context.complete = answer instanceof Answer.Done;
          if (!context.complete) {
            contexts.remove(at, context);
          }
          reply.end(outcomeOf(answer), 1);
        };
    var post =
        new UdmRequest.Subscribe(imsi(at.user), record(at).instanceId(), uri(at) + "/data", sent());
    call(
        site,
        () -> new UdmRequest.Read(imsi(at.user), 0),
        answer -> {
          if (answer instanceof ServingAnswer.UdmData read) {
            context.data = read.subscription();
            call(site, () -> post, end);
          } else {
            end.accept(answer);
          }
        });
  }

  private void post(long imsi, Notice.ToAmf notice, Consumer<CopyOutcome> done) {
    var at = new At(amfIn(notice.uri()), TestSubscribers.ofPackedImsi(imsi));
    if (!notice.uri().startsWith(uri(at))) {
      throw new Violation("CALLBACK a notice for " + at + " goes to " + notice.uri());
    }
    if (!USERS.contains(at.user)) {
      // After a restore, any subscriber's end of service goes to every AMF.
      if (!mayHaveLostTrack.getAsBoolean()
          || !(notice instanceof Notice.AmfDeregistration end)
          || !Moves.isWithdrawal(end.reason())) {
        throw new Violation("CALLBACK " + at + " has never been on 5G, and gets " + notice);
      }
      done.accept(CopyOutcome.ACCEPTED);
      return;
    }
    world.trace(() -> "5G: a notice leaves for " + at);
    if (world.chance(failingShare)) {
      if (notice instanceof Notice.AmfUpdate && isAtLevel10() && world.chance(0.5)) {
        // It ends the registration once the log has it, as an operator's change would.
        moves(at.user).begin(Kind.OF_OPERATOR, NOBODY, false).end(Outcome.IN_DOUBT);
        cluster.tally().add("5G: rejected updates", 1);
        done.accept(CopyOutcome.REJECTED);
      } else {
        done.accept(world.pick(List.of(CopyOutcome.UNWRITTEN, CopyOutcome.REFUSED)));
      }
      return;
    }
    open++;
    world.after(
        noticeNanos.getAsLong(),
        () -> {
          open--;
          onNotice(at, notice);
          if (!world.chance(failingShare / 4)) {
            world.after(answerNanos.getAsLong(), () -> done.accept(CopyOutcome.ACCEPTED));
          }
        });
  }

  private void onNotice(At at, Notice.ToAmf notice) {
    Context context = contexts.get(at);
    switch (notice) {
      case Notice.AmfUpdate update -> {
        world.trace(() -> "5G: an update reaches " + at);
        cluster.tally().add("5G: updates", 1);
        if (context != null) {
          context.data = update.subscription();
        }
      }
      case Notice.AmfDeregistration end -> {
        world.trace(() -> "5G: " + end.reason() + " reaches " + at);
        cluster.tally().add("5G: " + end.reason(), 1);
        moves(at.user)
            .requireCause(
                at.node, end.reason(), context == null ? 0 : context.registration.startNanos);
        if (context != null) {
          purge(at.node, at.user, world.between(0, Endpoint.SITES - 1));
        }
      }
    }
  }

  private Result onRequest(int mme, Message request) {
    if (request.command() == Command.CANCEL_LOCATION) {
      world.trace(() -> "5G: a CLR reaches MME " + mme + " for " + Messages.subscriber(request));
      attached.remove(new At(mme, Messages.subscriber(request)));
    } else if (request.command() == Command.RESET) {
      resetsAccepted.merge(mme(mme), 1, Integer::sum);
    }
    return Result.SUCCESS;
  }

  private void call(int site, Supplier<UdmRequest> request, Consumer<Answer> done) {
    open++;
    int call = ++requests;
    cluster
        .firstAgent(site)
        .callUdm(
            () -> {
              UdmRequest arrived = request.get();
              world.trace(() -> "5G: call %d at site %d: %s".formatted(call, site, arrived));
              return arrived;
            },
            PATIENCE_NANOS,
            answer ->
                world.after(
                    answerNanos.getAsLong(),
                    () -> {
                      open--;
                      world.trace(() -> "5G: call %d ends: %s".formatted(call, answer));
                      done.accept(answer);
                    }));
  }

  private Reply change(int user, int site, Kind kind, int amf, Subscriber wanted) {
    return operate(
        site,
        moves(user).begin(kind, amf, false),
        (client, done) -> {
          if (wanted.imsData() != null && !client.level().atLeast(Level.V9)) {
            done.accept(Refusal.BUSY.answer());
          } else {
            world.trace(() -> "5G: the operator writes " + wanted);
            new Provisioning(client).put(wanted, Provisioning.ALWAYS, done);
          }
        });
  }

  private Reply operate(int site, Move move, BiConsumer<NodeClient, Consumer<Answer>> call) {
    Reply reply = new Reply();
    cluster
        .firstAgent(site)
        .administer(
            call,
            answer -> {
              world.trace(() -> "5G: the operator's change ends: " + answer);
              move.end(outcomeOf(answer));
              reply.end(outcomeOf(answer), 0);
            });
    return reply;
  }

  /** A refusal may follow an attempt that took effect, and a change that undid it. */
  private static Outcome outcomeOf(Answer answer) {
    if (answer instanceof Answer.Refused(Refusal reason)) {
      return reason == Refusal.BUSY ? Outcome.REFUSED : Outcome.IN_DOUBT;
    }
    return answer instanceof Answer.Claim ? Outcome.REFUSED : Outcome.SUCCESS;
  }

  private static Subscriber subscriber(int user, byte[] keys, boolean barred, boolean numbered) {
    long msisdn = numbered ? TestSubscribers.packedMsisdn(user) : Digits.NONE;
    return new Subscriber(
        imsi(user), msisdn, keys, TestSubscribers.AMF, 0, PROFILE + user, barred, List.of());
  }

  private Amf record(At at) {
    int life = lives[at.node];
    String guami = Amf.guami("001", "01", "%d%05x".formatted(at.node, life / 2));
    return Amf.of(imsi(at.user), guami, "id-" + at.node + "-" + life, uri(at) + "/end");
  }

  /** The last AMF's callbacks do not name the SUPI. */
  private static String uri(At at) {
    String phone =
        at.node == AMFS - 1 ? "context-" + at.user : "imsi-" + Digits.unpack(imsi(at.user));
    return "http://amf" + at.node + "/" + phone;
  }

  private static int amfIn(String uri) {
    return uri.charAt("http://amf".length()) - '0';
  }

  private boolean isAtLevel10() {
    return cluster.agents().stream().allMatch(agent -> agent.level().atLeast(Level.V10));
  }

  private Sent sent() {
    return new Sent(Hashes.mix(++requests), 0);
  }

  private Moves moves(int user) {
    return Objects.requireNonNull(moves.get(user));
  }

  private MessageWriter begin(Command command, String host, int user) {
    return Messages.begin(command, host, ++requests)
        .putText(Avp.USER_NAME, Digits.unpack(imsi(user)));
  }

  private static long imsi(int user) {
    return TestSubscribers.packedImsi(user);
  }

  public static String mme(int number) {
    return MME + number + "." + AgentHost.REALM;
  }
}
