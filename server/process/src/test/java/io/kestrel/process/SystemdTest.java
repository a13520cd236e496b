package io.kestrel.process;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.transport.Reactor;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollDomainDatagramChannel;
import io.netty.channel.unix.DomainDatagramPacket;
import io.netty.channel.unix.DomainSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(20)
class SystemdTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "@"})
  void theWatchdogIsFedOnlyWhileEveryReactorTurns(String namespace, @TempDir Path folder)
      throws Exception {
    String socket = namespace + folder.resolve("notify");
    var reports = new LinkedBlockingQueue<String>();
    var thaw = new Semaphore(0);
    try (Reactor first = new Reactor("first");
        Reactor second = new Reactor("second")) {
      var supervisor = new EpollDomainDatagramChannel();
      supervisor
          .pipeline()
          .addLast(
              new SimpleChannelInboundHandler<DomainDatagramPacket>() {
                @Override
                protected void channelRead0(ChannelHandlerContext c, DomainDatagramPacket packet) {
                  reports.add(packet.content().toString(US_ASCII));
                }
              });
      first.eventLoop().register(supervisor).sync();
      supervisor.bind(new DomainSocketAddress(socket.replace('@', '\0'))).sync();

      Systemd systemd = new Systemd(socket, List.of(first, second));
      systemd.ready();
      assertThat(reports.take()).isEqualTo("READY=1");
      second.execute(thaw::acquireUninterruptibly);
      systemd.aliveIfTurning();
      String whileStuck = reports.poll(200, MILLISECONDS);
      thaw.release();
      assertThat(whileStuck).isNull();
      assertThat(reports.take()).isEqualTo("WATCHDOG=1");
    }
  }
}
