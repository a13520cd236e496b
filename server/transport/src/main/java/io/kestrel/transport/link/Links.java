package io.kestrel.transport.link;

import static java.util.Objects.requireNonNull;

import io.kestrel.codec.Core;
import io.kestrel.codec.Endpoint;
import io.kestrel.transport.Reactor;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The links between a process's cores and those of other processes. Several share a {@link Trunk},
 * so that a thread has a few sockets for each other process, however many threads that has.
 */
public final class Links {
  private final LinkSettings settings;
  private final Map<Endpoint, CoreLinks> cores = new ConcurrentHashMap<>();
  private final Map<Reactor, Trunks> threads = new ConcurrentHashMap<>();
  private final WriteBudget nearWrites = WriteBudget.withinTheSite();
  private final WriteBudget farWrites = WriteBudget.toOtherSites();

  public Links(LinkSettings settings) {
    this.settings = settings;
  }

  /** Has the reactor drive the core. Add every core before listening or dialling. */
  public void add(Reactor reactor, Core core, Endpoint self) {
    cores.put(self, new CoreLinks(reactor, core));
    threads.computeIfAbsent(
        reactor, _ -> new Trunks(reactor, settings, cores, nearWrites, farWrites));
  }

  /** Accepts trunks on a shard's thread, and returns the address bound. Call it from outside. */
  public InetSocketAddress listen(Endpoint shard, InetSocketAddress address) throws IOException {
    Trunks thread = threadOf(shard);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(thread.reactor.eventLoop())
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<EpollSocketChannel>() {
                  @Override
                  protected void initChannel(EpollSocketChannel channel) {
                    thread.accept(channel, shard);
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

  /** Keeps just these trunks dialled from now on. Any thread may call this. */
  public void dial(List<TrunkPlan> plans) {
    for (Trunks thread : threads.values()) {
      List<TrunkPlan> own =
          plans.stream().filter(plan -> threadOf(plan.from()).equals(thread)).toList();
      thread.reactor.execute(() -> thread.dial(own));
    }
    cores.values().forEach(core -> core.tell(Core::onDialling));
  }

  private Trunks threadOf(Endpoint core) {
    return requireNonNull(threads.get(requireNonNull(cores.get(core)).reactor));
  }
}
