package io.kestrel.agent;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.messages.Heading;
import io.kestrel.agent.overload.Admission;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.routing.RouteTable;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.diameter.Application;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Envelope;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Relays the requests of the applications in a peer's entry, with no dictionary (RFC 6733 6.1). */
final class Forwarder {
  /**
   * All these applications share one gate. It paces them, and each host bounds what is under way.
   */
  static final int GATE = 0;

  /** A loop through relays that record nothing of us still ends. */
  private static final int MAX_HOPS = 16;

  private final Heading heading = new Heading();
  private final Envelope envelope = new Envelope();
  private final Peers peers;
  private final Admission admission;
  private final RouteTable table;
  private final Relay relay;
  private final Rejections rejections;

  Forwarder(
      Peers peers, Admission admission, RouteTable table, Relay relay, Rejections rejections) {
    this.peers = peers;
    this.admission = admission;
    this.table = table;
    this.relay = relay;
    this.rejections = rejections;
  }

  /** Screens a request and relays it. Returns false if it is left for this HSS to serve. */
  boolean takes(PeerLink link, Message request, Arrival arrival) {
    try {
      heading.read(request, envelope.open(request));
      if (link.isScreened() && !arrival.hasWaited() && !link.screen().passes(request, heading)) {
        throw new DiameterException(Result.AUTHORIZATION_REJECTED);
      }
      return link.relays(request.applicationId()) && relays(link, request, arrival);
    } catch (DiameterException fault) {
      rejections.reject(link, Envelope.of(request), request, fault);
      return true;
    }
  }

  /** Whether screening has nothing to say of the request that it has just left to this HSS. */
  boolean hasNoObjection(PeerLink link, Message request) {
    return !link.isScreened() || link.screen().hasNoObjection(request, heading);
  }

  static void refuseLoop(List<String> routeRecords, AgentSettings settings) {
    for (int i = 0; i < routeRecords.size(); i++) {
      if (i == MAX_HOPS || settings.isOurHost(routeRecords.get(i))) {
        throw new DiameterException(Result.LOOP_DETECTED);
      }
    }
  }

  private boolean relays(PeerLink link, Message request, Arrival arrival) {
    AgentSettings settings = peers.settings();
    RouteTable.Entry route = table.find(request, heading);
    boolean namesUs = settings.isOurHost(heading.destinationHost());
    boolean namesOther = !namesUs && !heading.destinationHost().isEmpty();
    Application served = Application.find(request.applicationId());
    if (served != null
        && peers.applications().of(served).isOffered(settings)
        && isOursToServe(request, route, namesUs || staysAtHome(link, served, route), namesOther)) {
      return false;
    }
    refuseLoop(heading.routeRecords(), settings);
    Origin origin = link.authorise(heading, request.applicationId());
    if (route == null && !namesOther) {
      throw new DiameterException(Result.REALM_NOT_SERVED);
    }
    switch (admission.admitToRoute(
        origin.sender(),
        origin.rule().maxRequestsPerSecond(),
        GATE,
        Handler.Work.QUERY,
        Router.proxiable(request),
        heading.priorityOr(settings.limits().defaultPriority()),
        arrival)) {
      case SERVE -> {
        Relayed relayed = relay.prepare(Relayed.Purpose.APPLICATION, link, request, namesUs);
        relay.onHeard(link, origin, request.applicationId());
        relayed.itinerary.open(
            request.applicationId(), heading.destinationRealmKey(), heading.offersDoic());
        if (namesOther) {
          relayed.itinerary.name(heading.destinationHost(), heading.destinationHostKey());
          relay.recallCarrier(relayed, heading.destinationHost(), request.applicationId());
        }
        if (route != null) {
          relayed.itinerary.follow(route);
          relayed.hidesDoic = route.route().offerDoic() && !heading.offersDoic();
        }
        if (relayed.hidesDoic) {
          Admission.putFeatures(relayed.request);
          relayed.request.end();
        }
        relay.forward(relayed);
      }
      case WAIT -> link.begin();
      case REFUSE -> {
        peers.metrics().count(AgentMetrics.Event.SHED);
        rejections.reject(link, envelope, request, relay.shed);
      }
    }
    return true;
  }

  /** A default route takes no realm of ours from a peer that we serve. */
  private boolean staysAtHome(PeerLink link, Application served, RouteTable.@Nullable Entry route) {
    return route != null
        && route.route().isDefault()
        && peers.settings().servesRealm(heading.destinationRealm())
        && link.has(peers.applications().of(served).role());
  }

  /** Of an application that we serve, only what a route takes or an HSS sends to a host goes on. */
  private static boolean isOursToServe(
      Message request, RouteTable.@Nullable Entry route, boolean isForUs, boolean namesOther) {
    return request.command().isFromHss() ? !namesOther : route == null || isForUs;
  }
}
