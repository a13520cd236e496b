package io.kestrel.agent;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Route;
import io.kestrel.diameter.Avp;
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
  private static final Avp[] GUARDED = {
    Avp.ORIGIN_HOST, Avp.ORIGIN_REALM, Avp.USER_NAME, Avp.USER_IDENTIFIER
  };

  private final Arrival latest = new Arrival();
  private final Peers peers;
  private final Transactions transactions;
  private final Relay relay;
  private final OtherHss otherHss;

  Router(Peers peers, Transactions transactions, Relay relay, OtherHss otherHss) {
    this.otherHss = otherHss;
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
    if (transactions.setsAside(link, request, arrival)) {
      return;
    }
    RequestFields fields = link.fields();
    Envelope envelope = transactions.next().envelope.open(request);
    try {
      link.read(request, envelope);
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
      otherHss.forward(link, request);
      return;
    }
    int route = route(settings.routes(), fields.destinationRealm(), fields.imsi());
    if (route != NO_ROUTE) {
      // The next hop must read what our guards have read.
      fields.requireSound(GUARDED);
      Origin origin = transactions.authorise(link, request.command());
      otherHss.onRouted(link, origin, settings.routes().get(route));
      relay.forwardOnRoute(link, origin, proxiable(request), arrival, route);
    } else if (settings.servesRealm(fields.destinationRealm())
        || settings.isOurHost(fields.destinationHost())) {
      // Any other Destination-Host in our realm is one that an MME remembered, and is served too.
      transactions.serve(link, request, arrival, elsewhere(link, request));
    } else {
      throw new DiameterException(Result.REALM_NOT_SERVED);
    }
  }

  static Message proxiable(Message request) {
    if (!request.isProxiable()) {
      throw new DiameterException(Result.UNABLE_TO_DELIVER);
    }
    return request;
  }

  /** The position of the first route that matches. */
  private static int route(List<Route> routes, String realm, long imsi) {
    for (int i = 0; i < routes.size(); i++) {
      if (routes.get(i).matches(realm, imsi, Digits.NONE)) {
        return i;
      }
    }
    return NO_ROUTE;
  }

  /** A number has no IMSI to route on, until our own subscribers have been asked. */
  private Transaction.@Nullable Elsewhere elsewhere(PeerLink link, Message request) {
    if (link.fields().imsi() != Digits.NONE || !request.isProxiable()) {
      return null;
    }
    List<Route> routes = peers.settings().routes();
    for (Route first : routes) {
      if (first.isByImsi()) {
        String realm = link.fields().destinationRealm();
        Relayed prepared = relay.prepare(link, request);
        long number = link.fields().msisdn();
        return new Transaction.Elsewhere() {
          @Override
          public boolean takes(long imsi) {
            // A number that is not ours may be one that has yet to move.
            return imsi == Digits.NONE || route(routes, realm, imsi) != NO_ROUTE;
          }

          @Override
          public void forward(long imsi) {
            Route route = imsi == Digits.NONE ? first : routes.get(route(routes, realm, imsi));
            relay.forwardByNumber(prepared, route, number, imsi);
          }
        };
      }
    }
    return null;
  }
}
