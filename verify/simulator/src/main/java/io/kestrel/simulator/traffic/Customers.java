package io.kestrel.simulator.traffic;

import io.kestrel.check.Outcome;
import io.kestrel.check.TestSubscribers;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Maintenance;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.SubscriberState;
import io.kestrel.simulator.cluster.Cluster;
import io.kestrel.simulator.model.Account;
import io.kestrel.simulator.model.Attachment;
import io.kestrel.simulator.model.Explanations;
import io.kestrel.simulator.model.Line;
import io.kestrel.simulator.model.Step;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers that use every service. The checker knows only of registrations, so their calls
 * are held against the model instead. Each has two numbers of its own to move between.
 */
public final class Customers {
  public static final List<Integer> ALL = IntStream.range(300, 306).boxed().toList();
  static final List<String> PROFILES = List.of("gold", "silver");

  private static final int MAX_UNDECIDED = 4;
  private static final int SECOND_NUMBER = 100;

  private record OpenCall(int customer, long call, Step step) {}

  final DeletedSims deletedSims;
  private final World world;
  private final Cluster cluster;
  private final Clients clients;
  private final Map<Integer, Explanations> explanations = new LinkedHashMap<>();
  private final Set<Integer> revoked = new HashSet<>();
  private final Set<Integer> rekeyed = new HashSet<>();
  private final LostLocations locations;

  /** A loss may yet come before one of these, and another answer may show its cut-off first. */
  private final List<OpenCall> locatedPuts = new ArrayList<>();

  public Customers(World world, Cluster cluster, History history, Clients clients) {
    this.world = world;
    this.cluster = cluster;
    this.clients = clients;
    locations = new LostLocations(world, cluster, history);
    deletedSims = new DeletedSims(world, clients.mmes());
    clients.centre().onCustomerAlert(this::onAlert);
    clients.mmes().forEach(mme -> mme.onRejection(customer -> onRejection(customer, mme)));
  }

  static boolean includes(int subscriber) {
    return ALL.contains(subscriber);
  }

  static List<Long> numbers(int customer) {
    return List.of(
        TestSubscribers.packedMsisdn(customer),
        TestSubscribers.packedMsisdn(customer + SECOND_NUMBER));
  }

  /** The customer with this IMSI or MSISDN, or -1. */
  static int named(String digits) {
    long packed = Digits.pack(digits);
    return ALL.stream()
        .filter(
            each -> packed == TestSubscribers.packedImsi(each) || numbers(each).contains(packed))
        .findFirst()
        .orElse(-1);
  }

  static Profile plainProfile(String name) {
    Profile usual = Profile.DEFAULT;
    return new Profile(
        name, 1000, 1000, 0, true, true, usual.periodicUpdateSeconds(), usual.apns());
  }

  static Line plainLine(int customer) {
    return new Line(numbers(customer).getFirst(), PROFILES.getFirst(), false, List.of());
  }

  /** Begins to follow them. Their profiles must be stored before anything else is sent. */
  public List<Reply> open() {
    List<Item> profiles = PROFILES.stream().<Item>map(Customers::plainProfile).toList();
    ALL.forEach(each -> explanations.put(each, new Explanations(Account.unprovisioned(profiles))));
    return restoreProfiles();
  }

  /** Those that are followed: all or none. */
  public List<Integer> followed() {
    return List.copyOf(explanations.keySet());
  }

  public boolean isIdle() {
    return explanations.values().stream().allMatch(Explanations::isIdle);
  }

  /** Whether a deletion, a cancel by the operator or a change of keys can have taken effect. */
  public boolean mayHaveLostASim(int customer) {
    return revoked.contains(customer) || rekeyed.contains(customer);
  }

  public List<Reply> restoreProfiles() {
    List<Reply> replies = new ArrayList<>();
    for (int partition : followed().stream().map(this::partitionOf).distinct().toList()) {
      PROFILES.forEach(name -> replies.add(putProfile(partition, plainProfile(name), 0)));
    }
    return replies;
  }

  public Reply restoreLine(int customer) {
    return send(customer, new Step.Put(plainLine(customer)), List.of(0), Mme.PATIENT_NANOS);
  }

