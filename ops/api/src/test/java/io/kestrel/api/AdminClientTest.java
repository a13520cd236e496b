package io.kestrel.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.RestoreSystemProperties;

/** Making a client opens no connection. */
class AdminClientTest {
  @Test
  void plainHttpIsRefusedOffLoopback() {
    for (String host :
        List.of("192.0.2.1", "[2001:db8::1]", "agent.example", "localhost.example")) {
      assertThatThrownBy(() -> open("http://" + host)).hasMessageContaining("use https://");
      assertThatCode(() -> open("https://" + host)).doesNotThrowAnyException();
    }
    for (String host : List.of("127.0.0.1", "127.0.1.1", "[::1]", "localhost")) {
      assertThatCode(() -> open("http://" + host)).doesNotThrowAnyException();
    }
  }

  private static void open(String url) {
    new AdminClient(URI.create(url + ":8080"), "token").close();
  }

  /**
   * A stopping agent answers without reading on. This one keeps the connection, so nothing races.
   */
  @Test
  @Timeout(30)
  void anAnswerInTheMiddleOfALoadIsReadAtOnce() throws Exception {
    var row = SubscriberWrite.of("001010000000001", "", "", "", "8000", 0);
    try (var agent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var api =
            new AdminClient(URI.create("http://127.0.0.1:" + agent.getLocalPort()), "token")) {
      var load = new FutureTask<>(() -> api.bulk(Stream.generate(() -> row).iterator()));
      Thread.startVirtualThread(load);
      try (Socket caller = agent.accept()) {
        String body = "{\"error\": \"stopped at line 7\"}";
        String answers =
            "HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 503 Busy\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(body.length(), body);
        headOf(caller);
        send(caller, answers);
        assertThatThrownBy(load::get).hasMessageContaining("stopped at line 7");
      }
    }
  }

  /** The agent's close resets the connection, which can fail a write before the answer is read. */
  @Test
  @Timeout(120)
  void anAnswerThatAResetFollowsIsNotLost() throws Exception {
    var row = SubscriberWrite.of("001010000000001", "", "", "", "8000", 0);
    try (var agent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var api =
            new AdminClient(URI.create("http://127.0.0.1:" + agent.getLocalPort()), "token")) {
      for (int i = 1; i <= 900; i++) {
        var load = new FutureTask<>(() -> api.bulk(Stream.generate(() -> row).iterator()));
        Thread.startVirtualThread(load);
        try (Socket caller = agent.accept()) {
          caller.setTcpNoDelay(true);
          headOf(caller);
          send(caller, "HTTP/1.1 100 Continue\r\n\r\n");
          // The later answers all come within the first chunk.
          caller.getInputStream().skipNBytes(1000L * (i <= 300 ? i : 1 + i % 60));
          send(
              caller,
              "HTTP/1.1 503 Busy\r\nHss-Refusal: 503\r\nContent-Length: 19\r\n\r\n{\"error\":\"stopped\"}");
        }
        assertThatThrownBy(load::get).hasRootCauseMessage("stopped");
      }
    }
  }

  /** An answer can name half a million rows, so it is not held whole. */
  @Test
  void aLoadsAnswerIsReadAsItArrives() throws Exception {
    try (var agent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var api =
            new AdminClient(URI.create("http://127.0.0.1:" + agent.getLocalPort()), "token")) {
      var load = new FutureTask<>(() -> api.bulk(Collections.emptyIterator()));
      Thread.startVirtualThread(load);
      try (Socket caller = agent.accept()) {
        String unfinished =
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n  \r\n6\r\n<html>\r\n";
        headOf(caller);
        send(caller, unfinished);
        assertThatThrownBy(load::get)
            .hasMessageContainingAll("does not answer as an admin API does", "may or may not");
      }
    }
  }

  @Test
  @Timeout(30)
  @RestoreSystemProperties
  void aLoadGoesThroughTheJvmsProxy() throws Exception {
    var proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    System.setProperty("https.proxyHost", "127.0.0.1");
    System.setProperty("https.proxyPort", String.valueOf(proxy.getLocalPort()));
    System.setProperty("http.nonProxyHosts", "");
    try (proxy;
        var api = new AdminClient(URI.create("https://127.0.0.1:" + closedPort()), "token")) {
      var load = new FutureTask<>(() -> api.bulk(Collections.emptyIterator()));
      Thread.startVirtualThread(load);
      proxy.setSoTimeout(10_000);
      try (Socket caller = proxy.accept()) {
        assertThat(headOf(caller)).startsWith("CONNECT 127.0.0.1:").doesNotContain("token");
        send(caller, "HTTP/1.1 403 Forbidden\r\nContent-Length: 0\r\n\r\n");
        assertThatThrownBy(load::get)
            .hasMessageContaining("the proxy answered 403")
            .hasMessageNotContaining("may or may not");
      }
    }
  }

