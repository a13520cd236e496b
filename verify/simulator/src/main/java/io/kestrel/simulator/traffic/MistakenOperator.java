package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.world.World.MS;
import static io.kestrel.simulator.world.World.SECOND;

import io.kestrel.agent.Reset;
import io.kestrel.check.Outcome;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Request;
import io.kestrel.simulator.cluster.AgentHost;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.model.Step;
import io.kestrel.simulator.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Types the commands that act on the whole cluster, at any site and time, past the API's checks,
 * and undoes none of them. Waivers are among the faults, and the commands on one subscriber or
 * profile are in the {@link CustomerWorkload}.
 */
public final class MistakenOperator extends Mix {
  private final Cluster cluster;
  private final Customers customers;
  private final Optional<FiveGCore> fiveG;
  private final List<BooleanSupplier> ends = new ArrayList<>();

  public MistakenOperator(
      World world,
      Cluster cluster,
      Clients clients,
      Customers customers,
      Optional<FiveGCore> fiveG) {
    super(world, clients, world.roughly(100 * MS, 30 * SECOND));
    this.cluster = cluster;
    this.customers = customers;
    this.fiveG = fiveG;
    always(() -> type("profile delete default", this::deleteDefaultProfile));
    include(6, () -> type("forget an MME", this::forgetMme));
    include(2, () -> type("forget the SMS centre", this::forgetCentre));
    include(2, () -> type("reset", this::reset));
    include(2, () -> type("suspect", this::suspect));
    include(
        1, () -> type("end suspicion", site -> everywhere(site, Maintenance.EndSuspicion::new)));
    include(2, () -> type("drain", site -> drain(site, true)));
    include(1, () -> type("undrain", site -> drain(site, false)));
  }

  public boolean isIdle() {
    return ends.stream().allMatch(BooleanSupplier::getAsBoolean);
  }

  private void type(String command, IntConsumer run) {
    int site = site();
    world.trace(() -> "the operator types '%s' at site %d".formatted(command, site));
    cluster.tally().add("command: " + command, 1);
    run.accept(site);
  }

  private void deleteDefaultProfile(int site) {
    int partition = world.between(0, cluster.topology().partitions() - 1);
    await(clients.operator().deleteProfile(partition, Profile.DEFAULT.name(), site))
        .then(reply -> {
          if (reply.succeeded()) {
            throw new Violation("COMMAND the default profile was deleted");
          }
        });
  }

  private void forgetMme(int site) {
    Mme mme = mme();
    partitions()
        .mapToObj(partition -> forget(Mme.host(mme.number()), partition, site))
        .forEach(reply -> customers.deletedSims.onForgetSent(mme, reply));
  }

  private void forgetCentre(int site) {
    partitions()
        .filter(customers::haveRoomIn)
        .forEach(partition ->
            customers.followAll(
                partition, new Step.ForgetAlerts(), forget(SmsCentre.HOST, partition, site)));
  }

  private Reply forget(String peer, int partition, int site) {
    Reply reply = call(site, new Maintenance.Forget(partition, Hashes.hostKey(peer)));
    reply.then(_ -> {
      world.trace(() ->
          "forget %s in partition %d: %s %d"
              .formatted(peer, partition, reply.outcome(), reply.value()));
      clients.forgotten().onEnded(peer, partition, reply);
    });
    return reply;
  }

  private void reset(int site) {
    AgentHost agent = cluster.firstAgent(site);
    if (!agent.isUp()) {
      return;
    }
    Map<String, Integer> before = resetsAccepted();
    List<Host> throughRelays = world.chance(0.5) ? mmes() : List.of();
    Duration gap = Duration.ofNanos(world.roughly(1, 200 * MS));
    ends.add(
        agent.reset(
            new Reset.Order(List.of(), gap, throughRelays, Set.of()),
            outcomes -> outcomes.forEach(outcome -> checkReset(outcome, before))));
  }

  private void checkReset(Reset.Outcome outcome, Map<String, Integer> acceptedBefore) {
    String mme = outcome.mme().name();
    if (outcome.isConfirmed()
        && Objects.equals(resetsAccepted().get(mme), acceptedBefore.get(mme))) {
      throw new Violation("COMMAND a Reset that " + mme + " never took is called confirmed");
    }
  }

  /** By the MME's name. */
  private Map<String, Integer> resetsAccepted() {
    Map<String, Integer> counts = new HashMap<>();
    fiveG.ifPresent(core -> counts.putAll(core.resetsAccepted()));
    clients.mmes().forEach(mme -> counts.put(Mme.host(mme.number()), mme.resetsAccepted()));
    return counts;
  }

  /** What a restore or a Reset ends with. */
  private void suspect(int site) {
    everywhere(site, partition -> new Maintenance.Suspect(partition, mmes()));
  }

  private void drain(int site, boolean drained) {
    int which = site();
    everywhere(site, partition -> new Maintenance.Drain(partition, which, drained));
  }

  private void everywhere(int site, IntFunction<Request> request) {
    partitions().forEach(partition -> call(site, request.apply(partition)));
  }

  private Reply call(int site, Request request) {
    return await(clients.operator().call(site, request));
  }

  private Reply await(Reply reply) {
    ends.add(reply::hasEnded);
    reply.then(_ -> {
      if (reply.outcome() == Outcome.WRONG) {
        throw new Violation("COMMAND an answer makes no sense");
      }
    });
    return reply;
  }

  private List<Host> mmes() {
    return clients.mmes().stream()
        .map(mme -> new Host(Mme.host(mme.number()), AgentHost.REALM))
        .toList();
  }

  private IntStream partitions() {
    return IntStream.range(0, cluster.topology().partitions());
  }
}
