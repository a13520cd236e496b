package io.kestrel.admin.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.ApiException;
import io.kestrel.api.Json;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.protocol.Attribute;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.SimStatus;
import io.kestrel.protocol.Subscriber;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** Plays a tenant's calls on three SIMs, by the rules of writes, swaps and grants. */
class TenantPropertyTest {
  private static final Grants GRANTS =
      new Grants(List.of("msisdn:4477", "profile:mvno", "rate:1000", "agreement:europe"));

  private static final List<String> FIELDS =
      List.of(
          "'profile': 'mvno'",
          "'profile': 'default'",
          "'profile': 'gold'",
          "'status': 'stock'",
          "'status': 'active'",
          "'status': 'swapped'",
          "'msisdn': '44771'",
          "'msisdn': '44881'",
          "'msisdn': ''",
          "'uplinkBitsPerSecond': 1000",
          "'uplinkBitsPerSecond': 9000",
          "'roaming': 'europe'",
          "'roaming': true",
          "'extraApns': ['corp']");

  @Property(tries = 2000, seed = "1")
  void noSequenceOfCallsServesASimWithWhatIsNotGranted(
      @ForAll("calls") List<Consumer<Map<Long, Subscriber>>> calls) {
    Map<Long, Subscriber> sims = new HashMap<>();
    write(sims, 1, false, "'profile': 'mvno', 'msisdn': '44770'");
    write(sims, 2, false, "'profile': 'mvno', 'status': 'stock'");
    for (Consumer<Map<Long, Subscriber>> call : calls) {
      try {
        call.accept(sims);
      } catch (ApiException refusal) {
        assertThat(refusal.status()).isEqualTo(ApiException.FORBIDDEN);
      }
      sims.values().stream()
          .filter(sim -> sim.status() == SimStatus.ACTIVE)
          .forEach(TenantPropertyTest::assertGranted);
    }
  }

  private static void assertGranted(Subscriber sim) {
    assertThat(sim.profile()).isEqualTo("mvno");
    assertThat(Digits.unpack(sim.msisdn())).isIn("", "44770", "44771");
    assertThat(sim.attributes().text(Attribute.UPLINK)).isIn("", "1000");
    assertThat(sim.attributes().text(Attribute.ROAMING)).isIn("", "europe");
    assertThat(sim.attributes().text(Attribute.EXTRA_APNS)).isEmpty();
  }

  @Provide
  Arbitrary<List<Consumer<Map<Long, Subscriber>>>> calls() {
    Arbitrary<Long> imsi = Arbitraries.of(1L, 2L, 3L);
    Arbitrary<String> fields =
        Arbitraries.of(FIELDS)
            .list()
            .ofMaxSize(2)
            .uniqueElements(field -> field.substring(0, field.indexOf(':')))
            .map(some -> String.join(", ", some));
    Arbitrary<Consumer<Map<Long, Subscriber>>> writes =
        Combinators.combine(imsi, Arbitraries.of(true, false), fields)
            .as((sim, patches, body) -> sims -> write(sims, sim, patches, body));
    Arbitrary<Consumer<Map<Long, Subscriber>>> swaps =
        Combinators.combine(imsi, imsi).as((from, to) -> sims -> swap(sims, from, to));
    Arbitrary<Consumer<Map<Long, Subscriber>>> deletions =
        imsi.map(sim -> sims -> sims.remove(sim));
    return Arbitraries.oneOf(List.of(writes, writes, writes, swaps, deletions))
        .list()
        .ofMaxSize(30);
  }

  private static void write(Map<Long, Subscriber> sims, long imsi, boolean patches, String fields) {
    Subscriber stored = sims.get(imsi);
    var body =
        Json.parse(("{" + fields + "}").replace('\'', '"').getBytes(UTF_8), SubscriberWrite.class);
    Subscriber wanted = patches && stored != null ? body.over(stored) : body.toSubscriber(imsi);
    GRANTS.require(wanted, stored);
    sims.put(imsi, wanted);
  }

  private static void swap(Map<Long, Subscriber> sims, long from, long to) {
    Subscriber old = sims.get(from);
    Subscriber next = sims.get(to);
    if (from != to && old != null && next != null && old.status() == SimStatus.ACTIVE) {
      sims.put(to, next.withServiceOf(old));
      sims.put(from, old.retired(Digits.pack("00101000000000" + to)));
    }
  }
}
