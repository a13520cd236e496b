package io.kestrel.udm;

import io.kestrel.agent.border.VisitedNetwork;
import io.kestrel.agent.messages.Plmn;
import io.kestrel.agent.settings.AgentSettings;
import io.kestrel.agent.watch.EventLog;
import io.kestrel.client.NodeClient;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.ServingNode;
import java.util.List;

/** What the services of one thread share. The settings change with each reload. */
final class Surroundings {
  final NodeClient client;
  final CallQueue calls;
  final EventLog log;

  /** Of the listener, and so of the callbacks. */
  final String scheme;

  UdmSettings settings;
  AgentSettings agentSettings;

  private int lastNetwork = Plmn.NO_NETWORK;
  private List<VisitedNetwork> spellings = List.of();

  Surroundings(
      NodeClient client,
      EventLog log,
      String scheme,
      UdmSettings settings,
      AgentSettings agentSettings) {
    this.client = client;
    this.log = log;
    this.scheme = scheme;
    this.settings = settings;
    this.agentSettings = agentSettings;
    calls = new CallQueue(client);
  }

  void reconfigure(UdmSettings next, AgentSettings nextOfAgent) {
    settings = next;
    agentSettings = nextOfAgent;
    lastNetwork = Plmn.NO_NETWORK;
  }

  /** Whether the shards can tell of subscribers. Before a restore, each would be unknown. */
  boolean isOpen() {
    return client.level().atLeast(Level.V9) && !agentSettings.awaitsRestore();
  }

  /** While an IMSI is routed away, the other HSS issues its SQNs and knows where it is. */
  boolean isOurs(long imsi) {
    return !agentSettings.routesAway(imsi);
  }

  /** Where a phone in this network, as MCC and MNC, would roam: {@link ServingNode#visitedPlmn}. */
  int abroad(long imsi, String plmn) {
    for (VisitedNetwork visited : spellingsOf(Plmn.network(plmn))) {
      if (visited.digits() == Digits.pack(plmn) && !visited.isAbroadFor(imsi)) {
        return ServingNode.NO_PLMN;
      }
    }
    return (int) Digits.pack(plmn);
  }

  /** The same for a network's name, which cannot tell the MNC 01 from 001. */
  int abroad(long imsi, int network) {
    for (VisitedNetwork visited : spellingsOf(network)) {
      if (!visited.isAbroadFor(imsi)) {
        return ServingNode.NO_PLMN;
      }
    }
    return (int) spellings.getFirst().digits();
  }

  private List<VisitedNetwork> spellingsOf(int network) {
    if (network != lastNetwork) {
      lastNetwork = network;
      spellings =
          Plmn.spellings(network).stream()
              .map(plmn -> VisitedNetwork.of(Plmn.octets(plmn), agentSettings))
              .toList();
    }
    return spellings;
  }
}
