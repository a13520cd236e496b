package io.kestrel.operator.transfer;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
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
                int status = 200;
                Object answer;
                try {
                  answer = answers.to(call);
                } catch (ApiException refusal) {
                  status = refusal.status();
                  answer = new ApiException.Body(refusal.reason());
                  call.getResponseHeaders().set(ApiException.MARK, "" + status);
                }
                call.sendResponseHeaders(status, 0);
                call.getResponseBody().write(Json.bytes(answer));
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
