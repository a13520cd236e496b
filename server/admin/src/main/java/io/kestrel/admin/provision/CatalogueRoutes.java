package io.kestrel.admin.provision;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.access.Grants;
import io.kestrel.admin.access.Holder;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.CatalogueCopies;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.api.ApiException;
import io.kestrel.api.CatalogueSpec;
import io.kestrel.api.Fields;
import io.kestrel.api.RowErrors;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Selection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Many items of the catalogue at once. */
public final class CatalogueRoutes {
  /** A shard applies this much for each of its partitions, between attaches. */
  private static final int CALL_BYTES = 8 << 10;

  private final Cluster cluster;

  public CatalogueRoutes(Cluster cluster) {
    this.cluster = cluster;
  }

  public void list(Context http, Item.Kind kind) {
    show(http, List.of(kind), Selection.of(kind));
  }

  public void get(Context http) {
    show(http, List.of(Item.Kind.values()), Selection.EVERYTHING);
  }

  /** Creates or replaces the items, once all have been checked. Others stay. */
  public void put(Context http) {
    ItemVersions.serve(cluster, new Caller(http), versions -> put(http, versions));
  }

  private void put(Context http, ItemVersions versions) {
    Bodies.useHuge(
        http,
        ObjectNode.class,
        CatalogueSpec.MAX_BODY_BYTES,
        body -> {
          CatalogueSpec spec = CatalogueSpec.parse(body);
          int stored = versions.inTurn(lease -> store(lease, versions, http, spec));
          http.json(Map.of("stored", stored));
        });
  }

  private int store(CatalogueLease lease, ItemVersions versions, Context http, CatalogueSpec spec) {
    versions.yieldToLater(lease, List.copyOf(spec.specs().keySet()));
    CatalogueCopies before = lease.readAll();
    List<Item> items = spec.toItems(before.items()::get);
    long growth = 0;
    for (Item item : items) {
      Item earlier = before.items().get(item.ref());
      Fields.within(
          item.ref().toString(),
          () -> {
            for (Item.Ref named : item.references()) {
              if (!spec.specs().containsKey(named) && !before.items().containsKey(named)) {
                throw ApiException.invalid(RowErrors.lacks(named));
              }
            }
            return ItemRoutes.admitted(cluster, http, item, earlier);
          });
      growth += item.bytes() - (earlier == null ? 0 : earlier.bytes());
    }
    if (growth > before.freeBytes()) {
      throw ItemCopies.noRoom();
    }
    AuditLog.announce(http, CatalogueSpec.show(List.of(Item.Kind.values()), items));
    for (List<Item> batch :
        CatalogueSpec.inBatches(items, cluster.level().atLeast(Level.V7) ? CALL_BYTES : 0)) {
      new Caller(http).require();
      ItemCopies.write(lease, batch, lease.partitions());
    }
    versions.renew(lease, items.stream().map(Item::ref).toList());
    return items.size();
  }

  private void show(Context http, List<Item.Kind> kinds, Selection selection) {
    CatalogueCopies copies = cluster.catalogue(selection);
    Grants grants = Holder.of(http).grants();
    Predicate<Item.Ref> seen =
        item -> item.kind() != Item.Kind.PROFILE || grants.allow(Grants.Kind.PROFILE, item.name());
    Map<String, Object> lists =
        CatalogueSpec.show(
            kinds, copies.items().values().stream().filter(item -> seen.test(item.ref())).toList());
    lists.put(
        CatalogueSpec.INCOMPLETE,
        copies.incomplete().stream().filter(seen).map(Item.Ref::name).toList());
    http.json(lists);
  }
}
