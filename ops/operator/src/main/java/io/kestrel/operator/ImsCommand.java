package io.kestrel.operator;

import io.kestrel.protocol.ImsService;
import io.kestrel.protocol.Item;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code hss ims}. */
@Command(
    name = "ims",
    description = "Shows and changes IMS services.",
    subcommands = {
      ItemCommand.ListAll.class,
      ItemCommand.Show.class,
      ItemCommand.Put.class,
      ItemCommand.Delete.class
    })
public final class ImsCommand extends ItemCommand {
  private ImsCommand() {
    super(Item.Kind.IMS, "SERVICE", "DOMAIN", "FILTER CRITERIA");
  }

  @Override
  List<Object> row(Item item) {
    var service = (ImsService) item;
    return List.of(service.name(), service.domains().home(), service.filterCriteria().size());
  }
}
