package io.kestrel.operator;

import io.kestrel.api.ApnSpec;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.Item;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code hss apn}. */
@Command(
    name = "apn",
    description = "Shows and changes the APNs that profiles and subscribers add by name.",
    subcommands = {
      ItemCommand.ListAll.class,
      ItemCommand.Show.class,
      ItemCommand.Put.class,
      ItemCommand.Delete.class
    })
public final class ApnCommand extends ItemCommand {
  private ApnCommand() {
    super(Item.Kind.APN, "APN", "TYPE", "QCI", "UP BIT/S", "DOWN BIT/S", "GATEWAY");
  }

  @Override
  List<Object> row(Item item) {
    Apn apn = ((CatalogueApn) item).apn();
    return List.of(
        apn.name(),
        ApnSpec.PDN_TYPES.get(apn.pdnType()),
        apn.qci(),
        apn.uplinkBitsPerSecond(),
        apn.downlinkBitsPerSecond(),
        apn.attributes().text(Attribute.GATEWAY));
  }
}
