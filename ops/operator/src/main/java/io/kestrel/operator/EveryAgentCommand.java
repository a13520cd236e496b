package io.kestrel.operator;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;
import picocli.CommandLine.Option;

/** A command whose work each agent does for its own Diameter peers. */
abstract class EveryAgentCommand extends ApiCommand {
  @Option(
      names = "--also",
      split = ",",
      paramLabel = "URL",
      description = "The admin APIs of further agents.")
  List<URI> others = new ArrayList<>();

  /**
   * Asks each agent, and waits as long as it takes. One that fails is reported, and gives nothing.
   */
  final <T> List<Optional<T>> askAgents(int atOnce, String method, String path, Class<T> answer)
      throws IOException {
    return connection.openAll(others).stream()
        .gather(
            Gatherers.<AdminClient, Optional<T>>mapConcurrent(
                atOnce,
                agent -> {
                  try (agent) {
                    return Optional.of(agent.await(method, path, answer));
                  } catch (ApiException e) {
                    warn("hss: " + e.reason());
                    fail();
                    return Optional.empty();
                  }
                }))
        .toList();
  }
}
