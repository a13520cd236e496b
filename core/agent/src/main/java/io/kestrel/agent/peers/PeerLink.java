package io.kestrel.agent.peers;

import io.kestrel.agent.app.DiameterApp;
import io.kestrel.agent.app.Handler;
import io.kestrel.agent.border.Screen;
import io.kestrel.agent.messages.Heading;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.overload.LargeAnswers;
import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.agent.watch.PeerMetrics;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.Peer;
import io.kestrel.diameter.peer.RemoteNode;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.NoticeApplication;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** One Diameter connection: who is on it, what they may do, and what we await from them. */
public final class PeerLink implements Peer.Handler {
  private static final long REFUSAL_LINE_NANOS = 60_000_000_000L;

  /** A call, or a refusal that is held back, takes nearly so long. */
  private static final long LAST_CALL_NANOS = 2_000_000_000L;

  private static final int MAX_DELIVERS_TO = 4096;
  private static final String NOT_OPEN = "the capabilities exchange comes first";

  private final Peers peers;
  private final long id;
  private final Connection connection;
  private final Peer peer;
  private final DeliveryWatch delivery;
  private final Carriage carriage;
  private final LargeAnswers largeAnswers;
  private final @Nullable DialledPeer dialled;
  private final String expectedHost;
  private final RelayRecord relayRecord;
  private final Sequence sequence = new Sequence();
  private final RequestInHand inHand;
  private final AwaitedAnswers awaited = new AwaitedAnswers();
  private final Origins origins;
  private @Nullable Opened opened;

  // Each object that a message touches is a cache miss, so what all of them need is kept here.
  private @Nullable String host;
  private @Nullable PeerMetrics metrics;

  /** The applications that the peer has offered, and those for which it also has the role. */
  private int offered;

  private int deliverable;

  // The last request that was authorised.
  private @Nullable Origin lastOrigin;
  private @Nullable Application lastApplication;
  private String lastHost = "";
  private String lastRealm = "";

  private long refusalLoggedNanos;
  private int inFlight;
  private int revision;
  private int breaches;
  private long peerKey;

  /** Each host, plus the ordinal of an application, for which it has passed as it is now. */
  private final LongHashSet deliversTo = new LongHashSet();

  private boolean wasHeldUp;
  private boolean refused;
  private boolean gone;
  private boolean screened;
  private boolean freeDiameter;
  private byte[] routeRecord = new byte[0];

  /** The applications of its entry that the peer has offered. */
  private final IntHashSet relayed = new IntHashSet();

  /** What it has among the {@link Ways} for the applications of its routes that it lacks. */
  private List<Long> lacking = List.of();

  private final Consumer<Message> ifLate = this::onTooLate;

  private record Opened(
      RemoteNode remote, Origin origin, AgentMetrics.OpenPeer description, Screen screen) {}

  /** {@code dialled} is null for a connection that was accepted. */
  PeerLink(
      Peers peers,
      long id,
      Connection connection,
      @Nullable DialledPeer dialled,
      RandomGenerator random) {
    this.peers = peers;
    this.id = id;
    this.connection = connection;
    this.dialled = dialled;
    expectedHost = dialled == null ? "" : dialled.host();
    inHand = peers.inHand();

    origins = new Origins(peers, this);
    relayRecord = new RelayRecord(peers.client(), id);
    peer = new Peer(connection, peers.localNode(), this, peers::nowNanos, random);
    delivery = new DeliveryWatch(connection, peers.nowNanos());
    carriage = new Carriage(connection);
    largeAnswers = new LargeAnswers(peers.largeAnswers, connection::isWritable);
    refusalLoggedNanos = peers.nowNanos() - REFUSAL_LINE_NANOS;
  }

  public long id() {
    return id;
  }

  /** The peer's own Origin-Host. */
  public String host() {
    return Objects.requireNonNull(host, NOT_OPEN);
  }

  /** The peer itself, in the realm that it last named. */
  public Host peerHost() {
    return origins.peerHost();
  }

