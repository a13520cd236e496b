package io.kestrel.operator.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.Fields;
import io.kestrel.operator.ApiCommand;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss node drain}. */
@Command(
    name = "drain",
    description = "Have a node give up its ownership, peers and partitions, until its next start.")
public final class DrainNodeCommand extends ApiCommand {
  private static final String NODE = "A node, such as a-node2.";

  @Parameters(paramLabel = "NODE", description = NODE)
  String name = "";

  @Option(names = "--wait-seconds", description = "How long to wait (default: ${DEFAULT-VALUE}).")
  int waitSeconds = 600;

  @Command(name = "undrain", description = "Let a drained node take its work back.")
  public static final class Undo extends ApiCommand {
    @Parameters(paramLabel = "NODE", description = NODE)
    String name = "";

    @Override
    protected void run(AdminClient api) {
      api.call("DELETE", path(name), null, JsonNode.class);
      say(name + " takes its partitions back.");
    }
  }

  @Override
  protected void run(AdminClient api) throws InterruptedException {
    JsonNode node = api.call("PUT", path(name), null, JsonNode.class);
    Instant deadline = Instant.now().plusSeconds(waitSeconds);
    for (; !isEmpty(node, api.status()); Thread.sleep(250)) {
      if (Instant.now().isAfter(deadline)) {
        throw new ApiException(
            ApiException.UNAVAILABLE,
            name + " still has partitions, and goes on handing them over: see 'hss status'");
      }
    }
    say(name + " has no partitions. It takes them back when it is next started.");
  }

  private static boolean isEmpty(JsonNode node, ClusterStatus status) {
    return status.sites().stream()
        .filter(site -> site.name().equals(node.path("site").asText()))
        .allMatch(site -> site.servesWithout(node.path("node").asInt()));
  }

  private static String path(String name) {
    return "/v1/nodes/" + Fields.name("a node", name) + "/drain";
  }
}
