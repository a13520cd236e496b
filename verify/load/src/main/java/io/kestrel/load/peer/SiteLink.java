package io.kestrel.load.peer;

import io.kestrel.diameter.peer.LocalNode;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A client's way to one site: its own agent there or, while that is down or has sent it away, one
 * of the others.
 */
final class SiteLink {
  private static final long SPARE_AFTER_NANOS = 500_000_000;

  /** A client that has its spare is in no hurry. A real one waits Tc, which is 30 s. */
  private static final long LEISURE_NANOS = 5_000_000_000L;

  private final Network network;
  private final AgentLink own;
  private final AgentLink spare;
  private long ownOpenNanos;

  SiteLink(Client client, Network network, Dialler dialler, LocalNode local, int site, int rank) {
    this.network = network;
    List<InetSocketAddress> others = new ArrayList<>(network.agents().get(site));
    int count = others.size();
    own = new AgentLink(client, network, dialler, local, List.of(others.remove(rank % count)));
    Collections.rotate(others, rank / count);
    spare = new AgentLink(client, network, dialler, local, others);
    ownOpenNanos = network.nowNanos();
  }

  AgentLink current() {
    return own.isOpen() || !spare.isOpen() ? own : spare;
  }

  void poll() {
    own.dialIfDue(spare.isOpen() ? LEISURE_NANOS : 0);
    if (own.isOpen()) {
      ownOpenNanos = network.nowNanos();
      spare.disconnect();
    } else if (network.nowNanos() - ownOpenNanos >= SPARE_AFTER_NANOS) {
      spare.dialIfDue(0);
    }
    own.poll();
    spare.poll();
  }

  int pending() {
    return own.pending() + spare.pending();
  }

  void disconnect() {
    own.disconnect();
    spare.disconnect();
  }
}
