package io.kestrel.load.procedure;

import io.kestrel.aka.Vector;
import io.kestrel.check.CxMessages;
import io.kestrel.check.Event;
import io.kestrel.check.NodeMessages;
import io.kestrel.check.Outcome;
import io.kestrel.check.Procedure;
import io.kestrel.check.Range;
import io.kestrel.check.ShMessages;
import io.kestrel.check.Sims;
import io.kestrel.check.TestSubscribers;
import io.kestrel.check.TestTariffs;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.load.measure.Meter;
import io.kestrel.load.peer.Client;
import io.kestrel.load.peer.Dialler;
import io.kestrel.load.peer.Network;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Some MMEs, an SMS centre at each site, and the subscribers that move among those MMEs alone. One
 * thread owns a pool, so every event of a subscriber is seen in one order and needs no lock.
 */
public final class Pool {
  static final int MOST_VECTORS = 5;

  /** It follows the first label of an MME's name. A lab lets such hosts name any network. */
  public static final String ROAMING_SUFFIX = ".roaming";

  /** Of the usual traffic. */
  private static final double CENTRES_SHARE = 0.1;

  /** Says how each MME and SMS centre reaches the sites. */
  public interface Ways {
    /** The traffic is its usual share of what this pool sends to its home. */
    Dialler of(int homeSite, double traffic, boolean first);
  }

  private final Network network;
  private final Dialler dialler;
  private final Range subscribers;
  private final Range abroad;
  private final boolean mixed;
  private final Sims sims;
  private final Readings readings = new Readings();
  private final Meter meter;
  private final History history;
  private final List<Client> mmes = new ArrayList<>();
  private final List<Client> centres = new ArrayList<>();
  private final List<Client> clients = new ArrayList<>();
  private final List<ArrayDeque<Authentication>> spares = new ArrayList<>();
  private final HeldVectors held;
  private final byte[] vectors = new byte[MOST_VECTORS * Vector.BYTES];
  private @Nullable Consumer<Message> listener;

  /** Those of the answer in hand. */
  long[] sqns = {};

  private long calls;
  private long airCalls;

  /**
   * The MME at each index has as its usual home the site of that index, modulo their count.
   *
   * @param mmesAbroad so many of the last have names that may state any network
   * @param mixed those do so, and the subscribers have {@link TestTariffs}
   */
  public Pool(
      Network network,
      Dialler dialler,
      Ways ways,
      Range mmeNumbers,
      int mmesAbroad,
      boolean mixed,
      Range subscribers,
      Sims sims,
      Meter meter,
      History history) {
    this.network = network;
    this.dialler = dialler;
    this.subscribers = subscribers;
    this.sims = sims;
    this.mixed = mixed;
    abroad = new Range(mmeNumbers.first() + mmeNumbers.count() - mmesAbroad, mmesAbroad);
    this.meter = meter;
    this.history = history;
    held = new HeldVectors(this, subscribers.count());
    for (int i = 0; i < mmeNumbers.count(); i++) {
      int number = mmeNumbers.first() + i;
      int home = network.homeOr(i % network.sites());
      spares.add(new ArrayDeque<>());
      mmes.add(
          new Client(
              network,
              ways.of(home, (1 - CENTRES_SHARE) * shareOfMme(i, mmeNumbers.count()), i == 0),
              Identities.MME_PREFIX + number + (abroad.contains(number) ? ROAMING_SUFFIX : ""),
              number,
              home,
              Application.S6A,
              request -> onRequest(number, request)));
    }
    for (int site = 0; site < network.sites(); site++) {
      int number = mmeNumbers.first() + site;
      centres.add(
          new Client(
              network,
              ways.of(site, CENTRES_SHARE, false),
              "smsc-" + number,
              number,
              site,
              Application.S6C,
              request -> onRequest(number, request)));
    }
    clients.addAll(mmes);
    clients.addAll(centres);
  }

  /** Adds a CSCF beside each of the first so many MMEs, and returns them. */
  public List<Client> addCscfs(int count) {
    return add(network.ofIms(), count, 0, CxMessages::label, Application.CX);
  }

  /** The same for application servers. */
  public List<Client> addApplicationServers(int count) {
    return add(network.ofIms(), count, 0, number -> "as-" + number, Application.SH);
  }

  /** Adds an IP-SM-GW beside each MME, for Sh. */
  public List<Client> addGateways() {
    return addInIms(number -> NodeMessages.GATEWAY + number, Application.SH);
  }

  /**
   * From now on gateways ask in the centres' place, and so get the MME. Returns the real centres.
   */
  public List<Client> askAsGateways() {
    List<Client> real = List.copyOf(centres);
    List<Client> gateways = addInIms(number -> NodeMessages.GATEWAY + number, Application.S6C);
    centres.replaceAll(centre -> gateways.get(centre.homeSite() % gateways.size()));
    return real;
  }

