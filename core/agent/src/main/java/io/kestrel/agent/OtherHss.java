package io.kestrel.agent;

import io.kestrel.agent.border.HomeNetworks;
import io.kestrel.agent.border.RealmRights;
import io.kestrel.agent.messages.DigitAvps;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.overload.Arrival;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.PeerRule;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.agent.watch.AgentMetrics;
import io.kestrel.client.NodeClient;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.AvpReader;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Provision;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets another HSS speak to our peers, but only of the IMSIs or realm that are routed to it. */
final class OtherHss {
  private final Peers peers;
  private final NodeClient client;
  private final Relay relay;
  private final HssRoutes hssRoutes;
  private final RealmRights realms;

  OtherHss(Peers peers, NodeClient client, Relay relay, HssRoutes hssRoutes) {
    this.hssRoutes = hssRoutes;
    realms = new RealmRights(peers::evidence, client::level);
    this.peers = peers;
    this.client = client;
    this.relay = relay;
  }

  /** Hears of the request in hand as it takes a route. A partner's MME cannot claim IMSIs so. */
  void onRouted(PeerLink link, Origin origin, Route route) {
    RequestFields fields = link.fields();
    if (!route.isByImsi() && link.handler().registersSender() && isOurs(link, origin.rule())) {
      realms.onUlr(fields.imsi(), route.forRealm(fields.destinationRealm()));
    }
  }

  private boolean isOurs(PeerLink link, PeerRule sender) {
    int inHost = link.fields().hostNetwork();
    int named = inHost == Plmn.NO_NETWORK ? Plmn.networkIn(link.fields().originRealm()) : inHost;
    return link.rule().screening() == null
        && sender.screening() == null
        && HomeNetworks.haveHost(named, sender, peers.settings());
  }

