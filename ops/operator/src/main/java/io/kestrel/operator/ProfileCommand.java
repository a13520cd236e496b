package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.ApnSpec;
import io.kestrel.api.Json;
import io.kestrel.api.ProfileSpec;
import io.kestrel.api.ServiceRules;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code hss profile}. */
@Command(
    name = "profile",
    description = "Shows and changes shared profiles and their APNs.",
    subcommands = {
      ProfileCommand.ListAll.class,
      ProfileCommand.Show.class,
      ProfileCommand.Put.class,
      ProfileCommand.Delete.class,
      ProfileCommand.PutApn.class,
      ProfileCommand.DeleteApn.class
    })
public final class ProfileCommand {
  private ProfileCommand() {}

  @Command(name = "list", description = "Lists the profiles.")
  static final class ListAll extends ApiCommand {
    @Override
    protected void run(AdminClient api) {
      ProfileSpec.Catalogue catalogue = api.profiles();
      List<List<Object>> rows =
          new ArrayList<>(
              List.of(List.of("PROFILE", "UP BIT/S", "DOWN BIT/S", "ROAMING", "SMS", "APNS")));
      for (ProfileSpec spec : catalogue.profiles()) {
        Profile each = spec.toNamed(requireNonNull(spec.name()));
        ServiceRules.faultsOf(each)
            .forEach(fault -> warn("Mend " + each.name() + ": " + fault + "."));
        rows.add(
            List.of(
                each.name(),
                each.uplinkBitsPerSecond(),
                each.downlinkBitsPerSecond(),
                each.roaming(),
                each.sms(),
                each.apns().stream().map(Apn::name).collect(Collectors.joining(", "))));
      }
      sayTable(rows);
      catalogue
          .incomplete()
          .forEach(name ->
              warn("A change to " + name + " reached only some partitions: make it again."));
    }
  }

  abstract static class Named extends ApiCommand {
    @Parameters(index = "0", paramLabel = "PROFILE")
    String name = "";

    void show(AdminClient api, String method, String subpath, @Nullable Object body) {
      sayJson(api.call(method, ProfileSpec.path(name) + subpath, body, JsonNode.class));
    }
  }

  @Command(name = "show", description = "Prints a profile as JSON, which 'put' takes back.")
  static final class Show extends Named {
    @Override
    protected void run(AdminClient api) {
      show(api, "GET", "", null);
    }
  }

  @Command(
      name = "put",
      description = "Creates or replaces a profile. Attached subscribers' MMEs are told.")
  static final class Put extends Named {
    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description = "The profile as JSON. /dev/stdin will do.")
    Path file = Path.of("");

    @Override
    protected void run(AdminClient api) throws IOException {
      show(api, "PUT", "", Json.parse(Files.readAllBytes(file), ProfileSpec.class));
    }
  }

  @Command(name = "delete", description = "Deletes a profile that nobody has.")
  static final class Delete extends Named {
    @Override
    protected void run(AdminClient api) {
      show(api, "DELETE", "", null);
    }
  }

  abstract static class OfApn extends Named {
    @Parameters(index = "1", paramLabel = "APN")
    String apn = "";

    String subpath() {
      return "/apns/" + URLEncoder.encode(apn, UTF_8);
    }
  }

  @Command(name = "put-apn", description = "Adds an APN to a profile, or replaces it.")
  static final class PutApn extends OfApn {
    @Parameters(
        index = "2",
        paramLabel = "FILE",
        description = "The APN as JSON. /dev/stdin will do.")
    Path file = Path.of("");

    @Override
    protected void run(AdminClient api) throws IOException {
      show(api, "PUT", subpath(), Json.parse(Files.readAllBytes(file), ApnSpec.class));
    }
  }

  @Command(name = "delete-apn", description = "Takes an APN out of a profile.")
  static final class DeleteApn extends OfApn {
    @Override
    protected void run(AdminClient api) {
      show(api, "DELETE", subpath(), null);
    }
  }
}
