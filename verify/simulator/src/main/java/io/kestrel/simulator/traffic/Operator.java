package io.kestrel.simulator.traffic;

import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.TestSubscribers;
import io.kestrel.client.Arrival;
import io.kestrel.client.NodeClient;
import io.kestrel.client.Provisioning;
import io.kestrel.client.Writer;
import io.kestrel.codec.Endpoint;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Subscriber;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.model.Line;
import io.kestrel.simulator.model.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Provisions through a site's first agent. Ordinary subscribers keep their own numbers. The
 * contenders, which never attach, fight over a few other numbers.
 */
public final class Operator {
  public static final List<Integer> CONTENDERS = List.of(100, 101, 102);
  public static final List<Integer> CONTESTED_NUMBERS = List.of(200, 201);

  private static final Map<Outcome, String> SUMMARIES =
      Map.of(Outcome.SUCCESS, Step.DONE, Outcome.USER_UNKNOWN, Step.UNKNOWN);

  private final Cluster cluster;
  private final History history;
  private final Causes causes;
  private final Phones phones;
  private final TestSubscribers rule = new TestSubscribers(Phones.KEY_SEED);
  private final Map<Integer, Level> levels = new HashMap<>();
  private final Set<Integer> deleted = new HashSet<>();
  private long lastOrderId;
  private boolean hasWaived;
  private boolean hasSuspected;
  private @Nullable IntConsumer ambush;

  Operator(Cluster cluster, History history, Causes causes, Phones phones) {
    this.causes = causes;
    this.cluster = cluster;
    this.history = history;
    this.phones = phones;
  }

  /** Loads a subscriber before the history begins. A SEQ above 0 leaves its SIM behind. */
  public Reply load(int subscriber, int site, long seq) {
    if (seq > 0) {
      phones.markOutOfStep(subscriber);
    }
    return run(site, put(subscriber, own(subscriber), seq), Operator::outcome);
  }

  /** Creates a subscriber, or changes nothing if it exists. */
  public Reply create(int subscriber, int site) {
    long call = history.sent(Procedure.CREATE, subscriber, 0, site);
    Function<Answer, Outcome> created =
        answer ->
            answer instanceof Answer.Stored s && !s.created() ? Outcome.REFUSED : outcome(answer);
    return record(run(site, put(subscriber, own(subscriber), 0), created), List.of(call));
  }

  public Reply delete(int subscriber, int site) {
    long call = history.sent(Procedure.DELETE, subscriber, 0, site);
    deleted.add(subscriber);
    return record(
        change(TestSubscribers.packedImsi(subscriber), site, remove(subscriber)), List.of(call));
  }

  public boolean mayHaveDeleted(int subscriber) {
    return deleted.contains(subscriber);
  }

  /** Gives a contender a number in place of any other. */
  public Reply giveNumber(int contender, int number, int site) {
    List<Long> calls = new ArrayList<>();
    for (int each : CONTESTED_NUMBERS) {
      Procedure procedure = each == number ? Procedure.GIVE_NUMBER : Procedure.RELEASE_NUMBER;
      calls.add(history.sent(procedure, each, contender, site));
    }
    return record(run(site, put(contender, own(number), 0), Operator::outcome), calls);
  }

  /** Leaves a contender without a number, by deleting it or by changing it. */
  public Reply releaseNumber(int contender, int site, boolean delete) {
    List<Long> calls = new ArrayList<>();
    CONTESTED_NUMBERS.forEach(
        n -> calls.add(history.sent(Procedure.RELEASE_NUMBER, n, contender, site)));
    var change = delete ? remove(contender) : put(contender, Digits.NONE, 0);
    return record(run(site, change, Operator::outcome), calls);
  }

  /** Changes the default profile of one partition. */
  public Reply setUplink(int partition, int site, long bitsPerSecond) {
    Profile old = Profile.DEFAULT;
    Profile profile =
        new Profile(
            old.name(),
            bitsPerSecond,
            old.downlinkBitsPerSecond(),
            old.accessRestrictions(),
            old.roaming(),
            old.sms(),
            old.periodicUpdateSeconds(),
            old.apns());
    return call(site, new Provision.PutProfile(partition, profile));
  }

  /** Gives some shards one order to waive a site, through the agent at another or the same. */
  public List<Reply> waive(int through, int lostSite, Predicate<Endpoint> told) {
    hasWaived = true;
    var order = new Maintenance.Waive(lostSite, ++lastOrderId);
    return cluster.topology().endpoints().stream()
        .filter(told)
        .map(shard ->
            run(through, (client, done) -> client.callShard(shard, order, done), Operator::outcome))
        .toList();
  }

  /** Tells every shard of the other two sites, whether or not this one is silent. */
  public void suspend(int through, int site) {
    cluster.topology().endpoints().stream()
        .filter(shard -> shard.site() != site)
        .forEach(shard ->
            run(
                through,
                (client, done) -> {
                  if (client.level().atLeast(Level.V9)) {
                    client.callShard(shard, new Maintenance.Suspend(site), done);
                  } else {
                    done.accept(Refusal.BUSY.answer());
                  }
                },
                Operator::outcome));
  }

  /** Tells every shard to set aside the entry at which a partition has halted. */
  public void setAside(int through, int partition, long index) {
    var order = new Maintenance.SetAside(partition, index);
    for (Endpoint shard : cluster.topology().endpoints()) {
      run(through, (client, done) -> client.callShard(shard, order, done), Operator::outcome);
    }
  }

  boolean hasSuspected() {
    return hasSuspected;
  }

  public boolean hasWaived() {
    return hasWaived;
  }

  /** Tells of the site of the next cancel or forget, whose repeat differs from its first copy. */
  public void beforeNextCommand(IntConsumer fault) {
    ambush = fault;
  }

