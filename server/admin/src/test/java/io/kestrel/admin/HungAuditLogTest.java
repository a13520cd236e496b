package io.kestrel.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.Json;
import io.kestrel.client.NodeClient;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A pipe that nobody reads stands for a hung disk, once it is full. */
class HungAuditLogTest {
  private static final int CALLS = 200;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void changesGoOnAndTheirLinesFollowInOrder(@TempDir Path folder) throws Exception {
    Path log = folder.resolve("audit.log");
    assertThat(new ProcessBuilder("mkfifo", log.toString()).start().waitFor()).isZero();
    NodeClient client = PlayedAgent.clientOf(1);
    try (var pipe = new RandomAccessFile(log.toFile(), "rw");
        var agent = new PlayedAgent(client, new PlayedNode(client), folder)) {
      for (int i = 0; i < CALLS; i++) {
        agent.api.call("PATCH", pathOf(i), Map.of("barred", true), JsonNode.class);
      }
      for (int i = 0; i < CALLS; i++) {
        for (int status : new int[] {102, 102, 200}) {
          JsonNode line = Json.MAPPER.readTree(pipe.readLine());
          assertThat(line.path("path").asText()).isEqualTo(pathOf(i));
          assertThat(line.path("status").asInt()).isEqualTo(status);
        }
      }
    }
  }

  private static String pathOf(int subscriber) {
    return AdminClient.subscriberPath("00101%010d".formatted(subscriber));
  }
}
