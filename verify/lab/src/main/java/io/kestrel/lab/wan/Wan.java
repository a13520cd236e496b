package io.kestrel.lab.wan;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Recorder;

/** Carries TCP streams between sites, late by a fixed time in each direction. */
public final class Wan implements AutoCloseable {
  static final RecvByteBufAllocator READS = new AdaptiveRecvByteBufAllocator(512, 8192, 256 << 10);

  private final long delayNanos;
  private final EventLoopGroup loops;
  private final Map<EventLoop, DelayLine> lines = new ConcurrentHashMap<>();
  private final Map<Route, Channel> entrances = new HashMap<>();
  private final Set<Crossing> crossings = ConcurrentHashMap.newKeySet();
  private final Recorder lateMicros = new Recorder(2);
  private volatile Set<Link> cuts = Set.of();
  private volatile Detours detours = Detours.NONE;

  public Wan(Duration oneWay, int threads) {
    delayNanos = oneWay.toNanos();
    loops = new MultiThreadIoEventLoopGroup(threads, EpollIoHandler.newFactory());
  }

  /** The 99th percentile of how long after they were due chunks left, since the last call. */
  public long takeLateMicros() {
    return lateMicros.getIntervalHistogram().getValueAtPercentile(99);
  }

  /** Lets its threads go before busy ones. Use it only on cores that no site has. */
  public void goFirst() {
    loops.forEach(loop -> loop.execute(ShortSlices::ask));
  }

  public void reroute(Detours detours) {
    this.detours = detours;
  }

  /** Listens on exactly these routes, with exactly these links cut. */
  public void configure(List<Route> routes, Set<Link> cuts) {
    this.cuts = Set.copyOf(cuts);
    crossings.forEach(Crossing::proceed);
    for (var entrance : entrances.entrySet()) {
      if (!routes.contains(entrance.getKey())) {
        var _ = entrance.getValue().close().syncUninterruptibly();
      }
    }
    entrances.keySet().retainAll(routes);
    routes.forEach(route -> entrances.computeIfAbsent(route, this::listen));
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private Channel listen(Route route) {
    InetSocketAddress target = route.target().resolve();
    return new ServerBootstrap()
        .group(loops)
        .channel(EpollServerSocketChannel.class)
        .childOption(ChannelOption.RECVBUF_ALLOCATOR, READS)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel caller) {
                accept(caller, route.link(), target);
              }
            })
        .bind(route.entrance().resolve())
        .syncUninterruptibly()
        .channel();
  }

  private void accept(Channel caller, Link link, InetSocketAddress target) {
    var line =
        lines.computeIfAbsent(
            caller.eventLoop(), loop -> new DelayLine(loop, delayNanos, lateMicros));
    var crossing =
        new Crossing(
            caller,
            target,
            line,
            () -> cuts.contains(link),
            () -> detours.nanosOn(link),
            crossings::remove);
    crossings.add(crossing);
    crossing.proceed();
  }
}
