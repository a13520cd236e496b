package io.kestrel.process;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.kestrel.transport.Reactor;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.unix.DomainSocketAddress;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Reports readiness and health as sd_notify(3) does, for Type=notify and WatchdogSec. */
final class Systemd {

  private final List<Reactor> reactors;
  private final @Nullable Channel channel;
  private final AtomicInteger unanswered = new AtomicInteger();

  /** With an empty socket name, nothing is reported. */
  Systemd(String socket, List<Reactor> reactors) throws IOException {
    this.reactors = reactors;
    this.channel = socket.isEmpty() ? null : new EpollDomainDatagramChannel();
    if (channel != null) {
      reactors.getFirst().eventLoop().register(channel).syncUninterruptibly();
      // A leading @ stands for the abstract namespace, whose names begin with a zero byte.
      var address = new DomainSocketAddress(socket.replaceFirst("^@", "\0"));
      if (!channel.connect(address).awaitUninterruptibly().isSuccess()) {
        throw new IOException("nothing listens at " + socket + "; leave --notify-socket out");
      }
    }
  }

  void ready() {
    send("READY=1");
  }

  /** Feeds the watchdog once every reactor has run a task. A stuck one therefore starves it. */
  void aliveIfTurning() {
    if (channel != null && unanswered.compareAndSet(0, reactors.size())) {
      reactors.forEach(reactor -> reactor.execute(this::onTurn));
    }
  }

  private void onTurn() {
    if (unanswered.decrementAndGet() == 0) {
      send("WATCHDOG=1");
    }
  }

  // Systemd itself acts on a report that does not arrive.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void send(String state) {
    if (channel != null) {
      channel.writeAndFlush(Unpooled.copiedBuffer(state, US_ASCII));
    }
  }
}