  /** Their numbers follow those of the MMEs, since both fetch vectors. */
  public List<Client> addAaaServers() {
    return add(
        network,
        mmes.size(),
        mmes.size(),
        number -> NodeMessages.AAA_SERVER + number,
        Application.SWX);
  }

  public List<Client> addLocationCentres() {
    return add(network, mmes.size(), 0, number -> "gmlc-" + number, Application.SLH);
  }

  private List<Client> addInIms(IntFunction<String> label, Application application) {
    return add(network.ofIms(), mmes.size(), 0, label, application);
  }

  private List<Client> add(
      Network in, int count, int numbersOn, IntFunction<String> label, Application application) {
    List<Client> added = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int number = mmes.get(i).number() + numbersOn;
      added.add(
          new Client(
              in,
              dialler,
              label.apply(number),
              number,
              i % sites(),
              application,
              request -> onRequest(number, request)));
    }
    clients.addAll(added);
    return added;
  }

  public String imsDomain() {
    return network.ofIms().realm();
  }

  /** The site for a query that any might answer. */
  public int siteToAsk() {
    return network.homeOr(random().nextInt(sites()));
  }

  /** The index of a random MME. The sites are equally busy, and at each the first MMEs the most. */
  public int drawMme() {
    int site = random().nextInt(sites());
    double skewed = random().nextDouble();
    return site + sites() * (int) (skewed * skewed * mmesAt(site, mmes.size()));
  }

  /** How many of its site's draws give this one of so many MMEs. */
  private double shareOfMme(int index, int count) {
    double atSite = mmesAt(index % sites(), count);
    int rank = index / sites();
    return Math.sqrt((rank + 1) / atSite) - Math.sqrt(rank / atSite);
  }

  private int mmesAt(int site, int count) {
    return Math.ceilDiv(count - site, sites());
  }

  public List<Client> mmes() {
    return mmes;
  }

  public Client centre(int site) {
    return centres.get(site);
  }

  /** The MMEs and then the SMS centres. */
  public List<Client> clients() {
    return clients;
  }

  public Range subscribers() {
    return subscribers;
  }

  public Sims sims() {
    return sims;
  }

  public HeldVectors held() {
    return held;
  }

  public Meter meter() {
    return meter;
  }

  public int sites() {
    return network.sites();
  }

  public RandomGenerator random() {
    return network.random();
  }

  public long nowNanos() {
    return network.nowNanos();
  }

  /** For a workload that checks the HSS's requests itself. The history then has none. */
  public void divertRequests(Consumer<Message> to) {
    listener = to;
  }

  /** Records that a call begins, and returns its id. */
  public long begin(Procedure procedure, int subject, int party, int site) {
    add(new Event.Sent(nowNanos(), ++calls, procedure, subject, party, site));
    return calls;
  }

  public void end(long call, Outcome outcome, int value) {
    add(new Event.Ended(nowNanos(), call, outcome, value));
  }

  public void add(Event event) {
    history.add(event);
  }

  ArrayDeque<Authentication> spareOf(Client mme) {
    return spares.get(mme.number() - mmes.getFirst().number());
  }

  Network network() {
    return network;
  }

  History history() {
    return history;
  }

  /** AIRs count down, so that the ids in the checker's table of open calls lie close together. */
  long nextAirCall() {
    return --airCalls;
  }

  /** The octets of the Visited-PLMN-Id that this MME states. */
  int plmnOf(Client mme) {
    return mixed && abroad.contains(mme.number())
        ? TestTariffs.PARTNERS.get(mme.number() % TestTariffs.PARTNERS.size()).octets()
        : TestSubscribers.PLMN;
  }

  boolean isMixed() {
    return mixed;
  }

  /** The vectors of the last AIA. */
  byte[] vectors() {
    return vectors;
  }

  Readings readings() {
    return readings;
  }

  private void onRequest(int client, Message request) {
    meter.ledger().count(request.command().abbreviation());
    if (listener != null) {
      listener.accept(request);
    } else if (request.command() == Command.REGISTRATION_TERMINATION) {
      end(
          begin(Procedure.TERMINATE_IN_IMS, CxMessages.subscriberIn(request), client, 0),
          Outcome.SUCCESS,
          0);
    } else if (request.command() == Command.AAA_TERMINATION) {
      end(
          begin(
              Procedure.TERMINATE_AAA,
              Identities.subscriberOf(request.avps().require(Avp.USER_NAME)),
              client,
              0),
          Outcome.SUCCESS,
          0);
    } else if (request.command() == Command.PUSH_NOTIFICATION) {
      end(
          begin(Procedure.NOTIFY, ShMessages.subscriberIn(request), ShMessages.valueIn(request), 0),
          Outcome.SUCCESS,
          0);
    } else if (request.command() == Command.CANCEL_LOCATION) {
      int subscriber = readings.subscriber(request);
      // An earlier run may have had other subscribers at this MME.
      if (subscribers.contains(subscriber)) {
        add(new Event.Cancelled(nowNanos(), subscriber, client));
      }
    }
  }
}
