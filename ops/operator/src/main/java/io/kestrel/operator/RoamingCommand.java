package io.kestrel.operator;

import io.kestrel.protocol.Agreement;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Attributes;
import io.kestrel.protocol.Item;
import java.util.Collection;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code hss roaming}. */
@Command(
    name = "roaming",
    description = "Shows and changes roaming agreements.",
    subcommands = {
      ItemCommand.ListAll.class,
      ItemCommand.Show.class,
      ItemCommand.Put.class,
      ItemCommand.Delete.class
    })
public final class RoamingCommand extends ItemCommand {
  private RoamingCommand() {
    super(Item.Kind.AGREEMENT, "AGREEMENT", "DEFAULT", "ALLOWED NETWORKS", "DENIED NETWORKS");
  }

  @Override
  List<Object> row(Item item) {
    var agreement = (Agreement) item;
    Collection<Attributes> networks = agreement.conditionsByPlmn().values();
    long denied = networks.stream().filter(each -> each.has(Attribute.DENY)).count();
    return List.of(
        agreement.name(),
        agreement.allowsOthers() ? "allow" : "deny",
        networks.size() - denied,
        denied);
  }
}
