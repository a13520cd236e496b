package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.kestrel.api.AdminClient;
import io.kestrel.api.ApnSpec;
import io.kestrel.api.Json;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code hss profile}. */
@Command(
    name = "profile",
    description = "Shows and changes shared profiles and their APNs.",
    subcommands = {
      ItemCommand.ListAll.class,
      ItemCommand.Show.class,
      ItemCommand.Put.class,
      ItemCommand.Delete.class,
      ProfileCommand.PutApn.class,
      ProfileCommand.DeleteApn.class
    })
public final class ProfileCommand extends ItemCommand {
  private ProfileCommand() {
    super(Item.Kind.PROFILE, "PROFILE", "UP BIT/S", "DOWN BIT/S", "ROAMING", "SMS", "APNS");
  }

  @Override
  List<Object> row(Item item) {
    var profile = (Profile) item;
    return List.of(
        profile.name(),
        profile.uplinkBitsPerSecond(),
        profile.downlinkBitsPerSecond(),
        profile.roamingRule(),
        profile.sms(),
        Stream.concat(
                profile.apns().stream().map(Apn::name),
                profile.attributes().list(Attribute.EXTRA_APNS).stream())
            .collect(Collectors.joining(", ")));
  }

  abstract static class OfApn extends ItemCommand.Named {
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
