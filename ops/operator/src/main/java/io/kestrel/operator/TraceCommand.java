package io.kestrel.operator;

import io.kestrel.api.AdminClient;
import io.kestrel.api.Fields;
import io.kestrel.api.Trace;
import io.kestrel.config.setup.PrivateFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss trace}. */
@Command(
    name = "trace",
    description =
        "Records one subscriber's Diameter and 5G messages as a pcap, with the secrets masked.")
public final class TraceCommand extends EveryAgentCommand {
  private static final int MAX_AGENTS = 256;

  @Parameters(
      index = "0",
      paramLabel = "IMSI",
      description = "An IMSI, or an MSISDN behind a plus sign.")
  String who = "";

  @Parameters(index = "1", paramLabel = "FILE", description = "A new pcap file.")
  Path file = Path.of("");

  @Option(names = "--duration", description = "How long to record (default: 60s).")
  Duration duration = Duration.ofMinutes(1);

  @Override
  protected void run(AdminClient api) throws IOException {
    long seconds =
        Fields.inRange("--duration, in seconds,", duration.toSeconds(), 1, Trace.MAX_SECONDS);
    String path =
        AdminClient.subscriberPath(SubscriberCommand.imsiOf(api, who))
            + "/trace?seconds="
            + seconds;
    try (var pcap = PrivateFile.createNew(file)) {
      warn("Recording for " + seconds + " s...");
      List<List<Trace.Message>> byAgent =
          askAgents(MAX_AGENTS, "POST", path, Trace.class).stream()
              .map(trace -> trace.map(Trace::messages).orElse(List.of()))
              .toList();
      Pcap.write(byAgent, pcap.out());
      pcap.commit();
      say("Wrote " + byAgent.stream().mapToInt(List::size).sum() + " messages to " + file + ".");
    }
  }
}
