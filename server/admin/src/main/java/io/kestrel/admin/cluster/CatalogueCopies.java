package io.kestrel.admin.cluster;

import io.kestrel.protocol.Item;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the partitions' copies add up to. An item exists while any partition has it, and is what the
 * first of those has.
 *
 * @param incomplete the items whose copies differ, after an interrupted change
 * @param freeBytes the least room that any partition has left
 */
public record CatalogueCopies(Map<Item.Ref, Item> items, List<Item.Ref> incomplete, int freeBytes) {
  public static CatalogueCopies of(List<List<Item>> variants, int freeBytes) {
    Map<Item.Ref, Item> first = new TreeMap<>();
    Map<Item.Ref, Integer> alike = new HashMap<>();
    for (List<Item> variant : variants) {
      for (Item copy : variant) {
        if (copy.equals(first.computeIfAbsent(copy.ref(), _ -> copy))) {
          alike.merge(copy.ref(), 1, Integer::sum);
        }
      }
    }
    return new CatalogueCopies(
        first,
        first.keySet().stream()
            .filter(ref -> alike.getOrDefault(ref, 0) < variants.size())
            .toList(),
        freeBytes);
  }
}
