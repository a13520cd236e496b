package io.kestrel.operator.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.kestrel.codec.Level;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;

class FinalizeCommandTest {
  @ParameterizedTest
  @EnumSource(from = "V8")
  void onlyThisReleasesLevelIsASuccess(Level ofTheAgent, @TempDir Path folder) throws IOException {
    byte[] body = "{\"level\": %d, \"absent\": []}".formatted(ofTheAgent.number()).getBytes(UTF_8);
    HttpServer agent =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            call -> {
              try (call) {
                call.sendResponseHeaders(200, 0);
                call.getResponseBody().write(body);
              }
            });
    Path token = Files.writeString(folder.resolve("token"), "token");
    Files.setPosixFilePermissions(token, PosixFilePermissions.fromString("rw-------"));
    var printed = new StringWriter();
    var out = new PrintWriter(printed, true);
    agent.start();
    try {
      int exit =
          new CommandLine(new FinalizeCommand())
              .setOut(out)
              .setErr(out)
              .execute(
                  "--admin=http://127.0.0.1:" + agent.getAddress().getPort(),
                  "--token-file=" + token);
      assertThat(exit).as(printed.toString()).isEqualTo(ofTheAgent == Level.LATEST ? 0 : 1);
      assertThat(printed.toString().contains("an earlier release")).isEqualTo(exit == 1);
    } finally {
      agent.stop(0);
    }
  }
}
