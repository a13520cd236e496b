package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ResetResult;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hss reset}. */
@Command(
    name = "reset",
    description =
        "Sends a Reset to each connected MME, one at a time, so that it registers its phones again.")
public final class ResetCommand extends EveryAgentCommand {
  @Option(names = "--gap", description = "The pause between two MMEs (default: 1s).")
  Duration gap = Duration.ofSeconds(1);

  @Option(
      names = "--prefix",
      split = ",",
      paramLabel = "DIGITS",
      description = "Only for the IMSIs that begin so.")
  List<String> prefixes = new ArrayList<>();

  @Override
  protected void run(AdminClient api) throws IOException {
    String path =
        "/v1/reset?gapMillis="
            + gap.toMillis()
            + prefixes.stream()
                .map(prefix -> "&prefix=" + URLEncoder.encode(prefix, UTF_8))
                .collect(Collectors.joining());
    List<ResetResult> results =
        askAgents(1, path, ResetResult.class).stream().flatMap(Optional::stream).toList();
    Set<String> confirmed =
        results.stream().flatMap(result -> result.confirmed().stream()).collect(Collectors.toSet());
    List<String> failed =
        results.stream()
            .flatMap(result -> result.failed().stream())
            .filter(mme -> !confirmed.contains(mme))
            .distinct()
            .toList();
    failed.forEach(mme -> warn(mme + " did not confirm"));
    say(confirmed.size() + " MMEs confirmed the Reset, and " + failed.size() + " did not.");
    if (confirmed.isEmpty() && failed.isEmpty()) {
      warn("no MME is connected; run this again when they are");
    }
    if (confirmed.isEmpty() || !failed.isEmpty()) {
      fail();
    }
  }
}
