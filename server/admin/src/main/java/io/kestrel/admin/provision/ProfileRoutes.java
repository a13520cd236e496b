package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.protocol.Item;

/** The routes of profiles. */
public final class ProfileRoutes extends ItemRoutes {
  private final CatalogueRoutes catalogue;

  public ProfileRoutes(Cluster cluster) {
    super(cluster, Item.Kind.PROFILE);
    catalogue = new CatalogueRoutes(cluster);
  }

  public void list(Context http) {
    catalogue.list(http, Item.Kind.PROFILE);
  }
}
