package io.kestrel.agent;

import io.kestrel.agent.app.Handler;
import io.kestrel.agent.peers.Origin;
import io.kestrel.agent.peers.PeerLink;
import io.kestrel.agent.settings.Role;
import io.kestrel.protocol.Host;

/** A host that asks by one of our connections. */
interface LinkAsker extends Handler.Asker {
  PeerLink link();

  Origin origin();

  @Override
  default Host host() {
    return origin().host();
  }

  @Override
  default boolean has(Role role) {
    return link().has(origin(), role);
  }

  @Override
  default long mmeConnection() {
    return link().id();
  }
}