  /** Makes a call that the history does not record. */
  public Reply call(int site, Request request) {
    hasSuspected |= request instanceof Maintenance.Suspect;
    if (ambush != null
        && (request instanceof Maintenance.Cancel || request instanceof Maintenance.Forget)) {
      ambush.accept(site);
      ambush = null;
    }
    BiConsumer<NodeClient, Consumer<Answer>> call =
        (client, done) -> client.call(request, client.nowNanos(), done);
    return switch (request) {
      case Maintenance.Cancel cancel -> change(cancel.imsi(), site, call);
      case Provision.PutProfile put ->
          causes.follow(
              Causes.Kind.PROFILE_CHANGE,
              each ->
                  cluster.topology().partitionOf(TestSubscribers.packedImsi(each))
                      == put.partition(),
              Causes.NO_MME,
              run(site, call, Operator::outcome));
      default -> run(site, call, Operator::outcome);
    };
  }

  Reply putCustomer(int customer, Line line, int site) {
    return change(TestSubscribers.packedImsi(customer), site, put(customer, line, 0));
  }

  /** The same for a write that has been at its agent for a while. */
  Reply putLate(int customer, Line line, int site, LongSupplier ageNanos) {
    return change(
        TestSubscribers.packedImsi(customer),
        site,
        (client, done) ->
            new Provisioning(
                    client,
                    () -> true,
                    Writer.single(
                        new Arrival(client, client.nowNanos() - ageNanos.getAsLong(), ageNanos)))
                .sharingAddresses()
                .put(subscriber(customer, line, 0), Provisioning.ALWAYS, done));
  }

  /** Whether the site's agent was at level 7 when it last took a call. */
  boolean datesWrites(int site) {
    return levels.getOrDefault(site, Level.OLDEST).atLeast(Level.V7);
  }

  Level level(int site) {
    return levels.getOrDefault(site, Level.OLDEST);
  }

  /** A profile that is in use counts as refused. */
  Reply deleteProfile(int partition, String name, int site) {
    var request = new Provision.DeleteProfile(partition, name);
    return run(
        site,
        (client, done) -> client.call(request, client.nowNanos(), done),
        answer -> Refusal.CONFLICT.matches(answer) ? Outcome.REFUSED : outcome(answer));
  }

  Reply deleteCustomer(int customer, int site) {
    return change(TestSubscribers.packedImsi(customer), site, remove(customer));
  }

  private BiConsumer<NodeClient, Consumer<Answer>> put(int subscriber, long msisdn, long seq) {
    return put(subscriber, new Line(msisdn, Profile.DEFAULT.name(), false, List.of()), seq);
  }

  private BiConsumer<NodeClient, Consumer<Answer>> put(int subscriber, Line line, long seq) {
    Subscriber record = subscriber(subscriber, line, seq);
    return (client, done) -> new Provisioning(client).put(record, Provisioning.ALWAYS, done);
  }

  private Subscriber subscriber(int subscriber, Line line, long seq) {
    return new Subscriber(
        TestSubscribers.packedImsi(subscriber),
        line.msisdn(),
        line.spareSim() ? Line.spareKeys() : rule.keys(subscriber),
        TestSubscribers.AMF,
        seq,
        line.profile(),
        line.barred(),
        line.addresses(),
        line.own());
  }

  private static BiConsumer<NodeClient, Consumer<Answer>> remove(int subscriber) {
    long imsi = TestSubscribers.packedImsi(subscriber);
    return (client, done) -> new Provisioning(client).delete(imsi, Provisioning.ALWAYS, done);
  }

  private static long own(int subscriber) {
    return TestSubscribers.packedMsisdn(subscriber);
  }

  /** An agent that was finalized too early may have shut every node out. */
  private static Level levelOfShards(NodeClient client) {
    return client.hasHeardAShard() ? client.level() : Level.OLDEST;
  }

  private Reply run(
      int site, BiConsumer<NodeClient, Consumer<Answer>> call, Function<Answer, Outcome> judge) {
    Reply reply = new Reply();
    cluster
        .firstAgent(site)
        .administer(
            call.andThen((client, _) -> levels.put(site, levelOfShards(client))),
            answer -> {
              Outcome outcome = judge.apply(answer);
              String summary =
                  Refusal.UNKNOWN_PROFILE.matches(answer)
                      ? Step.NO_PROFILE
                      : SUMMARIES.getOrDefault(outcome, outcome.name());
              reply.end(outcome, summary, answer instanceof Answer.Forgotten f ? f.notices() : 0);
            });
    return reply;
  }

  private Reply change(long imsi, int site, BiConsumer<NodeClient, Consumer<Answer>> call) {
    return causes.follow(
        Causes.Kind.SUBSCRIBER_CHANGE,
        each -> TestSubscribers.packedImsi(each) == imsi,
        Causes.NO_MME,
        run(site, call, Operator::outcome));
  }

  private Reply record(Reply reply, List<Long> calls) {
    reply.then(ended -> calls.forEach(call -> history.ended(call, ended.outcome(), 0)));
    return reply;
  }

  private static Outcome outcome(Answer answer) {
    return switch (answer) {
      case Answer.Stored _, Answer.Done _, Answer.Mmes _, Answer.Forgotten _ -> Outcome.SUCCESS;
      case Answer.Claim _ -> Outcome.REFUSED;
      case Answer.Refused(Refusal reason) ->
          switch (reason) {
            case BUSY, SET_ASIDE, STRAGGLER -> Outcome.REFUSED;
            case FATE_UNKNOWN -> Outcome.IN_DOUBT;
            case USER_UNKNOWN -> Outcome.USER_UNKNOWN;
            default -> Outcome.WRONG;
          };
      default -> Outcome.WRONG;
    };
  }
}
