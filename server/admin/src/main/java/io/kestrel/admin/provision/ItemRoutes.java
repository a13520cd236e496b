package io.kestrel.admin.provision;

import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import io.kestrel.admin.access.AuditLog;
import io.kestrel.admin.cluster.Caller;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.ApnSpec;
import io.kestrel.api.ItemSpec;
import io.kestrel.api.ProfileSpec;
import io.kestrel.api.ServiceRules;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The items of one kind. Each partition has a copy, so a change is complete when all have it. */
public final class ItemRoutes {
  static final String FEATURE = "Tariffs and roaming agreements";

  /** An agreement can have hundreds of partners. */
  private static final int MAX_AGREEMENT_BYTES = 1 << 20;

  private record Versioned(Item item, long version) {}

  private final Cluster cluster;
  private final Item.Kind kind;

  public ItemRoutes(Cluster cluster, Item.Kind kind) {
    this.cluster = cluster;
    this.kind = kind;
  }

  public void get(Context http) {
    Item item = existing(ItemCopies.read(cluster, ref(http)));
    show(http, new Versioned(item, ItemVersions.read(cluster, item.ref())));
  }

  public void put(Context http) {
    serve(http, versions -> put(http, versions));
  }

  private void put(Context http, ItemVersions versions) {
    ItemSpec spec =
        Bodies.parse(
            http,
            ItemSpec.typeOf(kind),
            kind == Item.Kind.AGREEMENT ? MAX_AGREEMENT_BYTES : Bodies.MAX_BYTES);
    if (spec.name() != null && !ItemSpec.named(kind, spec.name()).equals(ref(http))) {
      throw ApiException.invalid("name differs from the one in the path");
    }
    show(http, change(http, versions, (lease, copies) -> store(lease, copies, http, spec)));
  }

  public void delete(Context http) {
    serve(
        http,
        versions -> http.json(Map.of("deleted", change(http, versions, this::delete).item.name())));
  }

  private Item delete(CatalogueLease lease, ItemCopies copies) {
    Item item = existing(copies);
    if (item.ref().equals(Profile.DEFAULT.ref())) {
      throw new ApiException(
          ApiException.CONFLICT, "the default profile can be changed but not deleted");
    }
    boolean deleted = copies.delete(lease);
    if (afterChange(lease, item).isPresent()) {
      String users = kind == Item.Kind.PROFILE ? "subscribers" : "profiles or subscribers";
      throw deleted
          ? lostRace()
          : new ApiException(ApiException.CONFLICT, users + " still have this " + kind.noun);
    }
    return item;
  }

  public void putApn(Context http) {
    serve(http, versions -> putApn(http, versions));
  }

  private void putApn(Context http, ItemVersions versions) {
    ApnSpec apn = Bodies.parse(http, ApnSpec.class);
    if (apn.name() != null && !apn.name().equals(http.pathParam("apn"))) {
      throw ApiException.invalid("name differs from the one in the path");
    }
    replaceApn(http, versions, List.of(apn.named(http.pathParam("apn"))));
  }

  public void deleteApn(Context http) {
    serve(http, versions -> replaceApn(http, versions, List.of()));
  }

  private void serve(Context http, Consumer<ItemVersions> request) {
    ItemVersions.serve(cluster, new Caller(http), request);
  }

  /** Reads the item that the path names, and changes it if the request's condition holds. */
  private Versioned change(
      Context http, ItemVersions versions, BiFunction<CatalogueLease, ItemCopies, Item> change) {
    Item.Ref ref = ref(http);
    Condition condition = Condition.of(http);
    return versions.inTurn(lease -> {
      long version = ItemVersions.read(cluster, ref);
      if (!condition.namesAnETag()) {
        versions.yieldToLater(lease, List.of(ref));
      }
      ItemCopies copies = ItemCopies.read(lease, ref);
      if (!condition.holdsFor(
          copies.first().map(item -> ItemVersions.etagOf(item, version)).orElse(null))) {
        // This may repeat a change that broke off, and its caller takes 412 for "done".
        if (!copies.agree()) {
          ItemCopies.converge(lease, ref);
          versions.renew(lease, List.of(ref));
        }
        throw new ApiException(
            ApiException.PRECONDITION_FAILED,
            "the "
                + kind.noun
                + (condition.absent() ? " already exists" : " has changed since it was read"));
      }
      // Any later change waits for the lease. One that has begun is finished.
      new Caller(http).require();
      try {
        return new Versioned(change.apply(lease, copies), versions.renew(lease, List.of(ref)));
      } catch (ApiException e) {
        // Its caller takes 404 for "deleted", so an earlier PUT must yield to it.
        if (e.status() == ApiException.NOT_FOUND && http.method() == HandlerType.DELETE) {
          versions.renew(lease, List.of(ref));
        }
        throw e;
      }
    });
  }

