package io.kestrel.agent;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a request is served here, relayed or rejected (RFC 6733 6.1). */
final class Router {
  private static final int NO_ROUTE = -1;
  private final Arrival latest = new Arrival();
  private final Peers peers;
  private final Transactions transactions;
  private final Relay relay;

  Router(Peers peers, Transactions transactions, Relay relay) {
    this.peers = peers;
    this.transactions = transactions;
    this.relay = relay;
  }

  void onRequest(PeerLink link, Message request, long arrivedNanos) {
    if (request.command() == Command.UNKNOWN) {
      throw new DiameterException(Result.COMMAND_UNSUPPORTED);
    }
    dispatch(
        link,
        request,
        latest.of(arrivedNanos, peers.nowNanos(), link.echoNanos(), link.isHeldUp()));
  }

  /** Takes a request back after its wait at a gate. It is dropped if its connection has gone. */
  void onTurn(long connection, Message request, Arrival arrival) {
    PeerLink link = peers.find(connection);
    if (link != null) {
      link.end();
      dispatch(link, request, arrival);
    }
  }

  private void dispatch(PeerLink link, Message request, Arrival arrival) {
    RequestFields fields = link.fields();
    Envelope envelope = transactions.next().envelope.open(request);
    try {
      fields.read(request, envelope);
      if (!arrival.hasWaited()) {
        peers
            .traces()
            .offer(fields.subscriber(), link.host(), true, request.bytes(), request.offset());
      }
      direct(link, request, arrival);
    } catch (DiameterException fault) {
      transactions.reject(link, envelope, request.command(), fields.subscriber(), fault);
    }
  }

  private void direct(PeerLink link, Message request, Arrival arrival) {
    AgentSettings settings = peers.settings();
    RequestFields fields = link.fields();
    for (int i = 0; i < fields.routeRecords().size(); i++) {
      if (settings.isOurHost(fields.routeRecords().get(i))) {
        throw new DiameterException(Result.LOOP_DETECTED);
      }
    }
    if (request.command().isFromHss()) {
      String target = targetOfOtherHss(link, fields);
      relay.forward(relay.prepare(link, proxiable(request)), List.of(target));
      return;
    }
    int route = route(fields.destinationRealm(), fields.imsi());
    if (route != NO_ROUTE) {
      link.authorise(link.origin(), request.command().application());
      relay.forwardOnRoute(link, proxiable(request), arrival, route);
    } else if (settings.servesRealm(fields.destinationRealm())
        || settings.isOurHost(fields.destinationHost())) {
      // Any other Destination-Host in our realm is one that an MME remembered, and is served too.
      transactions.serve(link, request, arrival, elsewhere(link, request));
    } else {
      throw new DiameterException(Result.REALM_NOT_SERVED);
    }
  }

  private static Message proxiable(Message request) {
    if (!request.isProxiable()) {
      throw new DiameterException(Result.UNABLE_TO_DELIVER);
    }
    return request;
  }

  /** Another HSS may speak only of the subscribers that are routed to it. */
  private String targetOfOtherHss(PeerLink link, RequestFields fields) {
    if (!link.has(Role.HSS) || fields.destinationHost().isEmpty()) {
      throw new DiameterException(Result.COMMAND_UNSUPPORTED);
    }
    if (fields.imsi() != Digits.NONE
        && !leadsTo(route(fields.originRealm(), fields.imsi()), link)) {
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    return fields.destinationHost();
  }

  private boolean leadsTo(int route, PeerLink link) {
    List<String> via = route == NO_ROUTE ? List.of() : via(route);
    for (int i = 0; i < via.size(); i++) {
      if (via.get(i).equalsIgnoreCase(link.host())) {
        return true;
      }
    }
    return false;
  }

  /** The position of the first route that matches. */
  private int route(String realm, long imsi) {
    List<Route> routes = peers.settings().routes();
    for (int i = 0; i < routes.size(); i++) {
      if (routes.get(i).matches(realm, imsi)) {
        return i;
      }
    }
    return NO_ROUTE;
  }

  private List<String> via(int route) {
    return peers.settings().routes().get(route).via();
  }

  /** A number has no IMSI to route on, until our own subscribers have been asked. */
  private Transaction.@Nullable Elsewhere elsewhere(PeerLink link, Message request) {
    if (link.fields().imsi() != Digits.NONE || !request.isProxiable()) {
      return null;
    }
    for (Route first : peers.settings().routes()) {
      if (first.realm().isEmpty()) {
        String realm = link.fields().destinationRealm();
        Relayed prepared = relay.prepare(link, request);
        return imsi -> {
          // A number that is not ours may be one that has yet to move.
          int route = route(realm, imsi);
          boolean relayed = imsi == Digits.NONE || route != NO_ROUTE;
          if (relayed) {
            relay.forward(prepared, imsi == Digits.NONE ? first.via() : via(route));
          }
          return relayed;
        };
      }
    }
    return null;
  }
}
