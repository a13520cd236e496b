package io.kestrel.admin.operate;

import io.kestrel.admin.cluster.CatalogueCalls;
import io.kestrel.api.AuditResult;
import io.kestrel.api.StaticAddresses;
import io.kestrel.protocol.Answer;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Provision;
import io.kestrel.protocol.Request;
import io.kestrel.protocol.Selection;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import io.kestrel.protocol.SubscriberState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what the sites disagree on. Under traffic they are read at different moments, so a
 * difference counts only if it stands unchanged through several readings.
 */
final class Comparison {
  private static final int STEADY_READINGS = 4;
  private static final int MAX_READINGS = 10;

  /**
   * What the sites must agree on, by name. Each lane has its own SEQ.
   *
   * @param registeredIndex shows a phone that has left and returned between two readings
   */
  private record Facts(Map<String, Object> byName, long registeredIndex) {
    static final Facts ABSENT = new Facts(Map.of(), 0);

    static Facts of(SubscriberState state) {
      Subscriber subscriber = state.subscriber();
      return new Facts(
          Map.of(
              "version", state.version(),
              "msisdn", subscriber.msisdn(),
              "keys", HexFormat.of().formatHex(subscriber.keys()),
              "amf", subscriber.amf(),
              "profile", List.of(subscriber.profile(), subscriber.attributes()),
              "barred", subscriber.barred(),
              "staticAddresses", subscriber.staticAddresses(),
              "mme", state.servingNode(),
              "purged", state.purged()),
          state.registeredIndex());
    }
  }

  /** Every site's copies of the same rows. At the partition's end, {@code nextRow} is -1. */
  private record Stretch(
      Map<String, List<Facts>> byImsi, Map<Long, Subscriber> addressed, int nextRow) {}

  private final List<String> siteNames;
  private final Function<Request, List<Answer>> askEverySite;
  private final Duration pause;
  private final List<AuditResult.Difference> differences = new ArrayList<>();
  private final Map<Item.Ref, Item> catalogue = new HashMap<>();
  private final List<AuditResult.Address> addresses = new ArrayList<>();
  private long unsettled;
  private long differing;

  Comparison(List<String> siteNames, Function<Request, List<Answer>> askEverySite, Duration pause) {
    this.siteNames = siteNames;
    this.askEverySite = askEverySite;
    this.pause = pause;
  }

  AuditResult of(int partition) {
    if (!agreeOnCatalogue(partition)) {
      settle(profiles(partition), () -> profiles(partition));
    }
    long compared = 0;
    for (int row = 0; row >= 0; ) {
      int from = row;
      Stretch first = read(partition, from, false);
      compared += first.byImsi.size();
      first.addressed.values().forEach(each -> listAddresses(partition, each));
      settle(first.byImsi, () -> read(partition, from, true).byImsi);
      row = first.nextRow;
    }
    return new AuditResult(compared, unsettled, differing, differences, addresses);
  }

  private void listAddresses(int partition, Subscriber subscriber) {
    for (StaticAddress fixed : subscriber.staticAddresses()) {
      addresses.add(
          new AuditResult.Address(
              Digits.unpack(subscriber.imsi()),
              fixed.apn(),
              fixed.address(),
              StaticAddresses.faultOf(
                      fixed, subscriber.soldPlan().resolve(ref -> item(partition, ref)))
                  .orElse(null)));
    }
  }

  private void settle(Map<String, List<Facts>> first, Supplier<Map<String, List<Facts>>> read) {
    Map<String, List<Facts>> suspects = new TreeMap<>();
    first.forEach((subject, copies) -> {
      if (!agree(named(copies))) {
        suspects.put(subject, copies);
      }
    });
    Map<String, Integer> repeats = new HashMap<>();
    for (int reading = 1; reading < MAX_READINGS && !suspects.isEmpty(); reading++) {
      LockSupport.parkNanos(pause.toNanos());
      Map<String, List<Facts>> again = read.get();
      for (String subject : List.copyOf(suspects.keySet())) {
        List<Facts> copies = again.getOrDefault(subject, List.of());
        if (agree(named(copies))) {
          suspects.remove(subject);
        } else if (!copies.equals(suspects.put(subject, copies))) {
          repeats.remove(subject);
        } else if (repeats.merge(subject, 1, Integer::sum) == STEADY_READINGS - 1) {
          suspects.remove(subject);
          report(subject, copies);
        }
      }
    }
    unsettled += suspects.size();
  }

