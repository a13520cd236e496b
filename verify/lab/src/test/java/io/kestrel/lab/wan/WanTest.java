package io.kestrel.lab.wan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.config.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WanTest {
  private static final Duration DELAY = Duration.ofMillis(20);
  private static final int SILENCE_MILLIS = 200;
  private static final Link LINK = Link.between(1, 0);

  private final Wan wan = new Wan(DELAY, 1);
  private ServerSocket target;
  private Route route;

  @BeforeEach
  void listen() throws IOException {
    target = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    int port = target.getLocalPort();
    route = new Route(LINK, new Address(Route.gatewayOf(0), port), new Address("127.0.0.1", port));
    cut();
  }

  @AfterEach
  void close() throws IOException {
    wan.close();
    target.close();
  }

  @Test
  void bytesAreNeverEarlyInEitherDirection() throws IOException {
    cut(Link.between(1, 2));
    try (Socket caller = dial();
        Socket callee = target.accept()) {
      for (Socket sender : List.of(caller, callee)) {
        long sentNanos = System.nanoTime();
        sender.getOutputStream().write(7);
        assertThat((sender.equals(caller) ? callee : caller).getInputStream().read()).isEqualTo(7);
        assertThat(Duration.ofNanos(System.nanoTime() - sentNanos)).isGreaterThanOrEqualTo(DELAY);
      }
    }
  }

  @Test
  void aDetourAddsItsDelayAndItsEndReordersNothing() throws Exception {
    Duration detour = Duration.ofMillis(500);
    wan.reroute(new Detours(1, detour.toNanos()));
    try (Socket caller = dial();
        Socket callee = target.accept()) {
      long sentNanos = System.nanoTime();
      caller.getOutputStream().write(1);
      assertThat(callee.getInputStream().read()).isEqualTo(1);
      assertThat(Duration.ofNanos(System.nanoTime() - sentNanos)).isGreaterThan(DELAY.plus(detour));

      caller.getOutputStream().write(2);
      Thread.sleep(detour.dividedBy(4));
      wan.reroute(Detours.NONE);
      caller.getOutputStream().write(3);
      assertThat(callee.getInputStream().readNBytes(2)).containsExactly(2, 3);
    }
  }

  @Test
  void aCutBlocksTheSenderAndAHealLosesNothing() throws Exception {
    byte[] sent = new byte[64 << 20];
    new Random(1).nextBytes(sent);
    try (Socket caller = dial();
        Socket callee = target.accept()) {
      cut(LINK);
      var sending = CompletableFuture.runAsync(() -> sendAndClose(caller, sent));
      assertThatThrownBy(() -> sending.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      assertSilent(callee);
      cut();
      assertThat(Arrays.mismatch(callee.getInputStream().readAllBytes(), sent)).isEqualTo(-1);
    }
  }

  @Test
  void aResetWaitsForTheHeal() throws IOException {
    try (Socket caller = dial()) {
      try (Socket callee = target.accept()) {
        cut(LINK);
        callee.setSoLinger(true, 0);
      }
      assertSilent(caller);
      cut();
      assertThat(caller.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void aCallDuringACutArrivesAfterTheHeal() throws IOException {
    cut(LINK);
    try (Socket caller = dial()) {
      caller.getOutputStream().write(7);
      target.setSoTimeout(SILENCE_MILLIS);
      assertThatThrownBy(target::accept).isInstanceOf(SocketTimeoutException.class);
      target.setSoTimeout(0);
      cut();
      try (Socket callee = target.accept()) {
        assertThat(callee.getInputStream().read()).isEqualTo(7);
      }
    }
  }

  @Test
  void aCallToADeadProcessIsClosed() throws IOException {
    target.close();
    try (Socket caller = dial()) {
      assertThat(caller.getInputStream().read()).isEqualTo(-1);
    }
  }

  private void cut(Link... links) {
    wan.configure(List.of(route), Set.of(links));
  }

  private Socket dial() throws IOException {
    var socket = new Socket();
    socket.connect(route.entrance().resolve());
    return socket;
  }

  private static void sendAndClose(Socket socket, byte[] bytes) {
    try (socket) {
      socket.getOutputStream().write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(SILENCE_MILLIS);
    assertThatThrownBy(() -> socket.getInputStream().read())
        .isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