  /** Puts one APN or none in the place of the one that the path names, or else at the end. */
  private void replaceApn(Context http, ItemVersions versions, List<ApnSpec> replacement) {
    if (Condition.of(http).absent()) {
      throw ApiException.invalid(
          "an APN takes no If-None-Match: give its profile's ETag in If-Match");
    }
    Predicate<ApnSpec> named = apn -> http.pathParam("apn").equalsIgnoreCase(apn.name());
    Versioned changed =
        change(
            http,
            versions,
            (lease, copies) -> {
              var profile = (Profile) existing(copies);
              List<ApnSpec> apns =
                  new ArrayList<>(profile.apns().stream().map(ApnSpec::of).toList());
              int place = (int) apns.stream().takeWhile(named.negate()).count();
              boolean found = apns.removeIf(named);
              apns.addAll(place, replacement);
              // The write goes ahead without the APN too, since it may complete an interrupted one.
              Item stored = store(lease, copies, http, ProfileSpec.of(profile).withApns(apns));
              if (!found && replacement.isEmpty()) {
                throw new ApiException(ApiException.NOT_FOUND, "the profile has no such APN");
              }
              return stored;
            });
    show(http, changed);
  }

  private Item store(CatalogueLease lease, ItemCopies copies, Context http, ItemSpec spec) {
    Item earlier = copies.first().orElse(null);
    Item item = admitted(cluster, http, spec.toItem(ref(http).name(), earlier), earlier);
    AuditLog.announce(http, ItemSpec.of(item));
    copies.replace(lease, item);
    if (!afterChange(lease, item).equals(Optional.of(item))) {
      throw lostRace();
    }
    return item;
  }

  /** Throws unless the cluster can store the item, and serve it. */
  static Item admitted(Cluster cluster, Context http, Item item, @Nullable Item earlier) {
    if (!BulkRoute.isVerbatim(http)) {
      ServiceRules.check(item, earlier);
    }
    if (item.bytes() > Item.MAX_BYTES) {
      throw ApiException.invalid(
          "the %s is too large: it would take %d bytes, and may take %d"
              .formatted(item.kind().noun, item.bytes(), Item.MAX_BYTES));
    }
    requireLevel(cluster, item.level());
    return item;
  }

  static void requireLevel(Cluster cluster, Level level) {
    if (level != Level.OLDEST) {
      cluster.require(level, FEATURE);
    }
  }

  private ApiException lostRace() {
    return new ApiException(
        ApiException.CONFLICT,
        "the " + kind.noun + " was changed through another agent at the same time: send it again");
  }

  /** What all partitions have. The change has been written, so a failure is not called busy. */
  private static Optional<Item> afterChange(CatalogueLease lease, Item item) {
    try {
      return ItemCopies.converge(lease, item.ref());
    } catch (ApiException e) {
      throw e.status() == ApiException.UNAVAILABLE
          ? Refusals.explain(Refusal.FATE_UNKNOWN.answer())
          : e;
    }
  }

  private Item existing(ItemCopies copies) {
    return copies
        .first()
        .orElseThrow(() -> new ApiException(ApiException.NOT_FOUND, "no such " + kind.noun));
  }

  private static void show(Context http, Versioned stored) {
    http.header("ETag", "\"" + ItemVersions.etagOf(stored.item, stored.version) + "\"")
        .json(ItemSpec.of(stored.item));
  }

  private Item.Ref ref(Context http) {
    return ItemSpec.named(kind, http.pathParam("name"));
  }
}