  private void report(String subject, List<Facts> copies) {
    if (differing++ >= AuditResult.MAX_DIFFERENCES) {
      return;
    }
    List<String> fields =
        copies.stream()
            .flatMap(copy -> copy.byName.keySet().stream())
            .distinct()
            .sorted()
            .filter(field -> !agree(copies.stream().map(copy -> copy.byName.get(field)).toList()))
            .toList();
    List<String> odd =
        IntStream.range(0, copies.size())
            .filter(site -> Collections.frequency(named(copies), copies.get(site).byName) == 1)
            .mapToObj(siteNames::get)
            .toList();
    String what = copies.contains(Facts.ABSENT) ? "whether it exists" : String.join(", ", fields);
    differences.add(
        new AuditResult.Difference(
            subject, "site " + String.join(", ", odd) + " differs in " + what));
  }

  private Map<String, List<Facts>> profiles(int partition) {
    Map<Selection, List<Answer>> asked = new HashMap<>();
    List<Facts> copies = new ArrayList<>();
    for (int site : IntStream.range(0, siteNames.size()).toArray()) {
      List<Item> items =
          CatalogueCalls.pages(
              rest ->
                  (Answer.Items)
                      asked
                          .computeIfAbsent(
                              rest,
                              _ ->
                                  askEverySite.apply(new Provision.GetItems(partition, true, rest)))
                          .get(site),
              Selection.EVERYTHING);
      copies.add(
          new Facts(
              items.stream()
                  .collect(
                      Collectors.toMap(
                          item -> item instanceof Profile ? item.name() : item.ref().toString(),
                          item -> item)),
              0));
    }
    return Map.of("profiles", copies);
  }

  /**
   * The catalogue can be large, so it is read only if the sites' digests do not show it to be the
   * same.
   */
  private boolean agreeOnCatalogue(int partition) {
    List<Long> digests =
        askEverySite.apply(new Provision.GetItems(partition, true, Selection.NOTHING)).stream()
            .map(answer -> ((Answer.Items) answer).digest())
            .toList();
    return agree(digests) && !digests.contains(Answer.Items.NO_DIGEST);
  }

  private @Nullable Item item(int partition, Item.Ref ref) {
    if (catalogue.isEmpty()) {
      CatalogueCalls.pages(
              rest ->
                  (Answer.Items)
                      askEverySite.apply(new Provision.GetItems(partition, false, rest)).getFirst(),
              Selection.EVERYTHING)
          .forEach(item -> catalogue.put(item.ref(), item));
    }
    return catalogue.get(ref);
  }

  /** Each site may end its page elsewhere, so all go on from the shortest. */
  private Stretch read(int partition, int from, boolean fresh) {
    Map<String, List<Facts>> copies = new HashMap<>();
    Map<Long, Subscriber> addressed = new TreeMap<>();
    int end = from + Provision.Scan.MAX_ROWS;
    int row = from;
    while (row >= 0 && row < end) {
      List<Answer.Page> pages =
          askEverySite.apply(new Provision.Scan(partition, row, end - row, fresh, true)).stream()
              .map(Answer.Page.class::cast)
              .toList();
      collect(pages, copies);
      pages.getFirst().subscribers().stream()
          .map(SubscriberState::subscriber)
          .filter(each -> !each.staticAddresses().isEmpty())
          .forEach(each -> addressed.put(each.imsi(), each));
      row = pages.stream().mapToInt(Answer.Page::nextRow).filter(at -> at >= 0).min().orElse(-1);
    }
    return new Stretch(copies, addressed, row);
  }

  private static void collect(List<Answer.Page> pages, Map<String, List<Facts>> copies) {
    for (int site = 0; site < pages.size(); site++) {
      for (SubscriberState state : pages.get(site).subscribers()) {
        copies
            .computeIfAbsent(
                Digits.unpack(state.subscriber().imsi()),
                _ -> new ArrayList<>(Collections.nCopies(pages.size(), Facts.ABSENT)))
            .set(site, Facts.of(state));
      }
    }
  }

  private static List<Map<String, Object>> named(List<Facts> copies) {
    return copies.stream().map(Facts::byName).toList();
  }

  private static boolean agree(List<?> copies) {
    return copies.stream().allMatch(copy -> Objects.equals(copy, copies.getFirst()));
  }
}
