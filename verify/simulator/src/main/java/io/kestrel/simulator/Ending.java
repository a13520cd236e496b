package io.kestrel.simulator;

import static io.kestrel.codec.Endpoint.SITES;
import static io.kestrel.simulator.world.World.MS;

import io.kestrel.check.Outcome;
import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.ServingNode;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.protocol.Timings;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.model.Attachment;
import io.kestrel.simulator.model.Entitlement;
import io.kestrel.simulator.model.Line;
import io.kestrel.simulator.model.Step;
import io.kestrel.simulator.model.Visit;
import io.kestrel.simulator.traffic.Belief;
import io.kestrel.simulator.traffic.Clients;
import io.kestrel.simulator.traffic.Customers;
import io.kestrel.simulator.traffic.Mme;
import io.kestrel.simulator.traffic.Reply;
import io.kestrel.simulator.traffic.Violation;
import io.kestrel.simulator.traffic.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** What a healed cluster must show. */
final class Ending {
  /** Longer than a request that was given up can still take effect. */
  private static final long LINGER_NANOS = 700 * MS;

  /** Longer than the gap between two steps of a profile's sweep, and the commit of one. */
  private static final long SWEEP_STEP_NANOS = 200 * MS;

  private static final int MAX_SWEEP_STEPS = 30;

  private final Simulation simulation;
  private final Cluster cluster;
  private final Clients clients;
  private final Customers customers;

  /** How long each customer's last request took. */
  private final Map<Integer, Long> waitedNanos = new HashMap<>();

  Ending(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.cluster();
    clients = simulation.clients();
    customers = simulation.customers();
  }

  void run() {
    simulation.awaitServing();
    checkQuiet();
    attachEveryone();
    attachCustomers();
    checkQuiet();
    checkAlerts();
    new CompareRun(simulation).finish();
  }

  private void checkQuiet() {
    settle();
    forEachSubscriber(subscriber -> clients.centre().query(subscriber, subscriber % SITES));
    Stored stored = new Stored(simulation);
    IntStream.range(0, clients.subscribers()).forEach(each -> excuseCancels(stored, each));
    customers.followed().forEach(each -> excuseCancels(stored, each));
    simulation.history().quiet();
    List<Reply> probes = new ArrayList<>();
    for (int each : customers.followed()) {
      customers.requireStored(
          each, stored.record(each), stored.attachment(each), stored.catalogue(each));
      checkBeliefs(stored, each);
      probes.add(customers.requireAuthentication(each, each % SITES, stored.profile(each)));
    }
    IntStream.range(0, clients.subscribers()).forEach(each -> checkBeliefs(stored, each));
    probes.forEach(simulation::await);
  }

  void settle() {
    simulation.require(
        "every call ends", () -> simulation.history().isIdle() && customers.isIdle());
    simulation.world().run(LINGER_NANOS);
    // A changed profile owes its notices a few at a time.
    long applied = -1;
    for (int step = 0; cluster.appliedEntries() != applied; step++) {
      if (step == MAX_SWEEP_STEPS) {
        throw new Violation("PROGRESS the log never rests" + cluster.describe());
      }
      simulation.require("every notice is delivered", cluster::isSettled);
      applied = cluster.appliedEntries();
      simulation.world().run(SWEEP_STEP_NANOS);
    }
  }

  private void excuseCancels(Stored stored, int subscriber) {
    for (Mme mme : clients.mmes()) {
      if (stored.attachment(subscriber).mme() != mme.number()) {
        clients.forgotten().excuseCancel(mme, subscriber);
      }
      if (mme.belief(subscriber).mayBeOutOfOrder()) {
        simulation.history().jumps().excuseOrder(subscriber);
      }
    }
  }

  /** No MME but the registered one serves the subscriber, and that one has its last change. */
  private void checkBeliefs(Stored stored, int subscriber) {
    Attachment truth = stored.attachment(subscriber);
    SubscriberState state = stored.record(subscriber);

    for (Mme mme : clients.mmes()) {
      Belief belief = mme.belief(subscriber);
      String who = " of subscriber %d: MME %d ".formatted(subscriber, mme.number());
      require("BELIEF" + who, belief.fault(mme.number(), truth));
      if (state != null && truth.isServedBy(mme.number())) {
        Line line = Line.of(state.subscriber());
        boolean abroad = state.servingNode().getFirst().visitedPlmn() != ServingNode.NO_PLMN;
        var entitlement = new Entitlement(stored.catalogue(subscriber), line);
        require(
            "SUBSCRIPTION" + who,
            belief
                .fault(line, entitlement.at(mme.number(), abroad), truth.sms())
                // A ULR in doubt may have come from the other place.
                .filter(_ ->
                    !belief.mayBeOvertaken()
                        || belief
                            .fault(line, entitlement.at(mme.number(), !abroad), truth.sms())
                            .isPresent())
                .filter(_ -> !clients.forgotten().excusesUpdate(mme, subscriber)));
      }
    }
  }