  /** Relays the CLR, IDR, DSR, RSR or ALR whose fields the link holds, or throws. */
  void forward(PeerLink link, Message request, Arrival arrival) {
    RequestFields fields = link.fields();
    if (!link.has(Role.HSS) || fields.destinationHost().isEmpty()) {
      throw new DiameterException(Result.COMMAND_UNSUPPORTED);
    }
    fields.requireSound(
        Avp.ORIGIN_HOST,
        Avp.ORIGIN_REALM,
        Avp.DESTINATION_HOST,
        Avp.USER_NAME,
        Avp.USER_IDENTIFIER);
    if (request.command() != Command.RESET && request.command() != Command.ALERT_SERVICE_CENTRE) {
      fields.require(Avp.USER_NAME);
    }
    Route route = routeOf(link, fields, request.applicationId());
    if (route == null
        || !route.leadsTo(link.host())
        || !mayUseName(link, route, fields.originHost())
        || resetsAsPartner(link, route, request)
        || (!route.isByImsi() && !isOfRealm(route, fields, request))) {
      peers
          .log()
          .add(
              "Refused a %s from %s, as %s of %s: no route gives it those subscribers. If they are its own, add them to its route's plmns or numbers"
                  .formatted(
                      request.command().abbreviation(),
                      link.host(),
                      fields.originHost(),
                      fields.originRealm()));
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    if (!route.isByImsi() && !link.maySpeakForHss(fields.originHost())) {
      peers
          .log()
          .add(
              "Refused a %s from %s behind %s: its entry must allow an HSS, and the relay's plmns must cover it"
                  .formatted(request.command().abbreviation(), fields.originHost(), link.host()));
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    if (!link.isWithinOwnRate(arrival)) {
      peers.metrics().count(AgentMetrics.Event.SHED);
      throw relay.shed;
    }
    boolean mayBeOurs = fields.imsi() != Digits.NONE && !route.isByImsi();
    Relayed relayed = hssRoutes.prepare(link, Router.proxiable(request));
    relayed.deadlineNanos -=
        peers.nowNanos() - arrival.arrivedNanos(); // No gate has checked its age.
    if (mayBeOurs) {
      forwardUnlessHeld(relayed, fields.imsi());
    } else {
      link.sequence().add(() -> relay.forward(relayed));
    }
  }

  /**
   * In our name, or that of the HSS that we replace, a Reset covers our own subscribers. Only that
   * HSS may share them. A sender on the default route chooses its realm, which so proves nothing.
   */
  private boolean mayUseName(PeerLink link, Route own, String origin) {
    AgentSettings settings = peers.settings();
    if (origin.equalsIgnoreCase(link.host()) || isReplacedByUs(link.host())) {
      return true;
    }
    String bare = origin.substring(0, Plmn.lengthOf(origin));
    return !settings.isOurHost(bare)
        && !isReplacedByUs(bare)
        && (settings.routes().contains(own) || !HomeNetworks.haveName(origin, settings));
  }

  private boolean isReplacedByUs(String hss) {
    return peers.settings().routes().stream()
        .anyMatch(route -> route.isByImsi() && route.leadsTo(hss));
  }

  /**
   * The route of the IMSI, or else that of the Origin-Realm. An RSR, or an ALR for a number, may
   * also come from any HSS that has some of our IMSIs.
   */
  private @Nullable Route routeOf(PeerLink link, RequestFields fields, int application) {
    List<Route> routes = peers.settings().routes();
    return routes.stream()
        .filter(each ->
            HssRoutes.fits(
                each, peers.settings(), application, fields.originRealm(), fields.imsi()))
        .map(each ->
            each.isDefault()
                ? RealmRights.narrow(each, fields.originRealm(), application, routes)
                : each)
        .reduce((first, next) -> next.isByImsi() && !first.isByImsi() ? next : first)
        .or(() ->
            routes.stream()
                .filter(each ->
                    fields.imsi() == Digits.NONE && each.isByImsi() && each.leadsTo(link.host()))
                .findFirst())
        .orElse(null);
  }

  /** The HSS that we replace, and one on the default route, may use no other partner's name. */
  private boolean resetsAsPartner(PeerLink link, Route own, Message request) {
    String origin = link.fields().originHost();
    return request.command() == Command.RESET
        && (own.isByImsi() || !peers.settings().routes().contains(own))
        && peers.settings().routes().stream()
            .anyMatch(route ->
                !route.isByImsi()
                    && !route.leadsTo(link.host())
                    && RealmRights.hasHost(route, origin));
  }

  private boolean isOfRealm(Route route, RequestFields fields, Message request) {
    AgentSettings settings = peers.settings();
    if (request.command() == Command.RESET) {
      for (AvpReader prefixes = request.avps(); prefixes.find(Avp.USER_ID); ) {
        if (!realms.hasImsi(route, DigitAvps.text(prefixes), settings)) {
          return false;
        }
      }
      return RealmRights.hasHost(route, fields.originHost());
    }
    return (fields.imsi() == Digits.NONE || realms.hasImsi(route, fields.imsi(), settings))
        && (request.command() != Command.ALERT_SERVICE_CENTRE || alertsForItsOwn(route, request));
  }

  private boolean alertsForItsOwn(Route route, Message alr) {
    AvpReader user = alr.avps();
    return (!user.find(Avp.USER_IDENTIFIER) || hasNumbers(route, user.group()))
        && hasNumbers(route, alr.avps());
  }

  /** Each counts, since we cannot know which of two a centre would read. */
  private boolean hasNumbers(Route route, AvpReader avps) {
    while (avps.find(Avp.MSISDN)) {
      if (!realms.hasNumber(route, DigitAvps.number(avps), peers.settings())) {
        return false;
      }
    }
    return true;
  }

  /** Any replica can tell. What the HSS sends next waits, or a ULA would overtake this CLR. */
  private void forwardUnlessHeld(Relayed relayed, long imsi) {
    if (client.inFlight() >= peers.settings().limits().maxInFlight()) {
      throw new DiameterException(Result.UNABLE_TO_DELIVER);
    }
    relayed.sender().begin();
    Consumer<Runnable> place = relayed.sender().sequence().reserve();
    client.call(
        new Provision.Get(imsi, false),
        client.nowNanos(),
        answer -> place.accept(() -> onLookedUp(relayed, answer)));
  }

  private void onLookedUp(Relayed relayed, Answer answer) {
    relayed.sender().end();
    switch (answer) {
      case Answer.Missing _ -> relay.forward(relayed);
      case Answer.Found _ ->
          relay.refuse(relayed, new DiameterException(Result.AUTHORIZATION_REJECTED));
      default -> relay.refuse(relayed, new DiameterException(Result.UNABLE_TO_DELIVER));
    }
  }
}
