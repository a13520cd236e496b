package io.kestrel.admin.provision;

import io.kestrel.admin.cluster.CatalogueCalls;
import io.kestrel.admin.cluster.Cluster;
import io.kestrel.admin.cluster.Refusals;
import io.kestrel.api.ApiException;
import io.kestrel.api.RowErrors;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Selection;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Each partition's copy of one item, as just read. The item exists while any partition has it, and
 * is what the first of those has.
 */
final class ItemCopies {
  private static final int MAX_ROUNDS = 8;

  private final Item.Ref ref;
  private final List<Answer.Items> answers;
  private final List<Optional<Item>> copies;

  private ItemCopies(Item.Ref ref, List<Answer.Items> answers) {
    this.ref = ref;
    this.answers = answers;
    copies = answers.stream().map(all -> copyIn(all, ref)).toList();
  }

  static ItemCopies read(Cluster cluster, Item.Ref ref) {
    return new ItemCopies(
        ref,
        CatalogueCalls.read(
            cluster::askAll,
            IntStream.range(0, cluster.topology().partitions()),
            Selection.of(ref)));
  }

  static ItemCopies read(CatalogueLease lease, Item.Ref ref) {
    return new ItemCopies(ref, lease.read(Selection.of(ref)));
  }

  /** The copy in a subscriber's partition or, after a change that broke off, in any other. */
  static @Nullable Item find(Cluster cluster, long imsi, Item.Ref ref) {
    var request =
        new Provision.GetItems(cluster.topology().partitionOf(imsi), true, Selection.of(ref));
    return copyIn(cluster.ask(request, Answer.Items.class), ref)
        .or(() -> read(cluster, ref).first())
        .orElse(null);
  }

  /**
   * For a subscriber's write that found no open copy in its partition: whether the item exists
   * after all. If so, every partition now has it, open.
   */
  static boolean mend(Cluster cluster, Item.Ref ref) {
    ItemCopies found = read(cluster, ref);
    return (found.agree()
            ? found.first()
            : CatalogueLease.hold(cluster, lease -> converge(lease, ref)))
        .isPresent();
  }

  /** Spreads the first copy until all agree and none is closed, and returns it. */
  static Optional<Item> converge(CatalogueLease lease, Item.Ref ref) {
    for (int round = 0; round < MAX_ROUNDS; round++) {
      ItemCopies found = read(lease, ref);
      Optional<Item> first = found.first();
      if (found.agree()) {
        return first;
      }
      write(lease, List.of(first.orElseThrow()), found.lacking(first.orElseThrow()));
    }
    throw new ApiException(
        ApiException.UNAVAILABLE,
        "other agents keep changing this " + ref.kind().noun + ": send it again");
  }

  /** If a partition lacks what the items name, that is spread first. */
  static void write(CatalogueLease lease, List<Item> items, IntStream partitions) {
    List<Provision.PutProfile> puts =
        partitions.mapToObj(at -> new Provision.PutProfile(at, items)).toList();
    List<Answer> answers = lease.write(puts.stream());
    if (answers.stream().anyMatch(Refusal.UNKNOWN_PROFILE::matches)) {
      for (Item.Ref named :
          items.stream().flatMap(item -> item.references().stream()).distinct().toList()) {
        if (converge(lease, named).isEmpty()) {
          throw ApiException.invalid(RowErrors.lacks(named));
        }
      }
      answers = lease.write(puts.stream());
    }
    if (answers.stream().anyMatch(Refusal.CONFLICT::matches)) {
      throw noRoom();
    }
    Refusals.expectEverywhere(answers);
  }

  static ApiException noRoom() {
    return new ApiException(
        ApiException.CONFLICT, "the catalogue would take too much room: delete what is unused");
  }

  Optional<Item> first() {
    return copies.stream().flatMap(Optional::stream).findFirst();
  }

  boolean agree() {
    return copies.stream().distinct().count() == 1 && partitions().noneMatch(this::isClosed);
  }

  void replace(CatalogueLease lease, Item item) {
    int bytes = item.bytes();
    if (partitions()
        .anyMatch(at ->
            bytes > answers.get(at).freeBytes()
                && bytes
                    > answers.get(at).freeBytes() + copies.get(at).map(Item::bytes).orElse(0))) {
      throw noRoom();
    }
    write(lease, List.of(item), partitions());
  }

  /**
   * Returns false if anything names it. Then no partition has lost its copy, since all close theirs
   * before any deletes it.
   */
  boolean delete(CatalogueLease lease) {
    if (lease.read(Selection.of(ref).withUse()).stream()
        .anyMatch(all -> all.inUse().contains(ref))) {
      return false;
    }
    List<Answer> closings = delete(lease, true);
    if (closings.stream().anyMatch(Refusal.CONFLICT::matches)) {
      return false;
    }
    if (!closings.stream().allMatch(Answer.DONE::equals)) {
      throw Refusals.explain(Refusal.BUSY.answer());
    }
    Refusals.expectEverywhere(delete(lease, false));
    return true;
  }

  private List<Answer> delete(CatalogueLease lease, boolean onlyCloses) {
    return lease.write(
        partitions().mapToObj(at -> new Provision.DeleteProfile(at, ref, onlyCloses)));
  }

  private static Optional<Item> copyIn(Answer.Items answer, Item.Ref ref) {
    return answer.items().stream().filter(copy -> copy.ref().equals(ref)).findFirst();
  }

  private boolean isClosed(int partition) {
    return answers.get(partition).closed().contains(ref);
  }

  private IntStream lacking(Item item) {
    return partitions().filter(at -> !copies.get(at).equals(Optional.of(item)) || isClosed(at));
  }

  private IntStream partitions() {
    return IntStream.range(0, copies.size());
  }
}
