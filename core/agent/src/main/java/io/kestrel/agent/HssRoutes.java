package io.kestrel.agent;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Admission;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.peers.RelayListener;
import io.kestrel.agent.routing.RouteTable;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.Message;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Hashes;
import io.kestrel.protocol.Host;
import io.kestrel.protocol.ServiceCentre;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends S6a and S6c requests on to another HSS, and that one's on to our peers. */
final class HssRoutes {
  private final Peers peers;
  private final Transactions transactions;
  private final Admission admission;
  private final RouteTable table;
  private final Relay relay;
  private final RelayListener listener;

  HssRoutes(
      Peers peers,
      Transactions transactions,
      Admission admission,
      RouteTable table,
      Relay relay,
      RelayListener listener) {
    this.peers = peers;
    this.transactions = transactions;
    this.admission = admission;
    this.table = table;
    this.relay = relay;
    this.listener = listener;
  }

  /** Sends the request in hand along one of the routes, when that has room for it. */
  void forward(PeerLink link, Origin origin, Message request, Arrival arrival, int route) {
    int gate = Forwarder.GATE + 1 + route;
    switch (admission.admitToRoute(
        origin.sender(),
        origin.rule().maxRequestsPerSecond(),
        gate,
        transactions.workOf(request.command()),
        request,
        link.fields().priorityOr(peers.settings().limits().defaultPriority()),
        arrival)) {
      case SERVE -> {
        RouteTable.Entry entry = table.toHss().get(route);
        Relayed relayed = prepare(link, request);
        relay.onHeard(link, origin, request.applicationId());
        relayed.watcher = listener.onRouted(link, origin, entry.route());
        relayed.gate = admission.routeGate(gate);
        relayed.gate.enter();
        forward(relayed, entry, link.fields().destinationHost());
      }
      case WAIT -> link.begin();
      case REFUSE -> {
        peers.metrics().count(AgentMetrics.Event.SHED);
        transactions.reject(
            link, transactions.next().envelope, request, link.fields().subscriber(), relay.shed);
      }
    }
  }

  /** The position of the first route that fits, or -1. */
  static int find(AgentSettings settings, int application, String realm, long imsi) {
    List<Route> routes = settings.routes();
    for (int i = 0; i < routes.size(); i++) {
      if (fits(routes.get(i), settings, application, realm, imsi)) {
        return i;
      }
    }
    return -1;
  }

  /** A default route takes no realm of ours. */
  static boolean fits(
      Route route, AgentSettings settings, int application, String realm, long imsi) {
    return route.carries(application)
        && route.matches(realm, imsi, Digits.NONE)
        && (!route.isDefault() || (!settings.servesRealm(realm) && Route.isName(realm)));
  }

  /** A number has no IMSI to route on, until our own subscribers have been asked. */
  Transaction.@Nullable Elsewhere elsewhere(PeerLink link, Message request) {
    if (link.fields().imsi() != Digits.NONE || !request.isProxiable()) {
      return null;
    }
    List<Route> routes = peers.settings().routes();
    for (int i = 0; i < routes.size(); i++) {
      if (routes.get(i).isByImsi() && routes.get(i).carries(request.applicationId())) {
        return new ByNumber(link, request, i);
      }
    }
    return null;
  }

  /** Copies the request in hand, in either direction. */
  Relayed prepare(PeerLink link, Message request) {
    RequestFields fields = link.fields();
    boolean fromHss = request.command().isFromHss();
    Relayed relayed =
        relay.prepare(
            fromHss ? Relayed.Purpose.FROM_HSS : Relayed.Purpose.TO_HSS,
            link,
            request,
            peers.settings().isOurHost(fields.destinationHost()));
    relayed.itinerary.open(
        request.applicationId(),
        Hashes.hostKey(fields.destinationRealm()),
        fields.has(Avp.OC_SUPPORTED_FEATURES));
    if (fromHss || request.command() == Command.UPDATE_LOCATION) {
      String mme = fromHss ? fields.destinationHost() : fields.originHost();
      relayed.subject = Hashes.mix(fields.imsi()) + Hashes.hostKey(mme);
    }
    if (fromHss) {
      relayed.itinerary.name(fields.destinationHost(), Hashes.hostKey(fields.destinationHost()));
    }
    return relayed;
  }

  /** RFC 6733 6.1.5. A name leads to no HSS but the route's own. */
  private void forward(Relayed relayed, RouteTable.Entry entry, String named) {
    if (!named.isEmpty() && entry.route().leadsTo(named)) {
      relayed.itinerary.name(named, Hashes.hostKey(named));
    }
    relayed.itinerary.follow(entry);
    relay.forward(relayed);
  }

  /** It keeps to the routes as they were when the request came. */
  private final class ByNumber implements Transaction.Elsewhere {
    private final AgentSettings settings = peers.settings();
    private final List<RouteTable.Entry> entries = table.toHss();
    private final Relayed prepared;
    private final int application;
    private final int first;
    private final String realm;
    private final String named;
    private final long number;
    private final String sender;
    private final String sendersRealm;
    private final long waitingAddress;

    ByNumber(PeerLink link, Message request, int first) {
      this.first = first;
      prepared = prepare(link, request);
      application = request.applicationId();
      realm = link.fields().destinationRealm();
      named = link.fields().destinationHost();
      number = link.fields().msisdn();
      sender = link.fields().originHost();
      sendersRealm = link.fields().originRealm();
      waitingAddress = link.handler().waitingAddress();
    }

    /** A number that is not ours may be one that has yet to move. */
    @Override
    public boolean takes(long imsi) {
      return imsi == Digits.NONE || find(settings, application, realm, imsi) >= 0;
    }

    @Override
    public void forward(long imsi) {
      ServiceCentre waiting =
          waitingAddress == Digits.NONE
              ? null
              : new ServiceCentre(new Host(sender, sendersRealm), waitingAddress);
      prepared.watcher = listener.onRoutedByNumber(number, imsi, waiting);
      HssRoutes.this.forward(
          prepared,
          entries.get(imsi == Digits.NONE ? first : find(settings, application, realm, imsi)),
          named);
    }
  }
}
