package io.kestrel.agent;

import io.kestrel.agent.messages.RequestFields;
import io.kestrel.agent.messages.ServingNetworks;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.peers.Peers;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.settings.Role;
import io.kestrel.agent.settings.Route;
import io.kestrel.client.NodeClient;
import io.kestrel.diameter.Avp;
import io.kestrel.diameter.Command;
import io.kestrel.diameter.DiameterException;
import io.kestrel.diameter.Message;
import io.kestrel.diameter.Result;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Refusal;
import java.util.List;

/** Lets another HSS speak to our peers, but only of the subscribers that are routed to it. */
final class OtherHss {
  private final Peers peers;
  private final NodeClient client;
  private final Relay relay;

  OtherHss(Peers peers, NodeClient client, Relay relay) {
    this.peers = peers;
    this.client = client;
    this.relay = relay;
  }

  /** Relays the CLR, IDR, DSR, RSR or ALR whose fields the link holds, or throws. */
  void forward(PeerLink link, Message request) {
    RequestFields fields = link.fields();
    if (!link.has(Role.HSS) || fields.destinationHost().isEmpty()) {
      throw new DiameterException(Result.COMMAND_UNSUPPORTED);
    }
    fields.requireSound(Avp.ORIGIN_HOST, Avp.DESTINATION_HOST, Avp.USER_NAME, Avp.USER_IDENTIFIER);
    if (request.command() != Command.RESET && request.command() != Command.ALERT_SERVICE_CENTRE) {
      fields.require(Avp.USER_NAME);
    }
    // In our name, a Reset would cover our own subscribers.
    String origin = fields.originHost();
    authorise(!peers.settings().isOurHost(origin) || origin.equalsIgnoreCase(link.host()));
    boolean mayBeOurs = fields.imsi() != Digits.NONE && mayBeOurs(link, fields);
    Relayed relayed = relay.prepare(link, Router.proxiable(request));
    List<String> target = List.of(fields.destinationHost());
    if (mayBeOurs) {
      forwardUnlessHeld(relayed, target, fields.imsi());
    } else {
      relay.forward(relayed, target);
    }
  }

  /** Throws unless a route gives the IMSI to this peer. That of a realm names no IMSIs. */
  private boolean mayBeOurs(PeerLink link, RequestFields fields) {
    AgentSettings settings = peers.settings();
    long imsi = fields.imsi();
    Route route =
        settings.routes().stream()
            .filter(each -> each.matches(fields.originRealm(), imsi))
            .reduce((first, next) -> next.isByImsi() && !first.isByImsi() ? next : first)
            .orElse(null);
    if (route == null || !route.leadsTo(link.host())) {
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
    if (route.isByImsi()) {
      return false;
    }
    authorise(!ServingNetworks.isOfOurs(imsi, settings));
    // A look-up would put each CLR behind the ULA that follows it.
    return !ServingNetworks.isOfRealm(imsi, route.realm());
  }

  private void forwardUnlessHeld(Relayed relayed, List<String> target, long imsi) {
    if (client.inFlight() >= peers.settings().limits().maxInFlight()) {
      throw new DiameterException(Result.UNABLE_TO_DELIVER);
    }
    relayed.sender.begin();
    client.call(
        Transactions.lookUp(imsi, Digits.NONE),
        client.nowNanos(),
        answer -> {
          relayed.sender.end();
          if (Refusal.USER_UNKNOWN.matches(answer)) {
            relay.forward(relayed, target);
          } else {
            boolean held = !Refusal.BUSY.matches(answer) && !Refusal.FATE_UNKNOWN.matches(answer);
            Result result = held ? Result.AUTHORIZATION_REJECTED : Result.UNABLE_TO_DELIVER;
            relay.refuse(relayed, new DiameterException(result));
          }
        });
  }

  private static void authorise(boolean allowed) {
    if (!allowed) {
      throw new DiameterException(Result.AUTHORIZATION_REJECTED);
    }
  }
}
