package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class NumberMendingTest {
  private static final String STATUS =
      """
      {"seenFrom": "a", "subscribers": 2, "sites": [], "links": [], "owners": [0], "alarms": []}
      """;
  private static final String CLAIMS =
      """
      {"checked": 2, "restored": 0,
       "shared": [{"msisdn": "4477", "holder": "001011", "other": "001012"}]}
      """;

  @Test
  void aNumberWithTwoHoldersIsNamedAndFailsTheCommand(@TempDir Path folder) throws IOException {
    Path token = Files.writeString(Files.createTempFile(folder, "token", ""), "0".repeat(64));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpServer agent = HttpServer.create(address, 0, "/", NumberMendingTest::answer);
    agent.start();
    var printed = new StringWriter();
    try {
      int exitCode =
          new CommandLine(new SubscriberCommand.MendNumbers())
              .setOut(new PrintWriter(printed, true))
              .setErr(new PrintWriter(printed, true))
              .execute(
                  "--admin=http://127.0.0.1:" + agent.getAddress().getPort(),
                  "--token-file=" + token);
      assertThat(printed.toString()).contains("+4477 belongs to both 001011", "and 001012");
      assertThat(exitCode).isOne();
    } finally {
      agent.stop(0);
    }
  }

  private static void answer(HttpExchange call) throws IOException {
    try (call) {
      call.sendResponseHeaders(200, 0);
      String body = call.getRequestMethod().equals("POST") ? CLAIMS : STATUS;
      call.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
