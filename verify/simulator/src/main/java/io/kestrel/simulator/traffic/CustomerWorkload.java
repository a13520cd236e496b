package io.kestrel.simulator.traffic;

import static io.kestrel.simulator.world.World.MS;

import io.kestrel.check.Outcome;
import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.PeerReport.DeliveryCause;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.simulator.model.Entitlement;
import io.kestrel.simulator.model.Line;
import io.kestrel.simulator.model.Step;
import io.kestrel.simulator.model.Visit;
import io.kestrel.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The traffic of the {@link Customers}: texts, restrictions, and changes of subscription. */
public final class CustomerWorkload extends Mix {
  /** One more than a waiting list holds. */
  private static final int CENTRES = 5;

  private static final Apn INTERNET = Profile.DEFAULT.apns().getFirst();
  private static final Apn IMS = new Apn(2, "ims", 1, 5, 2, true, false, 1000, 1000);

  private static final String AGREEMENT = "partners";
  private static final String EXTRA_APN = "corp";

  private final Customers customers;
  private final long driftNanos;
  private final Map<Integer, Line> lines = new HashMap<>();

  public CustomerWorkload(World world, Clients clients, Customers customers) {
    super(world, clients, world.roughly(20 * MS, 150 * MS));
    this.customers = customers;
    driftNanos = world.roughly(300 * MS, 2000 * MS);
    always(this::attach);
    always(() -> query(customer()));
    include(3, this::attach);
    include(3, () -> query(customer()));
    include(1, this::purge);
    include(3, this::notifyReady);
    include(1, this::removeSms);
    include(5, this::report);
    include(4, this::changeLine);
    include(2, this::changeProfile);
    include(1, this::deleteAndCreate);
    include(1, this::swapSim);
    include(1, this::giveUpAWrite);
    include(2, this::cancel);
    include(1, this::deleteProfile);
    include(3, this::changeAgreement);
    include(1, this::changeExtraApn);
  }

  private void attach() {
    attach(customer());
  }

  private void attach(int customer) {
    Mme mme = mme();
    Visit.Texts texts =
        world.chance(0.5) ? Visit.Texts.REQUIRED : world.pick(List.of(Visit.Texts.values()));
    boolean abroad = world.chance(0.4);
    List<Integer> sites = sites(mme);
    var visit =
        new Visit(
            abroad,
            world.chance(0.2),
            mme.number() % 4 == 3 ? Visit.Texts.UNSAID : texts,
            abroad && !sites.stream().allMatch(clients.operator()::datesWrites));
    change(customer, new Step.Register(mme.number(), visit), sites);
  }

  private void query(int customer) {
    long msisdn = world.chance(0.5) ? number(customer) : Digits.NONE;
    int centre = world.chance(0.4) ? centre() : Step.NO_CENTRE;
    send(customer, new Step.Query(msisdn, centre, world.chance(0.3)), List.of(site()));
  }

  private void purge() {
    int customer = customer();
    Mme mme = likelyServing(customer);
    change(customer, new Step.Purge(mme.number()), sites(mme));
  }

  private void notifyReady() {
    int customer = customer();
    Mme mme = likelyServing(customer);
    change(customer, new Step.Ready(mme.number(), world.chance(0.5)), sites(mme));
  }

  private void removeSms() {
    int customer = customer();
    Mme mme = likelyServing(customer);
    change(customer, new Step.RemoveSms(mme.number()), sites(mme));
  }

  private void report() {
    int customer = customer();
    DeliveryCause cause = world.pick(List.of(DeliveryCause.values()));
    int site = site();
    Mme tried = world.chance(0.5) ? likelyServing(customer) : mme();
    // Below level 7 the name is not read.
    int named =
        clients.operator().datesWrites(site) && world.chance(0.5)
            ? tried.number()
            : Step.Report.NO_MME;
    var report =
        new Step.Report(
            number(customer),
            centre(),
            cause,
            world.chance(0.1),
            named,
            clients.operator().level(site));
    change(customer, report, List.of(site));
  }

  /** Most lines are left usable, so that the other traffic has something to do. */
  private void changeLine() {
    int customer = customer();
    long msisdn = world.chance(0.15) ? Digits.NONE : number(customer);
    String address = world.pick(List.of("10.0.0.7", "10.0.0.8", "2001:db8::7"));
    List<StaticAddress> addresses =
        world.chance(0.5)
            ? List.of()
            : List.of(new StaticAddress(world.pick(List.of(INTERNET, IMS)).name(), address));
    Line old = line(customer);
    Line line =
        switch (world.between(1, 6)) {
          case 1 -> new Line(msisdn, old.profile(), false, old.addresses());
          case 2 -> new Line(old.msisdn(), world.pick(Customers.PROFILES), false, old.addresses());
          case 3 -> new Line(old.msisdn(), old.profile(), !old.barred(), old.addresses());
          case 5, 6 -> old;
          default -> new Line(old.msisdn(), old.profile(), old.barred(), addresses);
        };
    Attributes own =
        line.equals(old) && hasTariffs()
            ? someOf(
                Map.of(
                    Attribute.ROAMING,
                    world.pick(List.of(AGREEMENT, AGREEMENT, "true", "false")),
                    Attribute.EXTRA_APNS,
                    EXTRA_APN,
                    Attribute.UPLINK,
                    "777"))
            : old.own();
    put(customer, line.withSpareSim(old.spareSim()).with(own));
  }

