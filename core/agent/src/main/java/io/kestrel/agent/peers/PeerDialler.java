package io.kestrel.agent.peers;

import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.diameter.peer.Connection;
import java.util.function.Consumer;
import java.util.function.Function;

/** Opens connections for an agent. */
public interface PeerDialler {
  /**
   * Exactly one callback follows, later and on the agent's thread. {@code failed} gets the reason.
   */
  void dial(
      DialledPeer peer, Function<Connection, Connection.Listener> opened, Consumer<String> failed);
}