  /** The kernel of a paused agent still takes connections. */
  @Test
  @Timeout(60)
  void callsWithoutALimitEndWhenTheirAgentFallsSilent() throws Exception {
    var row = SubscriberWrite.of("001010000000001", "", "", "", "8000", 0);
    try (var agent = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        var api =
            new AdminClient(
                URI.create("http://127.0.0.1:" + agent.getLocalPort()),
                "token",
                Optional.empty(),
                Duration.ofSeconds(2))) {
      var backup = new FutureTask<>(() -> api.download("POST", "/v1/backup", null).readAllBytes());
      Thread.startVirtualThread(backup);
      try (Socket caller = agent.accept()) {
        headOf(caller);
        send(caller, "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nKHSS");

        assertThatThrownBy(() -> api.bulk(Stream.generate(() -> row).iterator()))
            .hasMessageContaining("silent for 2 s");
        assertThatThrownBy(backup::get).hasMessageContaining("silent for 2 s");
      }
    }
  }

  @Test
  void aProbeOfASilentAgentEndsLongBeforeACallWould() throws Exception {
    try (var agent = new ServerSocket(0, 9, InetAddress.getLoopbackAddress());
        var api = new AdminClient(URI.create("http://127.0.0.1:" + agent.getLocalPort()), "t")) {
      assertThat(CompletableFuture.supplyAsync(api::isAlive))
          .succeedsWithin(Duration.ofSeconds(40))
          .isEqualTo(false);
    }
  }

  private static int closedPort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  private static String headOf(Socket caller) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) new DataInputStream(caller.getInputStream()).readByte());
    }
    return head.toString();
  }

  private static void send(Socket caller, String text) throws IOException {
    caller.getOutputStream().write(text.getBytes(US_ASCII));
  }

  /** The library would repeat a 503, and follow a 307, unless it were told not to. */
  @ParameterizedTest
  @ValueSource(ints = {307, 503})
  void noRequestIsRepeatedOrRedirected(int status) throws IOException {
    var requests = new AtomicInteger();
    var agent = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    agent.createContext(
        "/",
        exchange -> {
          requests.incrementAndGet();
          exchange.getResponseHeaders().add("Location", "/elsewhere");
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().write("{\"error\": \"not here\"}".getBytes(US_ASCII));
          exchange.close();
        });
    agent.start();
    try (var api =
        new AdminClient(URI.create("http://127.0.0.1:" + agent.getAddress().getPort()), "token")) {
      assertThatThrownBy(() -> api.delete("001010000000001")).hasMessageContaining("not here");
      assertThat(requests).hasValue(1);
    } finally {
      agent.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "504|{\"message\":\"The upstream server is timing out\"}",
        "503|{}",
        "504|null",
        "200|null",
        "502|{\"error\":\"Bad Gateway\"}",
        "504|{\"error\":\"Gateway Timeout\"}",
        "503|{\"error\":\"Service Unavailable\"}",
        "408|{\"error\":\"Request Timeout\"}",
        "404|{\"error\":\"no route\"}"
      })
  void aGatewaysJsonLeavesAChangeInDoubt(int status, String body) throws IOException {
    var gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    gateway.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(status, body.length());
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    gateway.start();
    try (var api =
        new AdminClient(URI.create("http://127.0.0.1:" + gateway.getAddress().getPort()), "t")) {
      assertThatThrownBy(() -> api.call("PATCH", "/v1/subscribers/1", null, Written.class))
          .hasMessageContaining("may or may not");
      assertThatThrownBy(api::status)
          .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(503))
          .hasMessageNotContaining("may or may not");
    } finally {
      gateway.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "409, Hss-Refusal, 409, false",
    "503, Hss-Refusal, 503, false",
    "500, Hss-Refusal, 500, true",
    "503, Hss-Refusal, 409, true",
    "409, Content-Security-Policy, default-src 'self'; frame-ancestors 'none'; form-action 'none', false",
    "409, Content-Security-Policy, default-src 'self', true"
  })
  void anAgentsOwnRefusalIsTakenAtItsWord(int status, String header, String value, boolean inDoubt)
      throws IOException {
    var agent = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    agent.createContext(
        "/",
        exchange -> {
          exchange.getResponseHeaders().add(header, value);
          exchange.sendResponseHeaders(status, 0);
          exchange.getResponseBody().write("{\"error\": \"no\"}".getBytes(US_ASCII));
          exchange.close();
        });
    agent.start();
    try (var api =
        new AdminClient(URI.create("http://127.0.0.1:" + agent.getAddress().getPort()), "token")) {
      assertThatThrownBy(() -> api.delete("001010000000001"))
          .hasMessageMatching(inDoubt ? ".*may or may not.*" : "no");
    } finally {
      agent.stop(0);
    }
  }

  /** Jetty's own 500 has no JSON. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatGetsNoAnswerIsNotCalledAFailure(boolean getsAStatus) throws IOException {
    var agent = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    agent.createContext(
        "/",
        exchange -> {
          if (getsAStatus) {
            exchange.sendResponseHeaders(500, -1);
          }
          exchange.close();
        });
    agent.start();
    try (var api =
        new AdminClient(URI.create("http://127.0.0.1:" + agent.getAddress().getPort()), "token")) {
      assertThatThrownBy(() -> api.delete("001010000000001"))
          .hasMessageContaining("may or may not");
      assertThatThrownBy(() -> api.bulk(Collections.emptyIterator()))
          .hasMessageContaining("may or may not");
      assertThatThrownBy(api::status).hasMessageNotContaining("may or may not");
    } finally {
      agent.stop(0);
    }
  }
}
