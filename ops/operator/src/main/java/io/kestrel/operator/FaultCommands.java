package io.kestrel.operator;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApiException;
import io.kestrel.api.FaultyEntry;
import io.kestrel.api.FaultyEntry.State;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of {@code hss partition} for entries that have made the code throw. */
final class FaultCommands {
  private FaultCommands() {}

  private static List<FaultyEntry> all(AdminClient api) {
    return api.call("GET", "/v1/faults", null, FaultyEntry.All.class).faults();
  }

  private static void post(AdminClient api, FaultyEntry fault, String action) {
    String path = "/v1/partitions/" + fault.partition() + "/faults/" + fault.entry() + "/" + action;
    api.call("POST", path, null, FaultyEntry.All.class);
  }

  @Command(name = "faults", description = "Lists the entries that have made the code throw.")
  static final class Faults extends ApiCommand {
    @Override
    protected void run(AdminClient api) {
      List<FaultyEntry> faults = all(api);
      if (faults.isEmpty()) {
        say("No replica has halted, and nothing is set aside.");
      }
      for (FaultyEntry one : faults) {
        String where = one.state().isOfAHalt() ? "Site " + one.site() : "All sites";
        String kept = one.state() == State.SET_ASIDE ? ", with " + one.kept() + " kept" : "";
        say("%s: %s%s.".formatted(where, one.describe(), kept));
      }
    }
  }

  @Command(
      name = "set-aside",
      description =
          "Sets aside an entry that waits for this order. One that names no subscriber is lost.")
  static final class SetAside extends ApiCommand {
    @Parameters(paramLabel = "PARTITION", description = "Its number.")
    int partition;

    @Override
    protected void run(AdminClient api) {
      FaultyEntry halted =
          all(api).stream()
              .filter(one -> one.partition() == partition && one.state().isOfAHalt())
              .reduce((_, later) -> later)
              .orElse(null);
      if (halted == null) {
        warn("Nothing was set aside: partition " + partition + " has halted at no site.");
        fail();
        return;
      }
      post(api, halted, "set-aside");
      say("Entry %d of partition %d is set aside.".formatted(halted.entry(), partition));
    }
  }

  @Command(
      name = "resume",
      description = "Applies the entries that were set aside, and serves their subscribers again.")
  static final class Resume extends ApiCommand {
    @Parameters(paramLabel = "PARTITION", description = "Their numbers (default: all).")
    List<Integer> partitions = List.of();

    @Option(names = "--subscriber", paramLabel = "IMSI", description = "Only this one.")
    @Nullable String subject;

    @Option(
        names = "--discard",
        description = "Drop that subscriber's kept entries instead, while the bug is still there.")
    boolean discards;

    /** The first that throws again ends it, since each would halt a partition. */
    @Override
    protected void run(AdminClient api) {
      if (discards && subject == null) {
        warn("Nothing was discarded: name the subscriber with --subscriber.");
        fail();
        return;
      }
      List<FaultyEntry> chosen =
          all(api).stream()
              .filter(one -> !one.state().isOfAHalt())
              .filter(one -> partitions.isEmpty() || partitions.contains(one.partition()))
              .filter(one -> subject == null || subject.equals(one.subject()))
              .toList();
      if (chosen.isEmpty()) {
        warn("Nothing was resumed: no such entry is set aside.");
        fail();
      }
      for (FaultyEntry one : chosen) {
        try {
          post(api, one, discards ? "discard" : "resume");
        } catch (ApiException e) {
          if (e.status() != ApiException.CONFLICT) {
            throw e;
          }
          warn(e.reason());
          fail();
          continue;
        }
        if (one.state() == State.UNREADABLE) {
          say(one.subject() + " is read again.");
          continue;
        }
        say(
            one.subject() == null
                ? "Entry %d of partition %d is off the list."
                    .formatted(one.entry(), one.partition())
                : one.subject()
                    + (discards
                        ? " is served again. Its kept writes are dropped. If release 0.9.0 kept them, they may have been acknowledged."
                        : " is served again, and its kept entries are applied."));
      }
    }
  }
}