  public long peerKey() {
    return peerKey;
  }

  public boolean has(Role role) {
    return opened().origin.rule().has(role);
  }

  /** A host behind a relay has only the roles that the relay has too. */
  public boolean has(Origin origin, Role role) {
    return origin.rule().has(role) && has(role);
  }

  public PeerRule rule() {
    return opened().origin.rule();
  }

  /** Whether its requests must pass the {@link #screen}. */
  public boolean isScreened() {
    return screened;
  }

  public Screen screen() {
    return opened().screen;
  }

  public PeerMetrics metrics() {
    return Objects.requireNonNull(metrics, NOT_OPEN);
  }

  /** Makes this the request in hand, which {@link #fields} and {@link #handler} then hold. */
  public void read(Message request, Envelope envelope) {
    inHand.read(request, envelope);
  }

  public RequestFields fields() {
    return inHand.fields;
  }

  public Handler handler() {
    return inHand.handler();
  }

  /**
   * The sender of the request in hand, if both it and any relay in between may use the application.
   * Only then do the nodes learn that this connection leads there.
   */
  public Origin authorise(Application application) {
    RequestFields fields = fields();
    if (lastOrigin == null
        || application != lastApplication
        || !lastHost.equals(fields.originHost())
        || !lastRealm.equals(fields.originRealm())) {
      lastOrigin = approve(fields, application);
      lastApplication = application;
      lastHost = fields.originHost();
      lastRealm = fields.originRealm();
    }
    return lastOrigin;
  }

