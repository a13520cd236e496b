package io.kestrel.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
        caller.getOutputStream().write(answers.getBytes(US_ASCII));
        assertThatThrownBy(load::get).hasMessageContaining("stopped at line 7");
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
        caller.getOutputStream().write(unfinished.getBytes(US_ASCII));
        assertThatThrownBy(load::get)
            .hasMessageContainingAll("does not answer as an admin API does", "may or may not");
      }
    }
  }

  @Test
  void aChangeThatGetsNoAnswerIsNotCalledAFailure() throws IOException {
    var agent = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    agent.createContext("/", HttpExchange::close);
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
