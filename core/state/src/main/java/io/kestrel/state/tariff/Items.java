package io.kestrel.state.tariff;

import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.codec.Level;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Plan;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Selection;
import io.kestrel.protocol.ServingNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A partition's copy of the catalogue. Each item costs it one reference. */
public final class Items {
  private final Tariffs shared;
  private final List<SharedItem> sorted = new ArrayList<>();

  /** Nothing may name these, since they are about to be deleted everywhere. */
  private final Set<Item.Ref> closed = new TreeSet<>();

  /**
   * The agreements that roamers have lately needed. A search of all items misses the cache often.
   */
  private final @Nullable SharedItem[] agreements = new SharedItem[16];

  private int bytes;
  private long digest;

  public Items(Tariffs shared) {
    this.shared = shared;
    put(Profile.DEFAULT);
  }

  public @Nullable SharedItem find(Item.@Nullable Ref ref) {
    int at = ref == null ? -1 : placeOf(ref);
    return at < 0 ? null : sorted.get(at);
  }

  public @Nullable Item get(Item.Ref ref) {
    SharedItem found = find(ref);
    return found == null ? null : found.item();
  }

  public boolean hasAny(Item.Kind kind) {
    int first = -placeOf(new Item.Ref(kind, "")) - 1; // No item has that name.
    return first < sorted.size() && sorted.get(first).ref().kind() == kind;
  }

  public boolean areOpen(List<Item.Ref> refs) {
    for (Item.Ref ref : refs) {
      if (placeOf(ref) < 0 || closed.contains(ref)) {
        return false;
      }
    }
    return true;
  }

  /** The profiles that name such an item. */
  public List<Item.Ref> naming(Predicate<Item.Ref> such) {
    List<Item.Ref> found = new ArrayList<>();
    for (SharedItem each : sorted) {
      for (Item.Ref named : each.references()) {
        if (such.test(named)) {
          found.add(each.ref());
        }
      }
    }
    return found;
  }

  /** What a snapshot holds of it. */
  public int bytes() {
    return bytes;
  }

  /** Changes with any item. */
  public long digest() {
    return digest | 1;
  }

  /** For a plan whose items are all here. */
  public Tariff resolve(Plan plan) {
    return shared.share(Objects.requireNonNull(plan.resolve(this::get)));
  }

  /** What an MME is told of a tariff. At home, that is nearly always all of it. */
  public Tariff narrow(Tariff whole, ServingNode mme, boolean abroad) {
    return narrow(whole, mme.features(), mme.visitedPlmn(), abroad);
  }

  public Tariff narrow(Tariff whole, int mmeFeatures, int visitedPlmn, boolean abroad) {
    if (!abroad && (whole.features() & ~mmeFeatures) == 0) {
      return whole;
    }
    return shared.at(mmeFeatures, visitedPlmn, abroad, whole, abroad ? agreementOf(whole) : null);
  }

  /** It also opens the item. */
  public void put(Item item) {
    closed.remove(item.ref());
    put(shared.share(Encoder.bytesOf(item)));
  }

  public void close(Item.Ref ref) {
    closed.add(ref);
  }

  public void remove(Item.Ref ref) {
    closed.remove(ref);
    count(sorted.remove(placeOf(ref)), -1);
  }

  public Answer.Items read(Selection selection, Predicate<Item.Ref> inUse, Level level) {
    List<SharedItem> page = new ArrayList<>();
    int first = placeOf(selection.first());
    int at = Math.max(first, ~first);
    for (int pageBytes = 0; isSelected(at, selection) && pageBytes <= Item.MAX_BYTES; at++) {
      page.add(sorted.get(at));
      pageBytes += sorted.get(at).encoded().length;
    }
    List<Item.Ref> refs = page.stream().map(SharedItem::ref).toList();
    return new Answer.Items(
        page.stream().map(SharedItem::item).toList(),
        selection.showsUse() ? refs.stream().filter(inUse).toList() : List.of(),
        refs.stream().filter(closed::contains).toList(),
        isSelected(at, selection),
        digest(),
        Item.room(level) - bytes);
  }

  /** For a snapshot, whose chunks {@link #load} reads. */
  public List<SharedItem> all() {
    return List.copyOf(sorted);
  }

  public void load(Decoder in) {
    in.getAll(Decoder::getBytes).forEach(item -> put(shared.share(item)));
  }

  public void saveClosed(Encoder out) {
    out.putAll(closed, out::put);
  }

  public void loadClosed(Decoder in) {
    closed.addAll(in.getAll(Item.Ref::decode));
  }

  /** Whether the tariff's agreement lists this network, if only to deny it. */
  public boolean hasPartner(Tariff tariff, int plmn) {
    SharedItem agreement = agreementOf(tariff);
    return agreement != null && agreement.conditionsByPlmn().containsKey(Digits.unpack(plmn));
  }

  private void put(SharedItem item) {
    int at = placeOf(item.ref());
    if (at < 0) {
      sorted.add(~at, item);
    } else {
      count(sorted.set(at, item), -1);
    }
    count(item, 1);
  }

  private @Nullable SharedItem agreementOf(Tariff tariff) {
    Item.Ref ref = tariff.agreement();
    if (ref == null) {
      return null;
    }
    int place = ref.name().hashCode() & agreements.length - 1;
    SharedItem known = agreements[place];
    if (known == null || !known.ref().equals(ref)) {
      agreements[place] = find(ref);
    }
    return agreements[place];
  }

  /** Each item that comes or goes passes here. */
  private void count(SharedItem item, int sign) {
    Arrays.fill(agreements, null);
    bytes += sign * item.encoded().length;
    digest += sign * item.fingerprint();
  }

  private boolean isSelected(int at, Selection selection) {
    return at < sorted.size() && selection.has(sorted.get(at).ref());
  }

  /** As {@link java.util.Collections#binarySearch} gives it. */
  private int placeOf(Item.Ref ref) {
    int low = 0;
    for (int high = sorted.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = sorted.get(middle).ref().compareTo(ref);
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle;
    }
    return ~low;
  }
}
