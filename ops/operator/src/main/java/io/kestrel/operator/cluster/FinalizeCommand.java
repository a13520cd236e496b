package io.kestrel.operator.cluster;

import io.kestrel.api.AdminClient;
import io.kestrel.api.Finalized;
import io.kestrel.codec.Level;
import io.kestrel.operator.ApiCommand;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code hss cluster finalize}. */
@Command(
    name = "finalize",
    description = "End an upgrade: switch its features on. No host can be rolled back afterwards.")
final class FinalizeCommand extends ApiCommand {
  @Option(
      names = "--without",
      paramLabel = "NAME",
      split = ",",
      description = "A site or process that is down. It can return only with this release.")
  List<String> without = new ArrayList<>();

  @Override
  protected void run(AdminClient api) {
    Finalized done = Finalized.request(api, without);
    say("The cluster is at level " + done.level() + ".");
    if (done.level() < Level.LATEST.number()) {
      warn(
          "The agent that was called runs an earlier release, so level "
              + Level.LATEST.number()
              + " is not on. Upgrade its host, and repeat this.");
      fail();
    }
    if (!done.absent().isEmpty()) {
      say(
          "Not heard: "
              + String.join(", ", done.absent())
              + ". Each rejoins once it runs this release.");
    }
  }
}
