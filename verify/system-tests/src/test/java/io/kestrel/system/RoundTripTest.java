package io.kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.Json;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.Format;
import io.kestrel.importer.write.RowWriter;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An export that is imported again changes nothing. */
class RoundTripTest extends PlayedImports {
  private static final int SEEDS = Integer.getInteger("seeds", 3);
  private static final int SUBSCRIBERS = 300;

  static Stream<Arguments> formatsAndSeeds() {
    return Stream.of(Format.values())
        .flatMap(format -> IntStream.range(0, SEEDS).mapToObj(seed -> Arguments.of(format, seed)));
  }

  @ParameterizedTest
  @MethodSource("formatsAndSeeds")
  void anUpdateChangesNothing(Format format, int seed) throws IOException {
    var drawn = new DrawnSubscribers(seed);
    cluster.finalizeUpgrade();
    cluster.setSqnMark(1);
    define(drawn.catalogue());
    IntStream.range(0, SUBSCRIBERS).mapToObj(drawn::subscriber).forEach(cluster::store);
    List<SubscriberWrite> before = stored();
    assertThat(before.stream().flatMap(row -> row.own().values().keySet().stream()))
        .containsAll(Attribute.Scope.SUBSCRIBER.attributes());

    String file = export(format, drawn.catalogue());
    assertThat(update(format, file)).as(printed::toString).isZero();
    assertStored(before);

    if (format == Format.CSV) {
      cluster.foundAnew();
      update(format, file);
      // Only its own cluster can vouch for an ICCID that looks rounded.
      List<SubscriberWrite> taken =
          IntStream.range(0, SUBSCRIBERS)
              .filter(
                  i -> !printed.toString().contains("cards:" + (i + 2) + ": iccid has only zeros"))
              .mapToObj(before::get)
              .toList();
      assertThat(taken).hasSizeGreaterThan(SUBSCRIBERS * 4 / 5);
      assertStored(taken);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"extraApns": ["corp"]}     | APNs or rates of its own
          {"uplinkBitsPerSecond": 7}  | APNs or rates of its own
          {"status": "stock"}         | not active
          """)
  void anEditedRowBuildsNoOwnFieldIntoAProfile(String own, String reason) throws IOException {
    List<Item> catalogue = new DrawnSubscribers(0).catalogue();
    define(catalogue);
    cluster.store(
        Json.parse(own.getBytes(UTF_8), SubscriberWrite.class)
            .toSubscriber(Digits.pack("001010000000001"))
            .withKeys(new byte[32]));
    List<SubscriberWrite> before = stored();
    String edited =
        export(Format.OPEN5GS, catalogue).replace("restriction_data\":0", "restriction_data\":1");
    assertThat(update(Format.OPEN5GS, edited)).isOne();
    assertThat(printed.toString()).contains(reason);
    assertStored(before);
  }

  private void define(List<Item> catalogue) {
    for (Item item : catalogue) {
      if (item instanceof Profile profile) {
        cluster.profiles.put(profile.name(), profile);
      } else {
        cluster.items.add(item);
      }
    }
  }

  private String export(Format format, List<Item> catalogue) throws IOException {
    var text = new StringWriter();
    var rows = new RowWriter(format, text, catalogue, cluster.subscribers.size(), Optional.empty());
    for (SubscriberWrite row : stored()) {
      rows.write(row);
    }
    return text.toString();
  }

  private int update(Format format, String file) throws IOException {
    List<String> options = new ArrayList<>(List.of("--update", "--format=" + format));
    if (format == Format.CSV || format == Format.VENDOR) {
      options.add("--sqn-base=decimal");
    }
    return load(file, options.toArray(String[]::new));
  }

  private List<SubscriberWrite> stored() {
    return new TreeMap<>(cluster.subscribers)
        .values().stream().map(each -> SubscriberWrite.of(each.subscriber(), null)).toList();
  }

  private void assertStored(List<SubscriberWrite> expected) {
    assertThat(asJson(stored())).containsExactlyElementsOf(asJson(expected));
  }

  private static List<String> asJson(List<SubscriberWrite> rows) {
    return rows.stream().map(row -> new String(Json.bytes(row), UTF_8)).toList();
  }
}
