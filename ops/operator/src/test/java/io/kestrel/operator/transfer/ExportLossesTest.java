package io.kestrel.operator.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.Fields;
import io.kestrel.api.Json;
import io.kestrel.api.ProfileSpec;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.Format;
import io.kestrel.importer.write.RowWriter;
import io.kestrel.protocol.Profile;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExportLossesTest {
  private static final String FIVE_APNS =
      "'apns':[{'name':'a'},{'name':'b'},{'name':'c'},{'name':'d'},{'name':'e'}]";

  /** Each row has a profile's fields, a subscriber's, and the formats that lose something. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "|||",
        "| 'barred':true | VENDOR SRSRAN | bars",
        "| 'status':'stock' | VENDOR SRSRAN OPEN5GS | a status",
        "| 'msisdn':'4477' | VENDOR SRSRAN | numbers",
        "| 'roaming':false | VENDOR SRSRAN OPEN5GS | roaming",
        "| 'uplinkBitsPerSecond':64000 | VENDOR SRSRAN | tariffs",
        "| 'uplinkBitsPerSecond':3000000001 | VENDOR SRSRAN OPEN5GS | tariffs",
        "| 'staticAddresses':{'internet':'10.0.0.1'} | VENDOR | addresses",
        "| 'staticAddresses':{'internet':'2001:db8::'} | VENDOR SRSRAN | addresses",
        "| 'ims':{'stnSr':'4477'} | CSV VENDOR SRSRAN OPEN5GS | Sh data",
        "'apns':[] || VENDOR SRSRAN | without APNs",
        "'sms':false || VENDOR SRSRAN | tariffs",
        "'deniedRats':['nb-iot'] || VENDOR SRSRAN | tariffs",
        "'barring':['outgoing'] || VENDOR SRSRAN OPEN5GS | tariffs",
        "'periodicUpdateSeconds':59 || VENDOR SRSRAN OPEN5GS | tariffs",
        "'apns':[{'name':'internet','qci':7}] || VENDOR | tariffs",
        "'apns':[{'name':'corp'}] || VENDOR SRSRAN | tariffs",
        "'apns':[{'name':'internet','pdnType':'non-ip'}] || VENDOR SRSRAN OPEN5GS | tariffs",
        "'apns':[{'name':'internet','pdnType':'ipv4-or-ipv6'}] || VENDOR SRSRAN OPEN5GS | tariffs",
        "'slices':['2','3'] || VENDOR SRSRAN | tariffs",
        FIVE_APNS + " || VENDOR SRSRAN OPEN5GS | tariffs"
      })
  void eachLossIsCounted(String tariff, String own, String losers, String what) throws IOException {
    for (Format format : Format.values()) {
      var losses = new ExportLosses(format, List.of(profile("gold", tariff)));
      losses.count(row("gold", own));
      if (losers != null && losers.contains(format.name())) {
        assertThat(losses.warnings()).as("%s", format).anyMatch(each -> each.contains(what));
      } else {
        assertThat(losses.warnings()).as("%s", format).isEmpty();
      }
    }
  }

  @Test
  void open5gsGetsNoMoreSessionsThanItTakes() throws IOException {
    List<Profile> catalogue = List.of(profile("gold", FIVE_APNS));
    var text = new StringWriter();
    new RowWriter(Format.OPEN5GS, text, catalogue, 1, Optional.empty()).write(row("gold", null));
    assertThat(Json.MAPPER.readTree(text.toString()).at("/slice/0/session")).hasSize(4);
    var losses = new ExportLosses(Format.OPEN5GS, catalogue);
    losses.count(row("gold", null));
    assertThat(losses.warnings()).anyMatch(each -> each.contains("more than 4 APNs: 1 "));
  }

  @ParameterizedTest
  @CsvSource({"'', 0", "<ServiceData/>, 1"})
  void aRememberedDeletionIsNoShData(String content, int warnings) throws IOException {
    var losses = new ExportLosses(Format.CSV, List.of(Profile.DEFAULT));
    String document =
        "{'serviceIndication':'a','sequenceNumber':1,'serviceData':'" + content + "'}";
    losses.count(row("default", "'ims':{'repositoryData':[" + document + "]}"));
    assertThat(losses.warnings()).hasSize(warnings);
  }

  /** An import refuses any other name that its cluster lacks. */
  @Test
  void aChangedDefaultProfileIsNamedForCsv() throws IOException {
    var losses = new ExportLosses(Format.CSV, List.of(profile("default", "'apns':[]")));
    losses.count(row("default", null));
    assertThat(losses.warnings()).singleElement().asString().contains("named default");
  }

  @Test
  void open5gsGetsAProfilesOnlySlice() throws IOException {
    assertThat(slicesForOpen5gs("'slices':['2']")).containsExactly(2);
  }

  @Test
  void andBothOfTwo() throws IOException {
    assertThat(slicesForOpen5gs("'slices':['2','3']"))
        .as("the exported slices")
        .containsExactly(2, 3);
  }

  /** An MME is given only the first slice's. */
  @Test
  void aFurtherSliceHasOnlyItsOwnApns() throws IOException {
    String tariff =
        "'slices':['1','2','3'],'apns':[{'name':'a','slices':['1']},{'name':'b','slices':['2']}]";
    List<Profile> catalogue = List.of(profile("gold", tariff));
    var text = new StringWriter();
    new RowWriter(Format.OPEN5GS, text, catalogue, 1, Optional.empty()).write(row("gold", null));
    assertThat(Json.MAPPER.readTree(text.toString()).path("slice"))
        .map(slice -> slice.findValuesAsText("name"))
        .containsExactly(List.of("a", "b"), List.of("b"));
    var losses = new ExportLosses(Format.OPEN5GS, catalogue);
    losses.count(row("gold", null));
    assertThat(losses.warnings()).singleElement().asString().contains("outside the first slice");
  }

  private static List<Integer> slicesForOpen5gs(String tariff) throws IOException {
    var text = new StringWriter();
    new RowWriter(Format.OPEN5GS, text, List.of(profile("gold", tariff)), 1, Optional.empty())
        .write(row("gold", null));
    return Json.MAPPER.readTree(text.toString()).findValues("sst").stream()
        .map(sst -> sst.asInt())
        .toList();
  }

  private static Profile profile(String name, String fields) {
    return parse("{" + (fields == null ? "" : fields) + "}", ProfileSpec.class).toNamed(name);
  }

  private static SubscriberWrite row(String profile, String fields) {
    String json =
        "{'k':'%1$s','opc':'%1$s','profile':'%2$s'%3$s}"
            .formatted("11".repeat(16), profile, fields == null ? "" : "," + fields);
    long imsi = Fields.imsi("001010000000001");
    return SubscriberWrite.of(parse(json, SubscriberWrite.class).toSubscriber(imsi), null);
  }

  private static <T> T parse(String json, Class<T> type) {
    return Json.parse(json.replace('\'', '"').getBytes(UTF_8), type);
  }
}
