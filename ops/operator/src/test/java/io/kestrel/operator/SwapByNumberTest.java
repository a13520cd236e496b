package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.api.AdminClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class SwapByNumberTest {
  private static final String OLD = "001010000000001";
  private static final String NEW = "001010000000002";

  private final List<String> paths = new CopyOnWriteArrayList<>();

  @Test
  void aSwapWhoseNumberHasMovedIsFinished() throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer agent = HttpServer.create(address, 0, "/", this::answer);
    agent.start();
    URI uri = URI.create("http://127.0.0.1:" + agent.getAddress().getPort());
    try (var api = new AdminClient(uri, "token")) {
      CommandLine.populateCommand(new SubscriberCommand.SwapSim(), "+4477001", NEW).run(api);
    } finally {
      agent.stop(0);
    }
    assertThat(paths).endsWith(AdminClient.subscriberPath(OLD) + ":swap");
  }

  private void answer(HttpExchange call) throws IOException {
    paths.add(call.getRequestURI().getPath());
    String body =
        paths.getLast().equals("/v1/subscribers")
            ? "{'subscribers': [{'imsi': '%s', 'swappedTo': '%s'}]}".formatted(OLD, NEW)
            : "{'imsi': '%s'}".formatted(NEW);
    try (call) {
      call.sendResponseHeaders(200, 0);
      call.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    }
  }
}
