package io.kestrel.admin.cluster;

import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Refusal;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Selection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Calls that carry the catalogue to or from many partitions, a batch at a time. */
public final class CatalogueCalls {
  /** Two batches of the largest answers fit in a trunk, which is closed above 64 MiB. */
  private static final int AT_ONCE = 128;

  private CatalogueCalls() {}

  /**
   * Each partition's answer, which may hold only the start of the selection. Throws unless all
   * answer.
   */
  public static List<Answer.Items> read(
      Function<List<? extends Request>, List<Answer>> ask,
      IntStream partitions,
      Selection selection) {
    Map<List<Item>, List<Item>> shared = new HashMap<>();
    return batches(partitions.mapToObj(at -> new Provision.GetItems(at, true, selection))).stream()
        .flatMap(batch -> ask.apply(batch).stream())
        .map(answer -> Refusals.expect(answer, Answer.Items.class))
        // Partitions that agree share one list, to bound the memory.
        .map(found ->
            new Answer.Items(
                shared.computeIfAbsent(found.items(), Function.identity()),
                found.inUse(),
                found.closed(),
                found.more(),
                found.digest(),
                found.freeBytes()))
        .toList();
  }

  /** The selection as the partitions have it. Of those with one digest, only the first is read. */
  public static CatalogueCopies readAll(
      Function<List<? extends Request>, List<Answer>> ask,
      IntStream partitions,
      Selection selection) {
    int[] numbers = partitions.toArray();
    List<Answer.Items> digests = read(ask, Arrays.stream(numbers), Selection.NOTHING);
    Set<Answer.Items> seen = new HashSet<>();
    List<List<Item>> variants = new ArrayList<>();
    for (int at = 0; at < numbers.length; at++) {
      Answer.Items found = digests.get(at);
      int partition = numbers[at];
      if (seen.add(found)) {
        variants.add(
            pages(
                rest ->
                    found.digest() == Answer.Items.NO_DIGEST
                        ? found
                        : read(ask, IntStream.of(partition), rest).getFirst(),
                selection));
      }
    }
    return CatalogueCopies.of(
        variants, digests.stream().mapToInt(Answer.Items::freeBytes).min().orElseThrow());
  }

  /** Reads one copy's selection to its end. */
  public static List<Item> pages(Function<Selection, Answer.Items> ask, Selection selection) {
    List<Item> items = new ArrayList<>();
    for (Selection rest = selection; ; rest = rest.after(items.getLast())) {
      Answer.Items page = ask.apply(rest);
      page.items().stream().filter(item -> selection.has(item.ref())).forEach(items::add);
      if (!page.more()) {
        return items;
      }
    }
  }

  /** The answers in order. After a batch that did not get through, the rest are unsent and BUSY. */
  public static List<Answer> write(
      Function<List<? extends Request>, List<Answer>> ask, Stream<? extends Request> writes) {
    List<Answer> answers = new ArrayList<>();
    for (List<? extends Request> batch : batches(writes)) {
      answers.addAll(
          answers.stream().anyMatch(Refusals::isTransient)
              ? Collections.nCopies(batch.size(), Refusal.BUSY.answer())
              : ask.apply(batch));
    }
    return answers;
  }

  private static <T> List<List<T>> batches(Stream<T> calls) {
    return calls.gather(Gatherers.windowFixed(AT_ONCE)).toList();
  }
}