  /** Sends a step's request. Only a ULR has use for more sites than one, or for the timeout. */
  public Reply send(int customer, Step step, List<Integer> sites, long timeoutNanos) {
    int site = sites.getFirst();
    Reply reply =
        switch (step) {
          case Step.Put put -> clients.operator().putCustomer(customer, put.line(), site);
          case Step.LatePut late ->
              clients
                  .operator()
                  .putLate(
                      customer, late.line(), site, () -> world.nowNanos() - late.arrivedNanos());
          case Step.Delete _ -> clients.operator().deleteCustomer(customer, site);
          case Step.Cancel _ ->
              clients
                  .operator()
                  .call(site, new Maintenance.Cancel(TestSubscribers.packedImsi(customer)));
          case Step.Register ulr ->
              mme(ulr.mme()).register(customer, ulr.visit(), sites, timeoutNanos);
          case Step.Purge pur -> mme(pur.mme()).purge(customer, site);
          case Step.Ready nor ->
              mme(nor.mme()).notifyReadyForSm(customer, site, nor.memoryAvailable());
          case Step.RemoveSms nor -> mme(nor.mme()).removeSmsRegistration(customer, site);
          case Step.Query srr -> clients.centre().send(customer, srr, site);
          case Step.Report rdr -> clients.centre().send(rdr, site);
          case Step.PutProfile _,
              Step.DeleteProfile _,
              Step.ForgetAlerts _,
              Step.Withdraw _,
              Step.Reject _,
              Step.Detach _,
              Step.CutOffUnlocated _,
              Step.TrustMove _,
              Step.EndHold _,
              Step.ReportOfATry _,
              Step.Age _ ->
              throw new IllegalArgumentException(step + " is no one customer's request");
        };
    if (step instanceof Step.Delete) {
      deletedSims.onDeletionSent(customer, reply);
    } else if (step instanceof Step.Register ulr) {
      deletedSims.onUlrSent(customer, mme(ulr.mme()), reply);
      locations.onUlrSent(customer, reply);
    }
    follow(customer, step, reply);
    return reply;
  }

  /** Each site authenticates from its own copy, so this holds only once all is quiet. */
  public Reply requireAuthentication(int customer, int site, @Nullable Profile profile) {
    String expected =
        profile == null ? Step.UNKNOWN : profile.apns().isEmpty() ? "e5420" : Step.DONE;
    Reply reply = mme(0).probe(customer, site);
    reply.then(_ -> {
      cluster.tally().add("answer: AIR " + expected, 1);
      if (!reply.summary().equals(expected)) {
        throw violation("SERVICE", customer, "got " + reply.summary() + " for an AIR");
      }
    });
    return reply;
  }

  /** Once all is quiet, the stored record is one that the calls explain, and no alert is due. */
  public void requireStored(
      int customer, @Nullable SubscriberState stored, Attachment attachment, List<Item> catalogue) {
    Line line = stored == null ? null : Line.of(stored.subscriber());
    int centres =
        stored == null
            ? 0
            : stored.waitingCentres().stream()
                .mapToInt(centre -> 1 << SmsCentre.numberOf(Digits.unpack(centre.address())))
                .sum();
    List<Item> shared =
        catalogue.stream().filter(item -> !item.ref().equals(Profile.DEFAULT.ref())).toList();
    Predicate<Account> fits =
        a ->
            Objects.equals(a.line(), line)
                && a.attachment().shown().equals(attachment)
                && !a.isDueWithdrawal()
                && !a.isDueSmsRemoval()
                && a.catalogue().equals(shared)
                && (line == null || a.waiting().centres() == centres);
    if (!of(customer).mayBe(fits, world.nowNanos())) {
      throw violation(
          "RECORD",
          customer,
          "is stored as %s, %s, centres=%d".formatted(line, attachment, centres));
    }
    if (!of(customer).mayBe(fits.and(a -> a.waiting().due() == 0), world.nowNanos())) {
      throw violation("ALERT", customer, "is back, and a waiting centre was not told");
    }
  }

