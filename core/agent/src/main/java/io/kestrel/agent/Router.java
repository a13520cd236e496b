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
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides whether a request is served here, relayed or rejected (RFC 6733 6.1). */
final class Router {
  private static final EnumSet<Command> FROM_AN_HSS =
      EnumSet.of(
          Command.CANCEL_LOCATION,
          Command.INSERT_SUBSCRIBER_DATA,
          Command.DELETE_SUBSCRIBER_DATA,
          Command.RESET,
          Command.ALERT_SERVICE_CENTRE);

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
      List<String> hosts = nextHops(link, request.command(), fields);
      if (hosts.isEmpty()) {
        transactions.serve(link, request, arrival, elsewhere(link, request));
      } else if (request.isProxiable()) {
        relay.prepare(link, request).accept(hosts);
      } else {
        throw new DiameterException(Result.UNABLE_TO_DELIVER);
      }
    } catch (DiameterException fault) {
      transactions.reject(link, envelope, request.command(), fields.subscriber(), fault);
    }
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

  /** A number has no IMSI to route on, until our own subscribers have been asked. */
  private Transaction.@Nullable Elsewhere elsewhere(PeerLink link, Message request) {
    if (link.fields().imsi() != Digits.NONE || !request.isProxiable()) {
      return null;
    }
    for (Route first : peers.settings().routes()) {
      if (first.realm().isEmpty()) {
        String realm = link.fields().destinationRealm();
        var prepared = relay.prepare(link, request);
        return imsi -> {
          // A number that is not ours may be one that has yet to move.
          Route route = imsi == Digits.NONE ? first : route(realm, imsi);
          if (route != null) {
            prepared.accept(route.via());
          }
          return route != null;
        };
      }
    }
    return null;
  }
}
