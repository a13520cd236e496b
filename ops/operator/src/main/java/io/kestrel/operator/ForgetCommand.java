package io.kestrel.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.kestrel.api.AdminClient;
import java.net.URLEncoder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code hss forget}. */
@Command(
    name = "forget",
    description =
        "Drops the notices that are owed to an MME, AMF or SMS centre that is gone for good.")
public final class ForgetCommand extends ApiCommand {
  @Parameters(
      paramLabel = "HOST",
      description = "The peer's Origin-Host, or an AMF's name, as in amf-00101-cafe00.")
  String host = "";

  @Option(names = "--confirm", paramLabel = "HOST", description = "The peer's name again.")
  @Nullable String confirmation;

  @Override
  protected void run(AdminClient api) {
    if (!host.equals(confirmation)) {
      warn("If " + host + " comes back with its state, it will keep subscribers that it has lost.");
      warn("To go on, add --confirm " + host);
      fail();
      return;
    }
    String name = URLEncoder.encode(host, UTF_8);
    JsonNode outcome =
        api.call("DELETE", "/v1/peers/" + name + "/notices?confirm=" + name, null, JsonNode.class);
    long dropped = outcome.path("dropped").asLong();
    if (!outcome.path("exact").asBoolean()) {
      say(
          "Nothing is owed to "
              + host
              + " any more. Notices dropped: "
              + dropped
              + ", and an unknown number whose count was lost.");
    } else if (dropped == 0) {
      say("No notice was owed to " + host + ". If you expected some, check the name.");
    } else {
      say("Notices dropped: " + dropped + ".");
    }
  }
}