  private void changeAgreement() {
    List<Attributes> partners = new ArrayList<>();
    for (String plmn : Entitlement.NETWORKS) {
      if (world.chance(0.7)) {
        partners.add(
            someOf(
                    Map.of(
                        Attribute.ALLOWED_APNS,
                        world.pick(List.of("internet", "corp,internet", "ims")),
                        Attribute.MAX_UPLINK,
                        String.valueOf(world.between(1, 700)),
                        Attribute.DENIED_RATS,
                        "nb-iot"))
                .with(Attribute.PLMNS, plmn)
                .with(Attribute.DENY, world.chance(0.2) ? "true" : ""));
      }
    }
    putTariffItem(new Agreement(AGREEMENT, world.chance(0.6), partners));
  }

  private void changeExtraApn() {
    putTariffItem(
        new CatalogueApn(
            new Apn(world.between(7, 9), EXTRA_APN, 2, 9, 8, false, true, 1000, 1000)));
  }

  private void putTariffItem(Item item) {
    int partition = customers.partitionOf(customer());
    if (hasTariffs() && customers.haveRoomIn(partition)) {
      customers.putProfile(partition, item, site());
    }
  }

  /** Once any agent is at level 7, no host runs 0.7.0. */
  private boolean hasTariffs() {
    return clients.operator().datesWrites(site());
  }

  private Attributes someOf(Map<Attribute, String> values) {
    Attributes some = new Attributes(values);
    for (Attribute each : some.values().keySet()) {
      some = world.chance(0.6) ? some : some.without(each);
    }
    return some;
  }

  /** The operator gives up a write that an agent still holds, and makes another. */
  private void giveUpAWrite() {
    int customer = customer();
    int site = site();
    if (!clients.operator().datesWrites(site)) {
      return;
    }
    Line old = line(customer);
    var late = new Step.LatePut(old, world.nowNanos());
    Line other =
        new Line(old.msisdn(), old.profile(), !old.barred(), old.addresses())
            .withSpareSim(old.spareSim())
            .with(old.own());
    change(customer, world.chance(0.7) ? new Step.Put(other) : new Step.Delete(), List.of(site))
        .then(second -> {
          if (second.outcome() == Outcome.SUCCESS) {
            later(world.between(501, 2000) * MS, () -> change(customer, late, List.of(site())));
          }
        });
  }

  private void swapSim() {
    int customer = customer();
    put(customer, line(customer).withSpareSim(!line(customer).spareSim()));
  }

  private void put(int customer, Line line) {
    lines.put(customer, line);
    change(customer, new Step.Put(line), List.of(site()));
  }

  /** The phone is asked to attach again, and often does. */
  private void cancel() {
    int customer = customer();
    Reply cancelled = change(customer, new Step.Cancel(), List.of(site()));
    if (world.chance(0.5)) {
      cancelled.then(_ -> later(1, () -> attach(customer)));
    }
  }

  private void deleteProfile() {
    int partition = customers.partitionOf(customer());
    String name = world.pick(Customers.PROFILES);
    if (customers.haveRoomIn(partition)) {
      Reply reply = clients.operator().deleteProfile(partition, name, site());
      customers.followAll(partition, new Step.DeleteProfile(name), reply);
    }
  }

  private void changeProfile() {
    int partition = customers.partitionOf(customer());
    int barred = world.pick(List.of(Visit.NARROWBAND_BARRED, Visit.WIDEBAND_BARRED));
    List<Apn> apns = world.pick(List.of(List.of(INTERNET), List.of(IMS), List.of(IMS, INTERNET)));
    Profile profile =
        new Profile(
            world.pick(Customers.PROFILES),
            world.between(1, 1000) * 1000L,
            1000,
            world.chance(0.2) ? barred : 0,
            world.chance(0.6),
            world.chance(0.8),
            world.pick(List.of(0, 600, 3240)),
            world.chance(0.15) ? List.of() : apns);
    if (hasTariffs()) {
      profile =
          profile
              .with(
                  profile.apns(),
                  someOf(
                      Map.of(
                          Attribute.CHARGING_CHARACTERISTICS, "0800", Attribute.EDRX, "nb-iot=5")))
              .withRoaming(world.chance(0.5) ? AGREEMENT : profile.roamingRule());
    }
    if (customers.haveRoomIn(partition)) {
      customers.putProfile(partition, profile, site());
    }
  }

  private void deleteAndCreate() {
    int customer = customer();
    Runnable create = () -> change(customer, new Step.Put(line(customer)), List.of(site()));
    change(customer, new Step.Delete(), List.of(site()))
        .then(_ -> later(world.roughly(MS, 300 * MS), create));
  }

  private Reply change(int customer, Step step, List<Integer> sites) {
    Reply reply = send(customer, step, sites);
    if (world.chance(0.5)) {
      reply.then(_ -> later(1, () -> query(customer)));
    }
    return reply;
  }

  private Reply send(int customer, Step step, List<Integer> sites) {
    return customers.hasRoom(customer)
        ? customers.send(customer, step, sites, timeoutNanos())
        : Reply.unsent();
  }

  private int customer() {
    return Customers.ALL.get(drifting(Customers.ALL.size(), driftNanos));
  }

  /** As it was last sent. */
  private Line line(int customer) {
    return lines.computeIfAbsent(customer, Customers::plainLine);
  }

  private long number(int customer) {
    long current = line(customer).msisdn();
    return current != Digits.NONE && world.chance(0.6)
        ? current
        : world.pick(Customers.numbers(customer));
  }

  private int centre() {
    return world.between(0, CENTRES - 1);
  }

  private Mme likelyServing(int customer) {
    Mme any = mme();
    return world.chance(0.1)
        ? any
        : clients.mmes().stream()
            .filter(mme -> mme.belief(customer).serves())
            .findFirst()
            .orElse(any);
  }
}
