package io.kestrel.agent;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides where each request is served, and relays those that are not ours (RFC 6733 6.1). */
final class Router {
  private static final int MAX_RELAYED_BYTES = 16 << 20;
  private static final EnumSet<Command> FROM_AN_HSS =
      EnumSet.of(
          Command.CANCEL_LOCATION,
          Command.INSERT_SUBSCRIBER_DATA,
          Command.DELETE_SUBSCRIBER_DATA,
          Command.RESET,
          Command.ALERT_SERVICE_CENTRE);

  /** The answer to a relayed request; empty if there was none. */
  record Outcome(byte[] answer) {
    static final Outcome UNDELIVERED = new Outcome(new byte[0]);
  }

  /** Takes a request to the first of some hosts that can be reached, from whichever thread. */
  interface Relay {
    void relay(List<String> hosts, byte[] request, Consumer<Outcome> done);
  }

  private final MessageWriter out = new MessageWriter();
  private final Peers peers;
  private final Transactions transactions;
  private final Relay relay;
  private int relayedBytes;

  Router(Peers peers, Transactions transactions, Relay relay) {
    this.peers = peers;
    this.transactions = transactions;
    this.relay = relay;
  }

  void onRequest(PeerLink link, Message request, long arrivedNanos) {
    if (request.command() == Command.UNKNOWN) {
      throw new DiameterException(Result.COMMAND_UNSUPPORTED);
    }
    RequestFields fields = link.fields();
    Envelope envelope = new Envelope(request);
    try {
      fields.read(request, envelope);
      peers
          .traces()
          .offer(fields.subscriber(), link.host(), true, request.bytes(), request.offset());
      List<String> hosts = nextHops(link, request.command(), fields);
      if (hosts.isEmpty()) {
        transactions.serve(
            link,
            link.origin(),
            envelope,
            request,
            arrivedNanos,
            elsewhere(link, envelope, request));
      } else if (request.isProxiable()) {
        forward(link, envelope, request.command(), relayed(link, request), hosts);
      } else {
        throw new DiameterException(Result.UNABLE_TO_DELIVER);
      }
    } catch (DiameterException fault) {
      transactions.reject(link, envelope, request.command(), fields.subscriber(), fault);
    }
  }

  /** Sends a relayed request if this thread has a way to the host. */
  boolean send(String host, byte[] bytes, Consumer<Outcome> done) {
    Message request = new Message().wrap(bytes, 0);
    PeerLink link = peers.toward(host, request.command().application());
    if (link == null) {
      return false;
    }
    out.beginLike(request, link.nextHopByHopId()).putAvpsOf(request).end();
    link.connection().send(out);
    link.await(
        request.wrap(out.array(), 0),
        Digits.NONE,
        answer -> done.accept(answer == null ? Outcome.UNDELIVERED : new Outcome(answer.copy())));
    return true;
  }

  /** Where the request goes, by preference; nowhere if it is served here. */
  private List<String> nextHops(PeerLink link, Command command, RequestFields fields) {
    AgentSettings settings = peers.settings();
    for (int i = 0; i < fields.routeRecords().size(); i++) {
      if (settings.isOurHost(fields.routeRecords().get(i))) {
        throw new DiameterException(Result.LOOP_DETECTED);
      }
    }
    if (FROM_AN_HSS.contains(command)) {
      return List.of(targetOfOtherHss(link, fields));
    }
    Route route = route(fields.destinationRealm(), fields.imsi());
    if (route != null) {
      link.authorise(link.origin(), command.application());
      return route.via();
    }
    // Any other Destination-Host in our realm is one that an MME remembered, and is served too.
    if (!settings.servesRealm(fields.destinationRealm())
        && !settings.isOurHost(fields.destinationHost())) {
      throw new DiameterException(Result.REALM_NOT_SERVED);
    }
    return List.of();
  }

  /** Another HSS may speak only of the subscribers that are routed to it. */
  private String targetOfOtherHss(PeerLink link, RequestFields fields) {
    if (!link.has(Role.HSS) || fields.destinationHost().isEmpty()) {
      throw new DiameterException(Result.COMMAND_UNSUPPORTED);
    }
    Route route = route(fields.originRealm(), fields.imsi());
    if (fields.imsi() != Digits.NONE
        && (route == null || route.via().stream().noneMatch(link.host()::equalsIgnoreCase))) {
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    return fields.destinationHost();
  }

  private @Nullable Route route(String realm, long imsi) {
    List<Route> routes = peers.settings().routes();
    String digits = routes.isEmpty() ? "" : Digits.unpack(imsi);
    for (int i = 0; i < routes.size(); i++) {
      if (routes.get(i).matches(realm, digits)) {
        return routes.get(i);
      }
    }
    return null;
  }

  /** A number has no IMSI to route on. If it is not ours, it may be one that has yet to move. */
  private @Nullable Runnable elsewhere(PeerLink link, Envelope envelope, Message request) {
    if (link.fields().imsi() != Digits.NONE || !request.isProxiable()) {
      return null;
    }
    for (Route route : peers.settings().routes()) {
      if (route.realm().isEmpty()) {
        Command command = request.command();
        byte[] bytes = relayed(link, request);
        return () -> forward(link, envelope, command, bytes, route.via());
      }
    }
    return null;
  }

  private byte[] relayed(PeerLink link, Message request) {
    boolean pinnedToUs = peers.settings().isOurHost(link.fields().destinationHost());
    out.beginLike(request, 0);
    for (AvpReader avps = request.avps(); avps.next(); ) {
      if (avps.avp() != Avp.DESTINATION_HOST || !pinnedToUs) {
        out.putAvp(avps);
      }
    }
    return out.putText(Avp.ROUTE_RECORD, link.host()).end().toBytes();
  }

  private void forward(
      PeerLink link, Envelope envelope, Command command, byte[] bytes, List<String> hosts) {
    if (relayedBytes > MAX_RELAYED_BYTES) {
      rejectUndelivered(link, envelope, command);
      return;
    }
    relayedBytes += bytes.length;
    link.begin();
    peers.metrics().count(AgentMetrics.Event.FORWARDED);
    relay.relay(
        hosts,
        bytes,
        outcome -> {
          relayedBytes -= bytes.length;
          link.end();
          if (outcome.answer.length == 0) {
            rejectUndelivered(link, envelope, command);
          } else {
            Message answer = new Message().wrap(outcome.answer, 0);
            out.beginLike(answer, envelope.hopByHopId()).putAvpsOf(answer).end();
            link.connection().send(out);
          }
        });
  }

  private void rejectUndelivered(PeerLink link, Envelope envelope, Command command) {
    transactions.reject(
        link, envelope, command, Digits.NONE, new DiameterException(Result.UNABLE_TO_DELIVER));
  }
}