  private static void require(String subject, Optional<String> fault) {
    if (fault.isPresent()) {
      throw new Violation(subject + fault.get());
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
    IntFunction<Reply> register = each -> mme.register(each, each % SITES);
    List<Reply> replies = forEachSubscriber(register);
    for (int each = 0; each < replies.size(); each++) {
      Reply reply = replies.get(each);
      if (reply.outcome() == Outcome.REFUSED
          && clients.operator().mayHaveDeleted(each)
          && hasOnlyNowHeardOfASwap(each)) {
        outwaitARefusal();
        reply = register.apply(each);
      }
      simulation.requireSuccess("a registration of subscriber " + each, reply);
    }
  }

  private void outwaitARefusal() {
    cluster.tally().add("a new SIM is refused once", 1);
    simulation.world().run(LINGER_NANOS);
  }

  /** Each customer can take texts again, which makes every alert due. */
  private void attachCustomers() {
    long startNanos = simulation.world().nowNanos();
    simulation.restoreCustomers(customers.restoreProfiles());
    Step attach = new Step.Register(0, Visit.USUAL);
    List<Integer> all = customers.followed().stream().toList();
    List<Reply> attaches = all.stream().map(each -> send(each, attach)).toList();
    attaches.forEach(simulation::await);
    for (int i = 0; i < all.size(); i++) {
      Reply reply = attaches.get(i);
      if (reply.outcome() == Outcome.REFUSED
          && customers.mayHaveLostASim(all.get(i))
          && hasOnlyNowHeardOfASwap(all.get(i))) {
        outwaitARefusal();
        reply = send(all.get(i), attach);
      }
      if (simulation.await(reply).outcome() == Outcome.REFUSED
          && awaitedABusyMme(all.get(i), startNanos)) {
        cluster.tally().add("a new SIM waits for a busy MME", 1);
        simulation.require("every notice is delivered", cluster::isSettled);
        reply = send(all.get(i), attach);
      }
      simulation.requireSuccess(attach.toString(), reply);
    }
    Step ready = new Step.Ready(0, true);
    all.stream()
        .map(each -> send(each, ready))
        .toList()
        .forEach(reply -> simulation.requireSuccess(ready.toString(), reply));
  }

  private Reply send(int customer, Step step) {
    long sentNanos = simulation.world().nowNanos();
    Reply reply = customers.send(customer, step, List.of(customer % SITES), Mme.PATIENT_NANOS);
    reply.then(_ -> waitedNanos.put(customer, simulation.world().nowNanos() - sentNanos));
    return reply;
  }

  /**
   * An MME that the operator has forgotten, or never listed, is told of a swap when it next asks.
   * Its ULR may be the old SIM's, so it must not take the place of another MME's.
   */
  private boolean hasOnlyNowHeardOfASwap(int phone) {
    return clients.mmes().getFirst().belief(phone).wasCancelledAsItAsked()
        && clients.mmes().stream().skip(1).anyMatch(mme -> mme.belief(phone).mayBeRegistered());
  }

  /** A new SIM's ULR waits only so long for the old one's MME to accept its withdrawal. */
  private boolean awaitedABusyMme(int customer, long sinceNanos) {
    return waitedNanos.getOrDefault(customer, 0L) >= Timings.DEFAULT.blockedNanos()
        && customers.mayHaveLostASim(customer)
        && clients.mmes().stream()
            .skip(1)
            .anyMatch(mme -> mme.belief(customer).hasPutOffAWithdrawalSince(sinceNanos));
  }

  /** A deletion drops the list of waiting centres. */
  private void checkAlerts() {
    for (int each = Workload.DELETABLE; each < clients.subscribers(); each++) {
      Long sinceNanos = clients.centre().awaited().get(TestSubscribers.msisdn(each));
      if (sinceNanos != null && !clients.forgotten().excusesAlert(each, sinceNanos)) {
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
}
