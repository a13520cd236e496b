package io.kestrel.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kestrel.codec.Decoder;
import io.kestrel.codec.Encoder;
import io.kestrel.diameter.MessageWriter;
import io.kestrel.protocol.CatalogueApn;
import io.kestrel.protocol.Item;
import io.kestrel.protocol.Profile;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogueSpecTest {
  private static final String EVERYTHING =
      """
      {'profiles': [{'name': 'p', 'roaming': 'eu', 'extraApns': ['B', 'a', 'b'], 'deniedRats': ['NB-IoT'],
         'chargingCharacteristics': '0a00', 'stnSr': '+4477', 'mpsPriority': ['eps'], 'barring': ['outgoing'],
         'zoneCodes': ['00ff'], 'rfsp': 1, 'apnOiReplacement': 'a.gprs', 'ueUsageType': 0, 'edrx': {'lte-m': 0}}],
       'apns': [{'name': 'a', 'pdnType': 'non-ip', 'localBreakout': true, 'gateway': '2001:DB8::1',
         'scefId': 's.example', 'scefRealm': 'example'}],
       'roaming': [{'name': 'eu', 'default': 'allow', 'partners': [{'plmns': ['20801'], 'deny': true},
         {'plmns': ['310410'], 'apns': ['*'], 'maxUplink': 1, 'maxDownlink': 9000000000,
          'deniedRats': ['nr'], 'localBreakout': ['a']}]}]}
      """;

  @Test
  void everyAttributeSurvivesJsonAndBytes() {
    List<Item> items = parse(EVERYTHING);
    String shown = show(items);
    assertThat(parse(shown)).isEqualTo(items);
    assertThat(items).allSatisfy(CatalogueSpecTest::survivesBytes);
    Pattern.compile("'(\\w+)':")
        .matcher(EVERYTHING)
        .results()
        .forEach(field -> assertThat(shown).contains('"' + field.group(1) + '"'));
    assertThat(shown).contains("\"accessRestrictions\":64", "[\"a\",\"b\"]", "0A00");
  }

  @Test
  void aCatalogueThatFitsNoBodyGoesInSeveralWithItsProfilesLast() {
    ObjectNode all =
        Json.MAPPER.valueToTree(CatalogueSpec.show(List.of(Item.Kind.values()), parse(EVERYTHING)));
    int maxBytes = Json.bytes(all).length * 3 / 4;

    List<ObjectNode> bodies = CatalogueSpec.inBodies(all, maxBytes);

    assertThat(bodies).allMatch(body -> Json.bytes(body).length <= maxBytes);
    assertThat(bodies.getFirst().has("profiles")).isFalse();
    assertThat(bodies)
        .flatMap(body -> CatalogueSpec.parse(body).toItems(_ -> null))
        .containsExactlyInAnyOrderElementsOf(parse(EVERYTHING));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          profiles | 'slices': ['256']                       | slices must be a list
          profiles | 'apns': [{'name':'a','slices':['2']}]   | a slice that the profile lacks
          profiles | 'chargingCharacteristics': 800          | chargingCharacteristics must be a string
          profiles | 'stnSr': '07700'                        | stnSr must be
          profiles | 'mpsPriority': 'eps'                    | mpsPriority must be a list
          profiles | 'barring': ['outgoing,international']   | barring must be
          profiles | 'barring': ['']                         | barring must be
          profiles | 'zoneCodes': ['1']                      | zoneCodes must be
          profiles | 'rfsp': 0                               | rfsp must be a whole number from 1 to 256
          profiles | 'rfsp': 1.5                             | rfsp must be
          profiles | 'ueUsageType': 99999999999999999999     | ueUsageType must be
          profiles | 'edrx': {'nb-iot': 16}                  | edrx must be
          profiles | 'roaming': 'false'                      | roaming must be
          profiles | 'roaming': ''                           | roaming must be
          profiles | 'deniedRats': ['5g']                    | deniedRats must be
          profiles | 'deniedRats': [], 'accessRestrictions': 1 | deniedRats and accessRestrictions disagree
          profiles | 'gateway': 'a.b'                        | unknown field gateway
          profiles | 'attributes': {'rfsp': 1}               | unknown field attributes
          profiles | 'apns': [{'name': 'a', 'rfsp': 1}]      | in apns.0, unknown field rfsp
          apns     | 'gateway': '10.1'                       | gateway must be
          apns     | 'gateway': '10.0.0.256'                 | gateway must be
          apns     | 'localBreakout': 'true'                 | localBreakout must be
          roaming  | 'partners': []                          | default must be allow or deny
          roaming  | 'default': 'deny', 'partners': [null]   | in partners.0, plmns must
          roaming  | 'default': 'deny', 'partners': [{'plmns': [20801]}] | plmns must be a list
          roaming  | 'default': 'deny', 'partners': [{'plmns': ['20801'], 'apns': []}] | apns is empty
          roaming  | 'default': 'deny', 'partners': [{'plmns': ['20801'], 'deny': ''}] | deny must be
          roaming  | 'default': 'deny', 'partners': [{'plmns': ['20801']}, {'plmns': ['20801']}] | in partners.1, plmns has
          """)
  void aBadValueIsRefusedByItsName(String kind, String fields, String error) {
    assertThatThrownBy(() -> parse("{'%s': [{'name': 'x', %s}]}".formatted(kind, fields)))
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(400))
        .hasMessageContaining(error);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "profiles|'slices': []",
        "profiles|'slices': ['1', '2'], 'apns': [{'name': 'private', 'slices': []}]",
        "apns|'slices': []"
      })
  void anEmptyListOfSlicesIsNotTakenForAll(String kind, String fields) {
    aBadValueIsRefusedByItsName(kind, fields, "slices is empty");
  }

  @Test
  void whateverIsAcceptedOfADamagedDocumentCanBeStoredAndSent() {
    var random = new SplittableRandom(1);
    String letters = "019afzZ.,=:*+-_%[] é";
    int accepted = 0;
    for (int round = 0; round < 10_000; round++) {
      var text = new StringBuilder(EVERYTHING);
      int at = random.nextInt(text.length());
      text.replace(
          at,
          at + random.nextInt(3),
          String.valueOf(letters.charAt(random.nextInt(letters.length())))
              .repeat(random.nextInt(3)));
      List<Item> items;
      try {
        items = parse(text.toString());
      } catch (ApiException e) {
        assertThat(e.status()).isEqualTo(400);
        continue;
      }
      accepted++;
      assertThat(parse(show(items))).isEqualTo(items);
      items.forEach(CatalogueSpecTest::survivesBytes);
      ((Profile) items.get(0)).attributes().putAvps(new MessageWriter());
      ((CatalogueApn) items.get(1)).apn().attributes().putAvps(new MessageWriter());
    }
    assertThat(accepted).isGreaterThan(500);
  }

  private static void survivesBytes(Item item) {
    assertThat(Item.decode(new Decoder(Encoder.bytesOf(item)))).isEqualTo(item);
  }

  private static String show(List<Item> items) {
    return new String(Json.bytes(CatalogueSpec.show(List.of(Item.Kind.values()), items)), UTF_8);
  }

  private static List<Item> parse(String json) {
    return CatalogueSpec.parse(
            Json.parse(json.replace('\'', '"').getBytes(UTF_8), ObjectNode.class))
        .toItems(_ -> null);
  }
}
