package io.kestrel.transport.link;

import io.kestrel.codec.Endpoint;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to one shard, dialling again whenever there is none. */
// Each outcome is taken by a listener.
@SuppressWarnings("FutureReturnValueIgnored")
final class Dialler {
  private static final long REDIAL_NANOS = 150_000_000;

  /** After so many dials that came to nothing, they begin no closer than the slow gap. */
  private static final int QUICK_DIALS = 20;

  private static final long SLOW_GAP_NANOS = 500_000_000;

  private final Links links;
  private final Endpoint wanted;
  private final InetSocketAddress address;
  private @Nullable SocketLink link;
  private boolean busy;
  private boolean stopped;
  private long dueNanos;
  private long dialledNanos;
  private int vainDials;

  Dialler(Links links, Endpoint wanted, InetSocketAddress address) {
    this.links = links;
    this.wanted = wanted;
    this.address = address;
    this.dueNanos = links.reactor().nowNanos();
  }

  InetSocketAddress address() {
    return address;
  }

  void dialIfDue() {
    if (!busy && links.reactor().nowNanos() - dueNanos >= 0) {
      busy = true;
      dialledNanos = links.reactor().nowNanos();
      // A name is looked up afresh for each dial, and off the reactor, since that can block.
      Thread.startVirtualThread(() -> {
        var resolved = new InetSocketAddress(address.getHostString(), address.getPort());
        links.reactor().execute(() -> connect(resolved));
      });
    }
  }

  void stop() {
    stopped = true;
    if (link != null) {
      link.close();
    }
  }

  private void connect(InetSocketAddress resolved) {
    if (resolved.isUnresolved()) {
      onFailure("the host name is unknown");
      return;
    }
    // A cut is silent: a new SYN soon beats the kernel's ever slower repeats.
    long timeoutNanos = 2 * links.settings().roundTripNanos() + REDIAL_NANOS;
    ChannelFuture connecting =
        new Bootstrap()
            .group(links.reactor().eventLoop())
            .channel(EpollSocketChannel.class)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                (int) TimeUnit.NANOSECONDS.toMillis(timeoutNanos))
            .handler(new ChannelInboundHandlerAdapter())
            .connect(resolved);
    connecting.addListener(outcome -> {
      if (outcome.isSuccess()) {
        links.reactor().guard(() -> onConnected(connecting.channel()));
      } else if (outcome.cause() instanceof ConnectTimeoutException) {
        onFailure("no answer");
      } else {
        onFailure(Complaints.reason(outcome.cause()));
      }
    });
  }

  private void onConnected(Channel channel) {
    if (stopped) {
      channel.close();
      return;
    }
    link = links.adopt(channel, wanted);
    channel.closeFuture().addListener(_ -> rest());
  }

  private void onFailure(String reason) {
    String who = wanted.commonName();
    links.complain(who, "Cannot reach " + who + " at " + address.getHostString() + ": " + reason);
    rest();
  }

  private void rest() {
    vainDials = link != null && link.wasGreeted() ? 0 : Math.min(vainDials + 1, QUICK_DIALS);
    link = null;
    busy = false;
    long nowNanos = links.reactor().nowNanos();
    long slowNanos = vainDials == QUICK_DIALS ? dialledNanos + SLOW_GAP_NANOS - nowNanos : 0;
    dueNanos = nowNanos + Math.max(REDIAL_NANOS, slowNanos);
  }
}
