package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.api.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SubscriberListsTest {
  @Test
  void anAgentThatWouldIgnoreAFilterIsNotAsked() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer agent = HttpServer.create(address, 0, "/", SubscriberListsTest::answerOnlyLists);
    agent.start();
    URI uri = URI.create("http://127.0.0.1:" + agent.getAddress().getPort());
    try (var api = new AdminClient(uri, "token")) {
      var list = CommandLine.populateCommand(new SubscriberLists.ListSome(), "--profile=gold");
      assertThatThrownBy(() -> list.run(api)).hasMessageContaining("too old to filter");
    } finally {
      agent.stop(0);
    }
  }

  private static void answerOnlyLists(HttpExchange call) throws IOException {
    try (call) {
      boolean known = call.getRequestURI().getPath().equals("/v1/subscribers");
      if (!known) {
        call.getResponseHeaders().set("Hss-Refusal", "404");
      }
      call.sendResponseHeaders(known ? 200 : 404, 0);
      String body = known ? "{\"subscribers\":[]}" : "{\"error\":\"no such call\"}";
      call.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
