package io.kestrel.agent.peers;

import io.kestrel.agent.messages.Handler;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.agent.watch.PeerMetrics;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.diameter.peer.Peer;
import io.kestrel.diameter.peer.RemoteNode;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ToNode;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One Diameter connection: who is on it, what they may do, and what we await from them. */
public final class PeerLink implements Peer.Handler {
  private static final long REFUSAL_LINE_NANOS = 60_000_000_000L;

  private final Peers peers;
  private final long id;
  private final Connection connection;
  private final Peer peer;
  private final DeliveryWatch delivery;
  private final String expectedHost;
  private final RequestFields fields = new RequestFields();
  private final AwaitedAnswers awaited = new AwaitedAnswers();
  private final Origins origins;
  private @Nullable Opened opened;
  private @Nullable Origin lastOrigin;
  private long refusalLoggedNanos;
  private int inFlight;
  private boolean wasHeldUp;
  private boolean refused;
  private boolean gone;
  private byte[] routeRecord = new byte[0];

  private record Opened(
      RemoteNode remote, Origin origin, PeerMetrics metrics, AgentMetrics.OpenPeer description) {}

  /** {@code expectedHost} is who we dialled, or empty. */
  PeerLink(
      Peers peers, long id, Connection connection, String expectedHost, RandomGenerator random) {
    this.peers = peers;
    this.id = id;
    this.connection = connection;
    this.expectedHost = expectedHost;
    origins = new Origins(peers, id);
    peer = new Peer(connection, peers.localNode(), this, peers::nowNanos, random);
    delivery = new DeliveryWatch(connection, peers.nowNanos());
    refusalLoggedNanos = peers.nowNanos() - REFUSAL_LINE_NANOS;
  }

  public long id() {
    return id;
  }

  /** The peer's own Origin-Host. */
  public String host() {
    return opened().remote.host();
  }

  /** The peer itself, in the realm that it last named. */
  public Host peerHost() {
    return origins.peerHost();
  }

  public boolean has(Role role) {
    return opened().origin.rule().has(role);
  }

  public PeerMetrics metrics() {
    return opened().metrics;
  }

  public RequestFields fields() {
    return fields;
  }

  /** The sender of the request in hand. The nodes learn that this connection leads there. */
  public Origin origin() {
    Origin origin = lastOrigin;
    if (origin == null
        || !origin.host().name().equals(fields.originHost())
        || !origin.host().realm().equals(fields.originRealm())) {
      origin = origins.of(fields, opened().origin, opened().description.tls());
      lastOrigin = origin;
    }
    return origin;
  }

  /** The Route-Record AVP for a request that came this way. */
  public byte[] routeRecord() {
    return routeRecord;
  }

  public boolean isGone() {
    return gone;
  }

  /** Checks that both the sender and any relay in between may use an application. */
  public void authorise(Origin origin, Application application) {
    Role role = Handler.roleFor(application);
    if (!origin.rule().has(role) || !has(role)) {
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
  }

  /** Counts a request as under way, which holds off a graceful close. */
  public void begin() {
    inFlight++;
  }

  public void end() {
    inFlight--;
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

  /** Names a host that has refused a notice, at most once a minute. */
  public void onRefusal(Host host, Command command, Result result) {
    if (peers.nowNanos() - refusalLoggedNanos >= REFUSAL_LINE_NANOS) {
      refusalLoggedNanos = peers.nowNanos();
      peers
          .log()
          .add(
              "Peer %s refused our %s with %s"
                  .formatted(
                      host.name(),
                      command.abbreviation(),
                      result.equals(Result.NONE) ? "no result" : result));
    }
  }

  /** Whether a request of ours can go out now. */
  public boolean takes(Application application) {
    return takes(application, false);
  }

  boolean takes(Application application, boolean evenIfBehind) {
    return peer.isOpen()
        && (evenIfBehind || connection.isWritable())
        && !awaited.isFull()
        && opened().remote.applications().contains(application);
  }

  public int nextHopByHopId() {
    return peer.nextHopByHopId();
  }

  /** Notes a request that is being sent. {@code done} gets its answer, or null if none comes. */
  public void await(Message request, long subscriber, Consumer<@Nullable Message> done) {
    peers.traces().offer(subscriber, host(), false, request.bytes(), request.offset());
    awaited.add(request, subscriber, peers.nowNanos(), done);
  }

  /** Whether the host is the peer, or has been seen behind it. */
  public boolean leadsTo(long hostKey) {
    return origins.has(hostKey);
  }

  public void noteMme(Origin origin) {
    origins.noteMme(origin);
  }

  /** The MMEs here: those that have sent a ULR, and the peer if it speaks S6a and is no relay. */
  public List<Host> mmes() {
    RemoteNode remote = opened().remote;
    boolean direct =
        has(Role.MME) && !remote.relay() && remote.applications().contains(Application.S6A);
    return origins.mmes(origin -> direct && origin.hostKey() == opened().origin.hostKey());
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
  public void onOpen(RemoteNode remote) {
    adopt(remote);
    connection.limitDelivery(peers.client().timings().deliveryNanos());
    peers.log().add("Peer " + remote.host() + " is up");
  }

  @Override
  public void onMessage(Message message, long arrivedNanos) {
    if (message.isRequest()) {
      if (isHeldUp()) {
        peers.metrics().count(AgentMetrics.Event.HELD_UP);
      }
      peers.onRequest(this, message, arrivedNanos);
      return;
    }
    AwaitedAnswers.Awaited request = awaited.find(message);
    if (request != null) {
      peer.onAnswered(request.sentNanos);
      metrics()
          .record(message.command(), Result.orNone(message), peers.nowNanos() - request.sentNanos);
      peers.traces().offer(request.subscriber, host(), true, message.bytes(), message.offset());
      awaited.end(request, message);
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
    return opened().description;
  }

  void poll() {
    peer.poll();
    if (opened != null && peers.sendsAway(host())) {
      peer.disconnect(CutOff.REASON);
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
    awaited.expire(peers.nowNanos());
    watchDelivery();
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
      adopt(opened.remote);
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
    if (certified.isEmpty()) {
      return rule.requireTls() ? "it must use TLS, with a certificate for its name" : "";
    }
    return certified.stream().anyMatch(host::equalsIgnoreCase)
        ? ""
        : "its certificate has other names";
  }

  private void adopt(RemoteNode remote) {
    PeerRule rule = Objects.requireNonNull(peers.settings().ruleFor(remote.host()));
    Origin origin = origins.adopt(new Host(remote.host(), remote.realm()), rule);
    boolean tls = !connection.certifiedNames().isEmpty();
    var description = new AgentMetrics.OpenPeer(remote.host(), remote.realm(), remote.relay(), tls);
    opened = new Opened(remote, origin, peers.metrics().forPeer(remote.host()), description);
    peer.setStrictWatchdog(rule.strictWatchdog());
    lastOrigin = null;
    routeRecord = new MessageWriter().putText(Avp.ROUTE_RECORD, remote.host()).toBytes();
    if (remote.relay() && rule.has(Role.RELAY)) {
      peers.client().reaches(id, ToNode.Reaches.ANY_HOST);
    }
  }

  private Opened opened() {
    return Objects.requireNonNull(opened, "the capabilities exchange comes first");
  }
}
