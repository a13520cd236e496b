package io.kestrel.transport.link;

import io.kestrel.transport.HostNames;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps one trunk open, dialling again whenever there is none, and widens it when asked. */
// Each outcome is taken by a listener.
@SuppressWarnings("FutureReturnValueIgnored")
final class Dialler {
  private static final long REDIAL_NANOS = 150_000_000;

  /** After so many dials that came to nothing, they begin no closer than the slow gap. */
  private static final int QUICK_DIALS = 20;

  private static final long SLOW_GAP_NANOS = 500_000_000;

  /** Each handshake takes the thread about a millisecond. */
  private static final int WIDENED_BY = 4;

  private final Trunks thread;
  private final TrunkPlan plan;
  private InetSocketAddress resolved;
  private @Nullable TlsConnection first;
  private boolean busy;
  private boolean stopped;
  private long dueNanos;
  private long dialledNanos;
  private long widenNanos;
  private int vainDials;

  Dialler(Trunks thread, TrunkPlan plan) {
    this.thread = thread;
    this.plan = plan;
    resolved = plan.address();
    dueNanos = thread.reactor.nowNanos();
    widenNanos = dueNanos;
  }

  void dialIfDue() {
    boolean needless = plan.isGreeting() && thread.isLinked(plan.from(), plan.to());
    if (!busy && !needless && thread.reactor.nowNanos() - dueNanos >= 0) {
      busy = true;
      dialledNanos = thread.reactor.nowNanos();
      // A name is looked up afresh for each dial, and off the reactor, since that can block.
      Thread.startVirtualThread(() -> {
        var found = HostNames.lookUp(plan.address().getHostString(), plan.address().getPort());
        thread.reactor.execute(() -> dial(found));
      });
    }
  }

  /** Adds connections, unless the last ones may still be on their way. None need succeed. */
  void widen() {
    Trunk trunk = first == null ? null : first.trunk();
    if (trunk != null && thread.reactor.nowNanos() - widenNanos >= 0) {
      widenNanos = thread.reactor.nowNanos() + timeoutNanos();
      int more = Math.min(WIDENED_BY, Strands.MOST - trunk.strands.count());
      for (int i = 0; i < more; i++) {
        connect(timeoutNanos(), channel -> thread.call(channel, this, hello(trunk.id, List.of())));
      }
    }
  }

  void stop() {
    stopped = true;
    // Closing the trunk runs rest() at once, which clears the field.
    TlsConnection open = first;
    if (open != null) {
      Trunk trunk = open.trunk();
      if (trunk != null) {
        trunk.close(null);
      }
      open.close();
    }
  }

  /** It keeps to the address that last gave a trunk, and takes the next after a vain dial. */
  private void dial(List<InetSocketAddress> found) {
    if (found.isEmpty()) {
      onFailure("the host name is unknown");
    } else {
      int last = found.indexOf(resolved);
      resolved = found.get(last >= 0 && vainDials == 0 ? last : (last + 1) % found.size());
      // It goes on beside the next dials, since on a slow link none is answered any sooner.
      watch(connect(thread.settings.slowestRoundTripNanos() + REDIAL_NANOS, this::onConnected));
    }
  }

  /** Lets the next dial begin once this one has failed, or is overdue. */
  private void watch(ChannelFuture connecting) {
    Future<?> overdue =
        thread
            .reactor
            .eventLoop()
            .schedule(() -> onFailure("no answer"), timeoutNanos(), TimeUnit.NANOSECONDS);
    connecting.addListener(outcome -> {
      if (overdue.cancel(false) && !outcome.isSuccess()) {
        onFailure(Complaints.reason(outcome.cause()));
      }
    });
  }

  private ChannelFuture connect(long patienceNanos, Consumer<EpollSocketChannel> connected) {
    ChannelFuture connecting =
        new Bootstrap()
            .group(thread.reactor.eventLoop())
            .channel(EpollSocketChannel.class)
            .option(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                (int) TimeUnit.NANOSECONDS.toMillis(patienceNanos))
            .handler(new ChannelInboundHandlerAdapter())
            .connect(resolved);
    connecting.addListener(outcome -> {
      if (outcome.isSuccess() && stopped) {
        connecting.channel().close();
      } else if (outcome.isSuccess()) {
        thread.reactor.guard(() -> connected.accept((EpollSocketChannel) connecting.channel()));
      }
    });
    return connecting;
  }

  /** A cut is silent: a new SYN soon beats the kernel's ever slower repeats. */
  private long timeoutNanos() {
    return 2 * thread.settings.roundTripNanos() + REDIAL_NANOS;
  }

  private void onConnected(EpollSocketChannel channel) {
    if (first != null) {
      channel.close();
      return;
    }
    busy = true;
    first = thread.call(channel, this, hello(ThreadLocalRandom.current().nextLong(), plan.links()));
    channel.closeFuture().addListener(_ -> rest());
  }

  private Hello hello(long trunk, List<TrunkPlan.Ends> links) {
    return Hello.of(plan.from(), plan.to(), thread.settings, thread.oldest, trunk, links);
  }

  private void onFailure(String reason) {
    if (first != null) {
      return; // An earlier dial has been answered meanwhile.
    }
    if (!plan.isGreeting()) {
      String who = plan.to().commonName();
      String host = plan.address().getHostString();
      thread.complain(who, "Cannot reach " + who + " at " + host + ": " + reason);
    }
    rest();
  }

  private void rest() {
    vainDials = first != null && first.trunk() != null ? 0 : Math.min(vainDials + 1, QUICK_DIALS);
    first = null;
    busy = false;
    long nowNanos = thread.reactor.nowNanos();
    boolean slow = vainDials == QUICK_DIALS || plan.isGreeting();
    long slowNanos = slow ? dialledNanos + SLOW_GAP_NANOS - nowNanos : 0;
    dueNanos = nowNanos + Math.max(REDIAL_NANOS, slowNanos);
  }
}