  private Origin approve(RequestFields fields, Application application) {
    Role role = peers.applications().of(application).role();
    if (!has(role)) {
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    Origin origin = origins.of(fields, role, opened().origin);
    if (!origin.rule().has(role)) {
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    if (role == Role.MME) {
      origins.noteMme(origin);
    }
    return origin;
  }

  /** The same for an application that the peer {@link #relays}. */
  public Origin authorise(Heading request, int application) {
    return origins.of(request, application, opened().origin);
  }

  public boolean maySpeakForHss(String host) {
    return origins.maySpeakForHss(host);
  }

  /** Counts a request against the rate of the peer's own entry, unless it is beyond that. */
  public boolean isWithinOwnRate(Arrival arrival) {
    return opened().origin.sender().isWithin(rule().maxRequestsPerSecond(), arrival);
  }

  /** Whether a relayed request for a host behind this peer may leave by it. */
  public boolean mayCarry(String host, long hostKey, int application) {
    return origins.mayCarry(host, hostKey, application) && screen().letsOut(host);
  }

  /** Whether the peer takes requests that name other hosts. */
  public boolean mayPassOn() {
    return opened().description.relay();
  }

  /**
   * The sender of a request that has not been read, or null if only reading it can tell. It has yet
   * to be {@linkplain #authorise authorised}.
   */
  public @Nullable Origin knownSender(Message request) {
    return isRelay()
        ? origins.known(request.avps().require(Avp.ORIGIN_HOST).text())
        : opened().origin;
  }

  /** Whether the allow list lets a request for this host leave by this connection. */
  public boolean mayDeliver(Host host, Application application) {
    long key = host.key() + application.ordinal();
    if ((host.key() == peerKey && !screened) || deliversTo.contains(key)) {
      return (deliverable & application.bit()) != 0;
    }
    int breachesBefore = breaches;
    boolean may = mayDeliver(host.name(), application);
    if (may
        && breaches == breachesBefore
        && !origins.mayForget(host.key())
        && deliversTo.size() < MAX_DELIVERS_TO) {
      deliversTo.add(key);
    }
    return may;
  }

  public boolean mayDeliver(String host, Application application) {
    return (deliverable & application.bit()) != 0
        && (host.equalsIgnoreCase(host())
            || origins.mayCarry(host, peers.applications().of(application).role()))
        && (!screened || screen().letsOut(host));
  }

  /**
   * Whether an answer on this connection is the host's own word. A relay may have made it, or have
   * taken the request to another host of the realm (RFC 6733 6.1.6).
   */
  public boolean isWordOf(Host host, Message answer) {
    return senderOf(answer, host) == host.key();
  }

  /** The key of the host that gave an answer. */
  public long senderOf(Message answer) {
    return senderOf(answer, peerHost());
  }

  private long senderOf(Message answer, Host likely) {
    try {
      AvpReader name = answer.avps().require(Avp.ORIGIN_HOST);
      return name.dataEquals(likely.nameOctets()) ? likely.key() : Hashes.hostKey(name.identity());
    } catch (DiameterException nameless) {
      return peerKey;
    }
  }

  public boolean isRelay() {
    return origins.isRelay();
  }

  boolean isFreeDiameter() {
    return freeDiameter;
  }

  /** Of what this peer sends through us to others. */
  public Sequence sequence() {
    return sequence;
  }

  public RelayRecord relayRecord() {
    return relayRecord;
  }

  /** The Route-Record AVP for a request that came this way. */
  public byte[] routeRecord() {
    return routeRecord;
  }

  public boolean isGone() {
    return gone;
  }

  /** Counts a request as under way, which holds off a graceful close. */
  public void begin() {
    inFlight++;
  }

  public void begin(int requests) {
    inFlight += requests;
  }

  public void end() {
    inFlight--;
  }

  public void end(int requests) {
    inFlight -= requests;
  }

  public Connection connection() {
    return connection;
  }

  /** Whether the request in hand may have been sent long before it arrived. */
  public boolean isHeldUp() {
    return peer.isInDoubt();
  }

  /** The request in hand was sent no earlier than this. */
  public long echoNanos() {
    return peer.echoNanos();
  }

  /** Sends a ULA or a notice. The connection ends unless that arrives in time. */
  public void sendWatched(MessageWriter message) {
    connection.send(message);
    delivery.onSent(peers.nowNanos());
  }

  /** Sends a relayed request. If it is too late to write it, it ends as one with no answer. */
  public void sendBy(MessageWriter request, long deadlineNanos) {
    connection.sendBy(request, deadlineNanos, ifLate);
  }

  private void onTooLate(Message request) {
    int unsent = awaited.find(request);
    if (unsent != AwaitedAnswers.NONE) {
      awaited.end(unsent, null);
    }
  }

  /** Names a host that has refused a notice, at most once a minute. */
  public void onRefusal(Host host, Command command, Result result) {
    logRefusal("Peer " + host.name() + " refused", command, result);
  }

  /** Likewise for one in whose place another has answered. */
  public void onStrayAnswer(Host host, Message answer) {
    logRefusal(
        "In place of " + host.name() + ", another host answered",
        answer.command(),
        Result.orNone(answer));
  }

  private void logRefusal(String who, Command command, Result result) {
    if (peers.nowNanos() - refusalLoggedNanos >= REFUSAL_LINE_NANOS) {
      refusalLoggedNanos = peers.nowNanos();
      Object code = result.equals(Result.NONE) ? "no result" : result;
      peers.log().add(who + " our " + command.abbreviation() + " with " + code);
    }
  }

  /** Whether a request of ours can go out now. */
  public boolean takes(Application application) {
    return takes(application, false);
  }

  public boolean takes(Application application, boolean evenIfBehind) {
    return hasRoom(evenIfBehind) && (offered & application.bit()) != 0;
  }

  public boolean takesRelayed(int application, boolean evenIfBehind) {
    return hasRoom(evenIfBehind) && relays(application);
  }

  private boolean hasRoom(boolean evenIfBehind) {
    return peer.isOpen() && (evenIfBehind || connection.isWritable()) && !awaited.isFull();
  }

  public int nextHopByHopId() {
    return peer.nextHopByHopId();
  }

  /** Notes a request that is being sent. {@code done} gets its answer, or null if none comes. */
  public void await(Message request, long subscriber, Waiter done) {
    peers.traces().offer(subscriber, host(), false, request.bytes(), request.offset());
    awaited.add(request, subscriber, peers.nowNanos(), 0, 0, done);
  }

  /** The same for a relayed one. Such a silence also ends it, if within {@code withinNanos}. */
  public void carry(Message request, long failOverNanos, long withinNanos, Waiter done) {
    carriage.begin(request.length(), peers.nowNanos(), peer.echoNanos());
    awaited.add(request, Digits.NONE, peers.nowNanos(), failOverNanos, withinNanos, done);
  }

  public LargeAnswers largeAnswers() {
    return largeAnswers;
  }

  public Carriage carriage() {
    return carriage;
  }

  /** The MMEs here: those that have spoken S6a, and the peer if it may and has relayed nothing. */
  public List<Host> mmes() {
    boolean direct =
        has(Role.MME) && !isRelay() && opened().remote.applications().contains(Application.S6A);
    return origins.mmes(origin -> direct && origin.hostKey() == opened().origin.hostKey());
  }

  /** Whether the host is a peer that may be a proxy, and has yet to speak S6a in its own name. */
  public boolean mayBeProxy(Host host) {
    return host.key() == peerHost().key() && has(Role.RELAY) && !origins.isMme(host.key());
  }

  /** The peer has answered a request of S6a as an MME does. */
  public void notePeerIsMme() {
    origins.noteMme(opened().origin);
  }

  /** Until it asks again. */
  public void forgetMme(long hostKey) {
    origins.forgetMme(hostKey);
    revise();
  }

  /** It changes whenever a request that was authorised must be judged again. */
  public int revision() {
    return revision;
  }

  /** Whether the same sender's next request would be authorised with no effect of its own. */
  public boolean remembers(Origin origin) {
    return origins.known(origin.host().name()) != null;
  }

  void revise() {
    lastOrigin = null;
    revision++;
    deliversTo.clear();
  }

  @Override
  public boolean admits(RemoteNode remote) {
    String objection = objectionTo(remote.host());
    if (objection.isEmpty()) {
      objection = peers.admit(this, remote.host());
      if (!objection.isEmpty()) {
        // No CEA: after one with an error, freeDiameter waits five minutes or gives up.
        peer.close(objection);
      }
    }
    if (!objection.isEmpty()) {
      peers.metrics().count(AgentMetrics.Event.PEER_REFUSED);
      refused = true;
      peers.log().add("Refused peer " + remote.host() + ": " + objection);
    }
    return objection.isEmpty();
  }

  @Override
  public List<Integer> relayedFor(String host) {
    PeerRule rule = peers.settings().ruleFor(host.isEmpty() ? expectedHost : host);
    return rule == null ? List.of() : rule.applications();
  }

  @Override
  public boolean relays(int applicationId) {
    return !relayed.isEmpty() && relayed.contains(applicationId);
  }

  @Override
  public void onOpen(RemoteNode remote) {
    adopt(remote);
    connection.limitDelivery(peers.client().timings().deliveryNanos());
    peers.log().add("Peer " + remote.host() + " is up");
    peers.onOpen(this);
  }

  @Override
  public void onMessage(Message message, long arrivedNanos) {
    carriage.onMessage();
    if (message.isRequest()) {
      if (isHeldUp()) {
        peers.metrics().count(AgentMetrics.Event.HELD_UP);
      }
      peers.onRequest(this, message, arrivedNanos);
      return;
    }
    int request = awaited.find(message);
    if (request != AwaitedAnswers.NONE) {
      long sentNanos = awaited.sentNanos(request);
      peer.onAnswered(sentNanos);
      metrics().record(message.command(), Result.orNone(message), peers.nowNanos() - sentNanos);
      peers
          .traces()
          .offer(awaited.subscriber(request), host(), true, message.bytes(), message.offset());
      try {
        awaited.end(request, message);
      } catch (DiameterException malformed) {
        throw malformed;
      } catch (RuntimeException | StackOverflowError fault) {
        peers.client().bulkhead().contain(fault, "an answer from " + host() + " is lost");
      }
    }
  }

  @Override
  public void onFault(Command command, Result result) {
    if (opened != null) {
      metrics().record(command, result, 0);
    }
  }

  @Override
  public boolean isIdle() {
    return inFlight == 0 && awaited.isEmpty(); // A notice with no answer bars a returning phone.
  }

  @Override
  public void onClose() {
    gone = true;
    revise();
    peers.remove(this);
    awaited.abandon();
    Optional<String> reason = peer.closeReason().or(connection::fault);
    String why = reason.orElse("it closed the connection");
    if (opened != null) {
      peers.log().add("Peer " + host() + " is down: " + why);
    } else if (!expectedHost.isEmpty() && !refused) {
      peers.log().add("Cannot reach peer " + expectedHost + ": " + why);
    } else if (reason.isPresent() && !refused) {
      // A caller that leaves by itself gets no line: it is most likely a health check.
      peers.log().add("Closed a connection from " + connection.remoteAddress() + ": " + why);
    }
  }

  Peer peer() {
    return peer;
  }

  boolean isOpen() {
    return opened != null && peer.isOpen();
  }

  /** Whether this is a connection with that peer, or is about to be. */
  boolean isWith(String host) {
    return host.equalsIgnoreCase(opened == null ? expectedHost : host());
  }

  AgentMetrics.OpenPeer describe() {
    AgentMetrics.OpenPeer usual = opened().description;
    return awaited.areIgnored(peers.nowNanos())
        ? new AgentMetrics.OpenPeer(usual.host(), usual.realm(), usual.relay(), usual.tls(), true)
        : usual;
  }

  void poll() {
    peer.poll();
    if (peer.endsWithin(LAST_CALL_NANOS)) {
      origins.leave();
      connection().readInFull();
    }
    if (opened != null && peers.sendsAway(host())) {
      peer.disconnect(CutOff.REASON);
    }
    if (dialled != null && !peers.settings().dial().contains(dialled)) {
      peer.disconnect("its entry under dial has changed");
    }
    if (opened != null && wasHeldUp != peer.isHeldUp()) {
      wasHeldUp = !wasHeldUp;
      peers.log().add("Peer " + host() + (wasHeldUp ? " is held up" : " is prompt again"));
    }
    if (awaited.areSlow(peers.nowNanos())) {
      peer.watch();
      peer.probe(AwaitedAnswers.SLOW_NANOS);
    }
    int probeMillis = peers.settings().limits().probeMillis();
    if (probeMillis > 0) {
      peer.probe(probeMillis * 1_000_000L);
    }
    if (isOpen()) {
      origins.recallRelay();
    }
    carriage.onEcho(peer.echoNanos());
    long silenceNanos = carriage.silenceNanos(peers.nowNanos());
    if (silenceNanos > AwaitedAnswers.SLOW_NANOS) {
      awaited.failOver(silenceNanos, peers.nowNanos(), this::onFailOver);
    }
    awaited.expire(peers.nowNanos(), this::onUnanswered);
    watchDelivery();
  }

  private void onFailOver(Command command, long waitNanos) {
    carriage.onFailOver();
    onUnanswered(command, waitNanos);
  }

  private void onUnanswered(Command command, long waitNanos) {
    metrics().record(command, Result.NONE, waitNanos);
  }

  /** The log counts on every ULA and notice to have arrived, or to be dropped, when it is quiet. */
  private void watchDelivery() {
    long waitedNanos = delivery.poll(peers.nowNanos(), peer.echoNanos());
    if (waitedNanos >= peers.client().timings().deliveryNanos()) {
      peer.reset("it did not take our messages in time");
    } else if (waitedNanos > 0) {
      peer.probe(waitedNanos); // Over SCTP, only an answer can tell.
    }
  }

  /** Applies a new allow list. */
  void review() {
    if (opened == null) {
      return;
    }
    String objection = objectionTo(host());
    if (objection.isEmpty()) {
      adopt(peer.widen(opened.remote, peers.localNode()));
    } else {
      peers.metrics().count(AgentMetrics.Event.PEER_REFUSED);
      peer.close(objection);
    }
  }

  private String objectionTo(String host) {
    if (peers.settings().awaitsRestore()) {
      return "the cluster is closed for a restore";
    }
    PeerRule rule = peers.settings().ruleFor(host);
    List<String> certified = connection.certifiedNames();
    if (rule == null) {
      return "it is not on the allow list";
    }
    if (!expectedHost.isEmpty() && !expectedHost.equalsIgnoreCase(host)) {
      return "we dialled " + expectedHost;
    }
    if (!rule.allows(connection.remoteAddresses())) {
      return "its entry lacks an address of the connection with " + connection.remoteAddress();
    }
    if (!connection.isTls() && peers.doubts(rule)) {
      return "its entry in this agent's cluster file needs addresses or requireTls";
    }
    if (!connection.isTls()) {
      return rule.requireTls() ? "it must use TLS, with a certificate for its name" : "";
    }
    return certified.stream().anyMatch(host::equalsIgnoreCase)
        ? ""
        : "its certificate has other names";
  }

  private void adopt(RemoteNode remote) {
    PeerRule rule = Objects.requireNonNull(peers.settings().ruleFor(remote.host()));
    boolean tls = !connection.certifiedNames().isEmpty();
    // A proxy offers only what it serves (RFC 6733 2.8.2), and a wildcard may cover MMEs as well.
    boolean relay = rule.has(Role.RELAY) && (remote.relay() || !rule.isWildcard());
    Origin origin = origins.adopt(new Host(remote.host(), remote.realm()), rule, tls, relay);
    offered = Application.bits(remote.applications());
    deliverable = 0;
    for (DiameterApp app : peers.applications().all()) {
      deliverable |= rule.has(app.role()) ? offered & app.application().bit() : 0;
      int bit = app.application().bit();
      NoticeApplication notices = app.notices();
      if (notices != null && (notices.assumed ? (offered & bit) == 0 : (deliverable & bit) != 0)) {
        peers.client().reaches(id, notices.exceptionKey);
      }
    }
    relayed.clear();
    rule.applications().stream().filter(remote::offers).forEach(relayed::add);
    var description =
        new AgentMetrics.OpenPeer(
            remote.host(), remote.realm(), rule.has(Role.RELAY) || remote.relay(), tls, false);
    peers.ways().setRelay(origin.hostKey(), description.relay());
    var screen = new Screen(remote.host(), rule, peers.settings(), this::onBreach);
    screened = screen.isNeeded();
    freeDiameter = remote.product().equals("freeDiameter");
    host = remote.host();
    peerKey = origin.hostKey();
    metrics = peers.metrics().forPeer(host);
    opened = new Opened(remote, origin, description, screen);
    listLacking(origin.hostKey());
    peer.setStrictWatchdog(rule.strictWatchdog());
    peer.setWatchdogNanos(peers.localNode().watchdogNanos());
    revise();
    routeRecord = new MessageWriter().putText(Avp.ROUTE_RECORD, remote.host()).toBytes();
  }

  private void listLacking(long hostKey) {
    lacking.forEach(code -> peers.ways().remove(code, this));
    lacking =
        peers.settings().routes().stream()
            .filter(route -> route.leadsTo(host()))
            .flatMap(route -> route.applications().stream())
            .distinct()
            .filter(each ->
                !(Route.isOfHss(each)
                    ? has(Role.HSS) && opened().remote.offers(each)
                    : relays(each)))
            .map(each -> Ways.asLacking(hostKey, each))
            .toList();
    lacking.forEach(code -> peers.ways().add(code, this));
  }

  private void onBreach(String line) {
    breaches++;
    peers.metrics().count(AgentMetrics.Event.SCREENED);
    peers.log().add(line);
  }

  private Opened opened() {
    return Objects.requireNonNull(opened, NOT_OPEN);
  }
}
