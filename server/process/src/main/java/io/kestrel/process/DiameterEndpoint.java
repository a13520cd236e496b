package io.kestrel.process;

import static java.util.Objects.requireNonNullElse;

import io.kestrel.agent.Agent;
import io.kestrel.agent.Switchboard;
import io.kestrel.agent.peers.PeerDialler;
import io.kestrel.agent.settings.DialledPeer;
import io.kestrel.agent.settings.DialledPeer.Transport;
import io.kestrel.config.Address;
import io.kestrel.config.Configuration;
import io.kestrel.config.ProcessConfig;
import io.kestrel.diameter.peer.Connection;
import io.kestrel.transport.HostNames;
import io.kestrel.transport.Reactor;
import io.kestrel.transport.diameter.DiameterListener;
import io.kestrel.transport.diameter.DiameterSockets;
import io.kestrel.transport.diameter.DiameterTls;
import io.kestrel.transport.diameter.SctpSockets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** An agent's Diameter sockets: the listeners, and the dialling of peers. */
final class DiameterEndpoint implements AutoCloseable {
  private final DiameterListener plain;
  private final @Nullable DiameterListener secure;
  private final SctpSockets sctp;
  private final List<DiameterListener.Loop> loops = new ArrayList<>();
  private volatile @Nullable DiameterTls tls;

  DiameterEndpoint(Configuration configuration, Threads<Agent> agents, Switchboard switchboard)
      throws IOException {
    tls = loadTls(configuration);
    List<Address> homes = requireNonNullElse(configuration.agent().diameterSctp(), List.of());
    List<InetAddress> hosts = new ArrayList<>();
    for (Address home : homes) {
      hosts.add(InetAddress.getByName(home.host()));
    }
    sctp = new SctpSockets(hosts);
    agents.forEach((reactor, agent) -> {
      var sockets = new DiameterSockets(reactor);
      loops.add(new DiameterListener.Loop(sockets, agent::accept));
      reactor.execute(() -> agent.join(switchboard, dialler(reactor, sockets)));
    });
    plain = new DiameterListener(configuration.agent().diameterAddress().resolve(), loops);
    Address secureAddress = configuration.agent().diameterTls();
    secure =
        secureAddress == null ? null : new DiameterListener(secureAddress.resolve(), tls, loops);
    if (!homes.isEmpty()) {
      sctp.listen(homes.getFirst().port(), loops);
    }
  }

  /** Reads the certificates, and returns the step that applies them. */
  Runnable prepareReload(Configuration next) throws IOException {
    DiameterTls renewed = loadTls(next);
    return () -> {
      tls = renewed;
      if (secure != null && renewed != null) {
        secure.renew(renewed);
      }
      if (renewed != null) {
        loops.forEach(loop -> loop.sockets().review(renewed));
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
    sctp.stopAccepting();
  }

  private PeerDialler dialler(Reactor reactor, DiameterSockets sockets) {
    Map<String, Integer> dials = new HashMap<>();
    return (peer, opened, failed) -> {
      int earlierDials = dials.merge(peer.host(), 1, Integer::sum) - 1;
      Thread.startVirtualThread(() -> {
        List<InetSocketAddress> addresses = lookUp(peer, earlierDials);
        DiameterTls wanted = peer.transport() == Transport.TLS ? tls : null;
        if (peer.transport() == Transport.TLS && wanted == null) {
          reactor.execute(() -> failed.accept("add 'diameterTls' to this agent's file"));
        } else if (addresses.isEmpty()) {
          reactor.execute(() -> failed.accept("the host name is unknown"));
        } else if (peer.transport() == Transport.SCTP) {
          sctp.dial(addresses, sockets, opened, failed);
        } else {
          dialInTurn(sockets, addresses, wanted, opened, failed);
        }
      });
    };
  }

  /** Each dial begins at a name's next address, since one may accept and then fail the exchange. */
  private static List<InetSocketAddress> lookUp(DialledPeer peer, int earlierDials) {
    List<InetSocketAddress> all = new ArrayList<>();
    for (String host : peer.addresses()) {
      var found = new ArrayList<>(HostNames.lookUp(host, peer.port()));
      Collections.rotate(found, -earlierDials);
      all.addAll(found);
    }
    return all;
  }

  private static void dialInTurn(
      DiameterSockets sockets,
      List<InetSocketAddress> addresses,
      @Nullable DiameterTls tls,
      Function<Connection, Connection.Listener> opened,
      Consumer<String> failed) {
    sockets.dial(
        addresses.getFirst(),
        tls,
        opened,
        failure -> {
          if (addresses.size() > 1) {
            dialInTurn(sockets, addresses.subList(1, addresses.size()), tls, opened, failed);
          } else {
            failed.accept("" + failure.getMessage());
          }
        });
  }

  private static @Nullable DiameterTls loadTls(Configuration configuration) throws IOException {
    ProcessConfig.Tls files = configuration.process().diameterTls();
    return files == null
        ? null
        : new DiameterTls(files.certificate(), files.key(), Authorities.in(files.ca()));
  }
}
