package io.kestrel.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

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
