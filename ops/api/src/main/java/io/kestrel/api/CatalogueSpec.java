package io.kestrel.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.protocol.Item;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Items of any kinds in one JSON object, which has a list for each kind. */
public record CatalogueSpec(SequencedMap<Item.Ref, ItemSpec> specs) {
  public static final String PATH = "/v1/catalogue";

  /**
   * In an answer, the names whose copies differ among the partitions, after an interrupted change.
   */
  public static final String INCOMPLETE = "incomplete";

  public static final int MAX_BODY_BYTES = 32 << 20;

  private static final Comparator<Item.Kind> NAMED_FIRST =
      Comparator.comparing(kind -> kind == Item.Kind.PROFILE);

  public static Map<String, Object> show(List<Item.Kind> kinds, Collection<? extends Item> items) {
    Map<String, Object> lists = new LinkedHashMap<>();
    kinds.forEach(kind ->
        lists.put(
            ItemSpec.collectionOf(kind),
            items.stream().filter(item -> item.kind() == kind).map(ItemSpec::of).toList()));
    return lists;
  }

  /** The lists in as few bodies as an agent takes, with the profiles after what they name. */
  static List<ObjectNode> inBodies(ObjectNode lists, int maxBytes) {
    if (Json.bytes(lists).length <= maxBytes) {
      return List.of(lists);
    }
    parse(lists.deepCopy()); // Nothing is stored of a file that is malformed.
    List<ObjectNode> bodies = new ArrayList<>();
    int left = 0;
    for (Item.Kind kind : Stream.of(Item.Kind.values()).sorted(NAMED_FIRST).toList()) {
      String key = ItemSpec.collectionOf(kind);
      for (JsonNode item : lists.path(key)) {
        int bytes = Json.bytes(Map.of(key, List.of(item))).length;
        if (bytes > left) {
          bodies.add(lists.objectNode());
          left = maxBytes;
        }
        bodies.getLast().withArrayProperty(key).add(item);
        left -= bytes;
      }
    }
    return bodies;
  }

  public static CatalogueSpec parse(ObjectNode lists) {
    SequencedMap<Item.Ref, ItemSpec> specs = new LinkedHashMap<>();
    lists.remove(INCOMPLETE);
    for (Item.Kind kind : Item.Kind.values()) {
      String key = ItemSpec.collectionOf(kind);
      JsonNode list = Objects.requireNonNullElse(lists.remove(key), lists.arrayNode());
      if (!list.isArray()) {
        throw ApiException.invalid(key + " must be a list");
      }
      for (int at = 0; at < list.size(); at++) {
        byte[] item = Json.bytes(list.get(at));
        ItemSpec spec =
            Fields.within(key + "." + at, () -> Json.parse(item, ItemSpec.typeOf(kind)));
        Item.Ref ref = Fields.within(key + "." + at, () -> ItemSpec.named(kind, spec.name()));
        if (specs.put(ref, spec) != null) {
          throw ApiException.invalid("the " + ref + " is there twice");
        }
      }
    }
    if (!lists.isEmpty()) {
      throw ApiException.invalid("unknown field " + Json.printable(lists.fieldNames().next()));
    }
    return new CatalogueSpec(specs);
  }

  /** The checked items, given those that they replace. */
  public List<Item> toItems(Function<Item.Ref, @Nullable Item> earlier) {
    List<Item> items = new ArrayList<>();
    specs.forEach((ref, spec) ->
        items.add(
            Fields.within(ref.toString(), () -> spec.toItem(ref.name(), earlier.apply(ref)))));
    return items;
  }

  /** In the order in which they can be stored, in groups of about so many bytes. */
  public static List<List<Item>> inBatches(Collection<? extends Item> items, int bytes) {
    List<List<Item>> batches = new ArrayList<>();
    int left = 0;
    for (Item item :
        items.stream().sorted(Comparator.comparing(Item::kind, NAMED_FIRST)).toList()) {
      if (left <= 0) {
        batches.add(new ArrayList<>());
        left = bytes;
      }
      batches.getLast().add(item);
      left -= item.bytes();
    }
    return batches;
  }
}
