package io.kestrel.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.CatalogueSpec;
import io.kestrel.api.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code hss catalogue}. */
@Command(
    name = "catalogue",
    description = "Exports and imports all profiles, APNs, roaming agreements and IMS services.",
    subcommands = {CatalogueCommand.Export.class, CatalogueCommand.Import.class})
public final class CatalogueCommand {
  private CatalogueCommand() {}

  @Command(
      name = "export",
      description = "Prints the whole catalogue as JSON, which 'import' takes back.")
  static final class Export extends ApiCommand {
    @Override
    protected void run(AdminClient api) {
      sayJson(api.call("GET", CatalogueSpec.PATH, null, JsonNode.class));
    }
  }

  @Command(
      name = "import",
      description = "Checks all of a file's items, and then creates or replaces them. Others stay.")
  static final class Import extends ApiCommand {
    @Parameters(paramLabel = "FILE", description = "JSON. /dev/stdin will do.")
    Path file = Path.of("");

    @Override
    protected void run(AdminClient api) throws IOException {
      say(
          "Stored %,d items."
              .formatted(
                  api.putCatalogue(Json.parse(Files.readAllBytes(file), ObjectNode.class), false)));
    }
  }
}
