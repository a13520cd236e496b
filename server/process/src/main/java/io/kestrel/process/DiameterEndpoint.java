package io.kestrel.process;

import io.kestrel.agent.Agent;
import io.kestrel.agent.Switchboard;
import io.kestrel.agent.peers.Dialler;
import io.kestrel.config.Address;
import io.kestrel.config.Configuration;
import io.kestrel.config.ProcessConfig;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.diameter.DiameterListener;
import io.kestrel.transport.diameter.DiameterSockets;
import io.kestrel.transport.diameter.DiameterTls;
import io.kestrel.transport.diameter.SctpListener;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An agent's Diameter sockets: the listeners, and the dialling of peers. */
final class DiameterEndpoint implements AutoCloseable {
  private final DiameterListener plain;
  private final @Nullable DiameterListener secure;
  private final @Nullable SctpListener sctp;
  private volatile @Nullable DiameterTls tls;

  DiameterEndpoint(Configuration configuration, Threads<Agent> agents, Switchboard switchboard)
      throws IOException {
    tls = loadTls(configuration);
    List<DiameterListener.Loop> loops = new ArrayList<>();
    agents.forEach((reactor, agent) -> {
      var sockets = new DiameterSockets(reactor);
      loops.add(new DiameterListener.Loop(sockets, agent::accept));
      reactor.execute(() -> agent.join(switchboard, dialler(reactor, sockets)));
    });
    plain = new DiameterListener(configuration.agent().diameterAddress().resolve(), loops);
    Address secureAddress = configuration.agent().diameterTls();
    secure =
        secureAddress == null ? null : new DiameterListener(secureAddress.resolve(), tls, loops);
    Address sctpAddress = configuration.agent().diameterSctp();
    sctp = sctpAddress == null ? null : new SctpListener(sctpAddress.resolve(), loops);
  }

  /** Reads the certificates, and returns the step that applies them. */
  Runnable prepareReload(Configuration next) throws IOException {
    DiameterTls renewed = loadTls(next);
    return () -> {
      tls = renewed;
      if (secure != null && renewed != null) {
        secure.renew(renewed);
      }
    };
  }

  /** Stops accepting. Open connections stay. */
  @Override
  public void close() {
    plain.close();
    if (secure != null) {
      secure.close();
    }
    if (sctp != null) {
      sctp.stopAccepting();
    }
  }

  private Dialler dialler(Reactor reactor, DiameterSockets sockets) {
    // Looking a name up can block, so it is done off the reactor.
    return (peer, opened, failed) ->
        Thread.startVirtualThread(() -> {
          var address = new InetSocketAddress(peer.address(), peer.port());
          DiameterTls wanted = peer.tls() ? tls : null;
          if (peer.tls() && wanted == null) {
            reactor.execute(() -> failed.accept("add 'diameterTls' to this agent's file"));
          } else if (address.isUnresolved()) {
            reactor.execute(() -> failed.accept("the host name is unknown"));
          } else {
            sockets.dial(address, wanted, opened, e -> failed.accept("" + e.getMessage()));
          }
        });
  }

  private static @Nullable DiameterTls loadTls(Configuration configuration) throws IOException {
    ProcessConfig.Tls files = configuration.process().diameterTls();
    return files == null ? null : new DiameterTls(files.certificate(), files.key(), files.ca());
  }
}
