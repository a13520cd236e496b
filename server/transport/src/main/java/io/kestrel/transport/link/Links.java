package io.kestrel.transport.link;

import io.kestrel.codec.Core;
import io.kestrel.codec.Endpoint;
import io.kestrel.transport.Reactor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The links of one core: those that it dials, and those that it accepts. */
public final class Links {
  private static final long SWEEP_NANOS = 50_000_000;
  private static final long SILENCE_NANOS = 2_000_000_000;
  private static final long HANDSHAKE_NANOS = 800_000_000;

  /** An honest caller needs its place for two round trips, so the oldest makes way. */
  static final int MAX_CALLERS = 512;

  private final Reactor reactor;
  private final Core core;
  private final Endpoint self;
  private final LinkSettings settings;
  private final Set<SocketLink> connected = new HashSet<>();

  /** The accepted connections that have yet to show who they are, oldest first. */
  private final SequencedSet<SocketLink> callers = new LinkedHashSet<>();

  /** The links that the core has been told are open. */
  private final Map<Endpoint, SocketLink> open = new HashMap<>();

  private final Map<Endpoint, Dialler> diallers = new HashMap<>();
  private final ArrayDeque<SocketLink> unflushed = new ArrayDeque<>();
  private long sweptNanos = System.nanoTime();

  private Links(Reactor reactor, Core core, Endpoint self, LinkSettings settings) {
    this.reactor = reactor;
    this.core = core;
    this.self = self;
    this.settings = settings;
  }

  /** Has the reactor drive the core, with no links as yet. */
  public static Links start(Reactor reactor, Core core, Endpoint self, LinkSettings settings) {
    Links links = new Links(reactor, core, self, settings);
    reactor.drive(core, links::endTurn);
    return links;
  }

  /** Accepts links, and returns the address bound. Call it from outside the reactor. */
  public InetSocketAddress listen(InetSocketAddress address) throws IOException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(reactor.eventLoop())
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    awaitHello(adopt(channel, null));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d (%s); stop what uses it, or configure another address"
              .formatted(
                  address.getHostString(), address.getPort(), Complaints.reason(binding.cause())),
          binding.cause());
    }
    return (InetSocketAddress) binding.channel().localAddress();
  }

  /** Keeps links to just these shards from now on. Any thread may call this. */
  public void dial(Map<Endpoint, InetSocketAddress> shards) {
    reactor.execute(() -> {
      for (Endpoint shard : List.copyOf(diallers.keySet())) {
        Dialler dialler = diallers.get(shard);
        if (dialler != null && !dialler.address().equals(shards.get(shard))) {
          diallers.remove(shard);
          dialler.stop();
        }
      }
      shards.forEach((shard, address) ->
          diallers.computeIfAbsent(shard, _ -> new Dialler(this, shard, address)));
    });
  }

  SocketLink adopt(Channel channel, @Nullable Endpoint wanted) {
    SocketLink link = new SocketLink(this, channel, wanted);
    connected.add(link);
    return link;
  }

  /** The peer has given up any older link, so the core hears of that one's end first. */
  void open(SocketLink link) {
    callers.remove(link);
    SocketLink older = open.put(link.peer(), link);
    if (older != null) {
      older.close();
      core.onClose(older);
    }
    settings.complaints().withdraw(link.peer().commonName());
    core.onOpen(link);
  }

  void flushLater(SocketLink link) {
    unflushed.add(link);
  }

  void closeLater(SocketLink link) {
    reactor.execute(() -> {
      connected.remove(link);
      callers.remove(link);
      if (open.values().remove(link)) {
        core.onClose(link);
      }
    });
  }

  void complain(String peer, String problem) {
    if (!reactor.eventLoop().isShuttingDown()) {
      settings.complaints().report(peer, problem, reactor.nowNanos());
    }
  }

  Reactor reactor() {
    return reactor;
  }

  Core core() {
    return core;
  }

  Endpoint self() {
    return self;
  }

  LinkSettings settings() {
    return settings;
  }

  private void awaitHello(SocketLink caller) {
    callers.add(caller);
    if (callers.size() > MAX_CALLERS) {
      callers.removeFirst().fail("newer callers needed its place before its handshake ended");
    }
  }

  private void endTurn() {
    while (!unflushed.isEmpty()) {
      unflushed.remove().flush();
    }
    if (reactor.nowNanos() - sweptNanos >= SWEEP_NANOS) {
      sweptNanos = reactor.nowNanos();
      int handshakeSweeps = (int) ((HANDSHAKE_NANOS + 3 * settings.roundTripNanos()) / SWEEP_NANOS);
      for (SocketLink link : connected) {
        link.sweep(handshakeSweeps, (int) (SILENCE_NANOS / SWEEP_NANOS));
      }
      diallers.values().forEach(Dialler::dialIfDue);
    }
  }
}
