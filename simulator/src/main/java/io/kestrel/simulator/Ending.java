package io.kestrel.simulator;

import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.wire.Endpoint.SITES;

import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.traffic.Workload;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** What a healed cluster must show. */
final class Ending {
  /** Longer than a request that was given up can still take effect. */
  private static final long LINGER_NANOS = 700 * MS;

  private final Simulation simulation;
  private final Cluster cluster;
  private final Clients clients;

  Ending(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.cluster();
    clients = simulation.clients();
  }

  void run() {
    simulation.awaitServing();
    settle();
    checkBeliefs();
    for (int partition = 0; partition < cluster.topology().partitions(); partition++) {
      checkSubscriptions(partition);
    }
    checkRecords();
    attachEveryone();
    settle();
    checkBeliefs();
    checkAlerts();
  }

  private void settle() {
    simulation.require("every call ends", simulation.history()::isIdle);
    simulation.world().run(LINGER_NANOS);
    simulation.require("every notice is delivered", cluster::isSettled);
  }

  private void checkBeliefs() {
    forEachSubscriber(subscriber -> clients.centre().query(subscriber, subscriber % SITES));
    simulation.history().quiet();
  }

  /** An MME that serves a subscriber has been told of the last change to its profile. */
  private void checkSubscriptions(int partition) {
    List<Profile> profiles =
        ask(0, new Request.GetProfiles(partition), Answer.Profiles.class).profiles();
    long uplink = profiles.getFirst().uplinkBitsPerSecond();
    for (int each = 0;
        each < clients.subscribers() && !simulation.history().jumps().areExpected();
        each++) {
      for (Mme mme : clients.mmes()) {
        if (cluster.topology().partitionOf(TestSubscribers.packedImsi(each)) == partition
            && mme.servedUplink(each).orElse((int) uplink) != uplink) {
          throw new Violation(
              "SUBSCRIPTION MME %d has an old profile of subscriber %d"
                  .formatted(mme.number(), each));
        }
      }
    }
  }

  /** The three sites hold the same records, and no number twice. */
  private void checkRecords() {
    List<List<String>> sites = new ArrayList<>();
    for (int site = 0; site < SITES; site++) {
      List<String> records = new ArrayList<>();
      Set<Long> numbers = new HashSet<>();
      for (int partition = 0; partition < cluster.topology().partitions(); partition++) {
        var scan = new Request.Scan(partition, 0, Request.Scan.MAX_ROWS, false, false);
        for (SubscriberState state : ask(site, scan, Answer.Page.class).subscribers()) {
          long msisdn = state.subscriber().msisdn();
          if (msisdn != Digits.NONE && !numbers.add(msisdn)) {
            throw new Violation("AGREEMENT two subscribers have " + Digits.unpack(msisdn));
          }
          records.add(
              List.of(
                      state.subscriber(),
                      msisdn,
                      state.version(),
                      state.servingNode(),
                      state.purged(),
                      state.waitingCentres())
                  .toString());
        }
      }
      sites.add(records);
    }
    if (sites.stream().distinct().count() > 1) {
      throw new Violation("AGREEMENT the sites differ: " + sites);
    }
  }

  /** Every site issues vectors that each SIM takes, and registers it. */
  private void attachEveryone() {
    Mme mme = clients.mmes().getFirst();
    forEachSubscriber(subscriber -> clients.operator().create(subscriber, subscriber % SITES));
    for (int round = 0; round < SITES; round++) {
      int shift = round;
      requireForAll("an authentication", each -> mme.authenticate(each, (each + shift) % SITES, 1));
    }
    requireForAll("a registration", each -> mme.register(each, each % SITES));
  }

  /** A deletion drops the list of waiting centres. */
  private void checkAlerts() {
    for (int each = Workload.DELETABLE; each < clients.subscribers(); each++) {
      if (clients.centre().awaited().contains(TestSubscribers.msisdn(each))) {
        throw new Violation("ALERT the SMS centre was not told that " + each + " is back");
      }
    }
  }

  private void requireForAll(String what, IntFunction<Reply> call) {
    List<Reply> replies = forEachSubscriber(call);
    for (int each = 0; each < replies.size(); each++) {
      simulation.requireSuccess(what + " of subscriber " + each, replies.get(each));
    }
  }

  private List<Reply> forEachSubscriber(IntFunction<Reply> call) {
    List<Reply> replies = IntStream.range(0, clients.subscribers()).mapToObj(call).toList();
    replies.forEach(simulation::await);
    return replies;
  }

  private <A extends Answer> A ask(int site, Request request, Class<A> kind) {
    List<Answer> answers = new ArrayList<>();
    cluster
        .firstAgent(site)
        .administer((client, done) -> client.callSite(site, request, done), answers::add);
    if (!simulation.world().runUntil(() -> !answers.isEmpty(), Mme.PATIENT_NANOS)
        || !kind.isInstance(answers.getFirst())) {
      throw new Violation("PROGRESS site " + site + " answered " + request + " with " + answers);
    }
    return kind.cast(answers.getFirst());
  }
}
