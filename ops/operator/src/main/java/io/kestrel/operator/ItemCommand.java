package io.kestrel.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.api.AdminClient;
import io.kestrel.api.CatalogueSpec;
import io.kestrel.api.ItemSpec;
import io.kestrel.api.Json;
import io.kestrel.api.ServiceRules;
import io.kestrel.protocol.Item;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ParentCommand;

/** What the commands for each kind of item in the catalogue share. */
abstract class ItemCommand {
  private final Item.Kind kind;
  private final List<Object> headings;

  ItemCommand(Item.Kind kind, Object... headings) {
    this.kind = kind;
    this.headings = List.of(headings);
  }

  /** An item's line in the list. */
  abstract List<Object> row(Item item);

  abstract static class OfKind extends ApiCommand {
    @ParentCommand @Nullable ItemCommand parent;

    ItemCommand parent() {
      return Objects.requireNonNull(parent);
    }
  }

  @Command(name = "list", description = "Lists them.")
  static final class ListAll extends OfKind {
    @Override
    protected void run(AdminClient api) {
      ObjectNode list =
          api.call("GET", "/v1/" + ItemSpec.collectionOf(parent().kind), null, ObjectNode.class);
      JsonNode incomplete = list.path(CatalogueSpec.INCOMPLETE);
      List<List<Object>> rows = new ArrayList<>(List.of(parent().headings));
      for (Item each : CatalogueSpec.parse(list).toItems(_ -> null)) {
        ServiceRules.faultsOf(each)
            .forEach(fault -> warn("Mend " + each.name() + ": " + fault + "."));
        rows.add(parent().row(each));
      }
      sayTable(rows);
      incomplete.forEach(name ->
          warn("A change to " + name.asText() + " reached only some partitions: make it again."));
    }
  }

  abstract static class Named extends OfKind {
    @Parameters(index = "0", paramLabel = "NAME")
    String name = "";

    void show(AdminClient api, String method, String subpath, @Nullable Object body) {
      sayJson(
          api.call(method, ItemSpec.pathOf(parent().kind, name) + subpath, body, JsonNode.class));
    }
  }

  @Command(name = "show", description = "Prints one as JSON, which 'put' takes back.")
  static final class Show extends Named {
    @Override
    protected void run(AdminClient api) {
      show(api, "GET", "", null);
    }
  }

  @Command(
      name = "put",
      description = "Creates or replaces one. Attached subscribers' MMEs are told.")
  static final class Put extends Named {
    @Parameters(index = "1", paramLabel = "FILE", description = "JSON. /dev/stdin will do.")
    Path file = Path.of("");

    @Override
    protected void run(AdminClient api) throws IOException {
      show(api, "PUT", "", Json.parse(Files.readAllBytes(file), ItemSpec.typeOf(parent().kind)));
    }
  }

  @Command(name = "delete", description = "Deletes one that nobody has.")
  static final class Delete extends Named {
    @Override
    protected void run(AdminClient api) {
      show(api, "DELETE", "", null);
    }
  }
}
