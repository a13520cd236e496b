package io.kestrel.simulator.traffic;

import io.kestrel.check.TestSubscribers;
import io.kestrel.client.Provisioning;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Phones beyond the checker's, at MMEs whose IDAs never say that they enforce a bar. */
public final class BarredPhones {
  public static final int FIRST = 1000;

  private record Visit(int mme, int phone) {}

  private final World world;
  private final Cluster cluster;
  private final List<Mme> mmes;
  private final boolean featuresInUlr;
  private final Set<Visit> served = new HashSet<>();
  private final Set<Visit> inDoubt = new HashSet<>();
  private final Set<Visit> asking = new HashSet<>();

  public BarredPhones(
      World world, Cluster cluster, List<Mme> mmes, boolean featuresInUlr, long maxDelayNanos) {
    this.world = world;
    this.cluster = cluster;
    this.mmes = mmes;
    this.featuresInUlr = featuresInUlr;
    for (Mme mme : mmes) {
      mme.port().setManner(new Leg.Manner(false, maxDelayNanos));
      mme.port().serve(Mme.host(mme.number()), request -> onRequest(mme, request));
    }
  }

  public void put(int phone, boolean barred, int site) {
    var record =
        new Subscriber(
            TestSubscribers.packedImsi(phone),
            Digits.NONE,
            new TestSubscribers(Phones.KEY_SEED).keys(phone),
            TestSubscribers.AMF,
            0,
            Profile.DEFAULT.name(),
            barred,
            List.of());
    cluster
        .firstAgent(site)
        .administer(
            (client, done) -> new Provisioning(client).put(record, Provisioning.ALWAYS, done),
            _ -> {});
  }

  public void register(int phone, int mme, int site) {
    var visit = new Visit(mme, phone);
    Leg leg = mmes.get(mme).port().legTo(site);
    if (leg == null || !asking.add(visit)) {
      return;
    }
    MessageWriter ulr = Unchecked.ulr(mmes.get(mme), phone);
    if (featuresInUlr) {
      Messages.putFeatures(ulr);
    }
    leg.request(
        ulr.end().toBytes(),
        Mme.PATIENT_NANOS,
        answer -> {
          asking.remove(visit);
          Result result = answer == null ? Result.UNABLE_TO_DELIVER : Result.of(answer);
          if (result.isSuccess()) {
            served.add(visit);
            inDoubt.remove(visit);
          } else if (!result.equals(Result.TOO_BUSY)) {
            served.remove(visit);
          }
          if (result.equals(Result.UNABLE_TO_DELIVER)) {
            inDoubt.add(visit);
          }
        });
  }

  /** The MMEs that believe that they serve the phone. */
  public List<String> servers(int phone) {
    return hosts(served, phone);
  }

  /** The MMEs that have had 3002 or no answer to a ULR since their last success. */
  public List<String> doubters(int phone) {
    return hosts(inDoubt, phone);
  }

  public SubscriberState read(int phone) {
    List<Answer> answers = new ArrayList<>();
    var get = new Provision.Get(TestSubscribers.packedImsi(phone), true);
    cluster
        .firstAgent(0)
        .administer((client, done) -> client.call(get, client.nowNanos(), done), answers::add);
    while (answers.isEmpty()) {
      world.run(10 * World.MS);
    }
    return ((Answer.Found) answers.getFirst()).state();
  }

  private static List<String> hosts(Set<Visit> visits, int phone) {
    return visits.stream()
        .filter(visit -> visit.phone == phone)
        .map(visit -> Mme.host(visit.mme))
        .toList();
  }

  private Result onRequest(Mme mme, Message request) {
    var visit = new Visit(mme.number(), Messages.subscriber(request));
    if (visit.phone < FIRST) {
      return mme.onRequest(request);
    }
    boolean known =
        request.command() == Command.CANCEL_LOCATION
            ? served.remove(visit)
            : served.contains(visit);
    return known ? Result.SUCCESS : Result.USER_UNKNOWN;
  }
}
