package io.kestrel.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.ClusterStatus;
import io.kestrel.api.Fields;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss site}. */
@Command(
    name = "site",
    description = "Drains a site, brings it back, suspends it, or gives it up.",
    subcommands = {
      SiteCommand.Drain.class,
      SiteCommand.Undrain.class,
      SiteCommand.Suspend.class,
      SiteCommand.Waive.class
    })
public final class SiteCommand {
  private SiteCommand() {}

  abstract static class OfSite extends ApiCommand {
    @Parameters(paramLabel = "SITE")
    String site = "";

    JsonNode send(AdminClient api, String method, String action) {
      return api.call(
          method, "/v1/sites/" + Fields.name("a site", site) + "/" + action, null, JsonNode.class);
    }
  }

  @Command(
      name = "drain",
      description = "Moves all ownership away from a site, and waits for that.")
  static final class Drain extends OfSite {
    @Option(names = "--wait-seconds", description = "How long to wait (default: ${DEFAULT-VALUE}).")
    int waitSeconds = 120;

    @Override
    protected void run(AdminClient api) throws InterruptedException {
      send(api, "PUT", "drain");
      Instant deadline = Instant.now().plusSeconds(waitSeconds);
      for (int owned; (owned = owned(api)) > 0; Thread.sleep(250)) {
        if (Instant.now().isAfter(deadline)) {
          throw new ApiException(
              ApiException.UNAVAILABLE,
              "site "
                  + site
                  + " still owns "
                  + owned
                  + " partitions, and goes on handing them over: see 'hss status'");
        }
      }
      say("Site " + site + " owns nothing. It still stores changes and authenticates.");
    }

    private int owned(AdminClient api) {
      return api.status().sites().stream()
          .filter(each -> each.name().equals(site))
          .mapToInt(ClusterStatus.Site::owned)
          .sum();
    }
  }

  @Command(name = "undrain", description = "Lets ownership return to a site, at its own pace.")
  static final class Undrain extends OfSite {
    @Override
    protected void run(AdminClient api) {
      send(api, "DELETE", "drain");
      say("Ownership returns to site " + site + ".");
    }
  }

  @Command(
      name = "suspend",
      description = "Has the other two sites stop waiting for a site's silent nodes now.")
  static final class Suspend extends OfSite {
    @Override
    protected void run(AdminClient api) {
      int partitions = send(api, "POST", "suspend").path("partitions").asInt();
      say(
          "Site %s is suspended in %d partitions, until it answers. They now need both other sites."
              .formatted(site, partitions));
    }
  }

  @Command(
      name = "waive",
      description = "Lets the partitions that wait for a lost node or site go on without it.")
  static final class Waive extends OfSite {
    @Option(names = "--confirm", paramLabel = "SITE", description = "The site's name again.")
    @Nullable String confirmation;

    @Option(
        names = "--accept-loss",
        description = "Needed, since any waiver may lose acknowledged changes.")
    boolean acceptsLoss;

    @Override
    protected void run(AdminClient api) {
      if (!site.equals(confirmation)) {
        warn(
            "Waiving site "
                + site
                + " gives up its silent nodes and lost disks. A change that only they had is lost, though it was acknowledged.");
        warn("Those nodes must be stopped, and may come back only with empty data folders.");
        warn(
            "If it can be brought back as it is, do that. To go on, add --confirm %s --accept-loss"
                .formatted(site));
        fail();
        return;
      }
      JsonNode outcome = send(api, "POST", "waive?confirm=" + site + "&acceptLoss=" + acceptsLoss);
      say(
          "%d partitions go on without what site %s has lost, and may lack acknowledged changes."
              .formatted(outcome.path("partitions").asInt(), site));
      if (outcome.path("ofSilentNodes").asInt(1) > 0) {
        say("Move the data folders of its silent nodes aside before you start them again.");
      }
      say("Run 'hss token list' with a token in a file, and create again any that have ended.");
      if (outcome.path("mendsNumbers").asBoolean()) {
        say(
            "The nodes now mend the numbers. When 'hss status' no longer shows NUMBERS_IN_DOUBT,"
                + " 'hss subscriber mend-numbers' lists any that two subscribers have.");
      } else {
        say(
            "Numbers may have been lost with it, and are mended now. If that breaks off, run 'hss subscriber mend-numbers'.");
        NumberMending.run(this, api);
      }
    }
  }
}