  Reply putProfile(int partition, Item item, int site) {
    Reply reply = clients.operator().call(site, new Provision.PutProfile(partition, item));
    followAll(partition, new Step.PutProfile(item), reply);
    return reply;
  }

  /** Follows a change that concerns a whole partition. */
  void followAll(int partition, Step step, Reply reply) {
    in(partition).forEach(customer -> follow(customer, step, reply));
  }

  /** Whether the model can follow one more call. */
  boolean hasRoom(int customer) {
    return of(customer).undecided(world.nowNanos()) < MAX_UNDECIDED;
  }

  boolean haveRoomIn(int partition) {
    return in(partition).stream().allMatch(this::hasRoom);
  }

  int partitionOf(int customer) {
    return cluster.topology().partitionOf(TestSubscribers.packedImsi(customer));
  }

  private List<Integer> in(int partition) {
    return followed().stream().filter(customer -> partitionOf(customer) == partition).toList();
  }

  private void follow(int customer, Step step, Reply reply) {
    if (reply.hasEnded()) {
      return; // It could not be sent.
    }
    long call = of(customer).begin(step, world.nowNanos());
    world.trace(() -> "@%d subscriber=%d %s is sent".formatted(call, customer, step));
    var open = new OpenCall(customer, call, step);
    if (step instanceof Step.Put && !allowACutOff(open)) {
      locatedPuts.add(open);
    }
    reply.then(_ -> {
      locatedPuts.remove(open);
      locatedPuts.removeIf(put -> put.customer == customer && allowACutOff(put));
      allowACutOff(open);
      world.trace(() ->
          "@%d subscriber=%d %s %s".formatted(call, customer, reply.outcome(), reply.summary()));
      if ((step instanceof Step.Delete || step instanceof Step.Cancel)
          && reply.outcome() != Outcome.REFUSED) {
        revoked.add(customer);
      }
      if (step instanceof Step.Put put
          && put.line().spareSim()
          && reply.outcome() != Outcome.REFUSED) {
        rekeyed.add(customer);
      }
      if (!explains(of(customer), call, step, reply)) {
        throw violation("SERVICE", customer, "got " + reply.summary() + " for " + step);
      }
    });
  }

  /** Returns whether it has. */
  private boolean allowACutOff(OpenCall open) {
    if (!(open.step instanceof Step.Put put) || !locations.isLost(open.customer)) {
      return false;
    }
    Explanations model = of(open.customer);
    model.inDoubt(
        model.begin(new Step.CutOffUnlocated(put.line()), world.nowNanos()), world.nowNanos());
    return true;
  }

  private boolean explains(Explanations model, long call, Step step, Reply reply) {
    if (reply.outcome() == Outcome.IN_DOUBT) {
      model.inDoubt(call, world.nowNanos());
      return true;
    }
    if (reply.outcome() == Outcome.REFUSED) {
      return model.refused(call, world.nowNanos());
    }
    String kind =
        step.getClass().getSimpleName() + " " + reply.summary().replaceFirst(" at .*", "");
    cluster.tally().add("answer: " + kind, 1);
    return model.answered(call, reply.summary(), world.nowNanos());
  }

  private void onRejection(int customer, Mme mme) {
    if (explanations.containsKey(customer)) {
      Reply reply = new Reply();
      follow(customer, new Step.Reject(mme.number()), reply);
      reply.end(Outcome.SUCCESS, Step.DONE);
    }
  }

  private void onAlert(int customer, int centre) {
    world.trace(() -> "ALR for subscriber=" + customer + " at centre " + centre);
    cluster.tally().add("answer: ALR", 1);
    if (!of(customer).alerted(centre, world.nowNanos())) {
      throw violation("ALERT", customer, "is not back, yet centre " + centre + " was told so");
    }
  }

  private Violation violation(String kind, int customer, String what) {
    List<Account> possible = of(customer).examples(8, world.nowNanos());
    return new Violation(
        "%s subscriber %d %s\nIt may be: %s".formatted(kind, customer, what, possible));
  }

  private Explanations of(int customer) {
    return Objects.requireNonNull(explanations.get(customer));
  }

  private Mme mme(int number) {
    return clients.mmes().get(number);
  }
}
