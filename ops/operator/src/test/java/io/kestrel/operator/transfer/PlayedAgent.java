package io.kestrel.operator.transfer;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.api.AdminClient;
import io.kestrel.api.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;

/** An admin API on loopback, whose JSON answers a test gives. */
final class PlayedAgent implements AutoCloseable {
  interface Answers {
    Object to(HttpExchange call) throws IOException;
  }

  final AdminClient api;
  private final HttpServer server;

  PlayedAgent(Answers answers) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            call -> {
              try (call) {
                byte[] answer = Json.bytes(answers.to(call));
                call.sendResponseHeaders(200, 0);
                call.getResponseBody().write(answer);
              }
            });
    server.start();
    api = new AdminClient(URI.create("http://127.0.0.1:" + server.getAddress().getPort()), "token");
  }

  @Override
  public void close() {
    api.close();
    server.stop(0);
  }
}
