package io.kestrel.importer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.importer.read.Row;
import io.kestrel.importer.write.RowWriter;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.Slices;
import io.kestrel.protocol.StaticAddress;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class Open5gsTest extends Reading {
  private static final String AMBR =
      """
      "ambr": {"downlink": {"value": 7, "unit": 2}, "uplink": {"value": 5, "unit": 2}},\
      """;

  /** As the web interface stores one. */
  private static final String DOCUMENT =
      """
      {"_id": {"$oid": "65a1"}, "imsi": "$IMSI", "msisdn": ["4477"], "imeisv": "4370816125816151", "mme_host": [],
       "security": {"k": "$K", "op": null, "opc": "$OPC", "amf": "8000", "sqn": 64}, %1$s
       "subscriber_status": 0, "network_access_mode": 0, "subscribed_rau_tau_timer": 12, "__v": 0,
       "slice": [{"sst": 1, "session": [{"name": "internet", "type": 3, %1$s
         "qos": {"index": 9, "arp": {"priority_level": 8}}, "ue": {}, "smf": {}, "pcc_rule": []}]}]}
      """
          .formatted(AMBR);

  private Row.Good good(String document) throws IOException {
    List<Row> rows = read(Format.OPEN5GS, document);
    card(rows);
    return (Row.Good) rows.getFirst();
  }

  private static Profile profile(Row.Good row) {
    return requireNonNull(row.profile());
  }

  @Test
  void aDocumentThatIsKeptWholeHasNoNoteHoweverItWasSaved() throws IOException {
    assertThat(good(DOCUMENT).notes()).isEmpty();
    String doubles = DOCUMENT.replaceAll(": ([0-9]+)", ": {\"\\$numberDouble\": \"$1.0\"}");
    assertThat(good(doubles + "\u001a")).isEqualTo(good(DOCUMENT));
    assertThat(error(read(Format.OPEN5GS, doubles.replace("64.0", "64.5"))))
        .contains("sqn must be a whole");
  }

  @Test
  void aDocumentWithASecondNumberIsRefused() throws IOException {
    assertThat(error(read(Format.OPEN5GS, DOCUMENT.replace("\"4477\"", "\"4477\", \"4478\""))))
        .contains("2 numbers");
    assertThat(good(DOCUMENT.replace("\"4477\"", "\"4477\", \"\", \"+4477\"")))
        .isEqualTo(good(DOCUMENT));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "smf": {}                | "smf": {"ipv4": "10.0.0.9"}         | session.smf is dropped
          "pcc_rule": []           | "pcc_rule": [{"qos": {"index": 1}}] | session.pcc_rule is dropped
          "__v": 0                 | "ifc": [{"priority": 1}]            | ifc is dropped
          "subscriber_status": 0   | "subscriber_status": 1              | barred from all service
          "sst": 1                 | "sst": 1, "sd": 1                   | slice.sd is dropped
          "index": 9,              | "other": 9,                         | qos.index is missing, and becomes 9
          []}]}]}                  | []}, {"name": "Internet"}]}]}       | same name is dropped
          """)
  void whatIsNotKeptIsNoted(String from, String to, String note) throws IOException {
    assertThat(good(DOCUMENT.replace(from, to)).notes()).singleElement().asString().contains(note);
  }

  @Test
  void onlyTheFirstSliceIsForMmes() throws IOException {
    Row.Good row =
        good(DOCUMENT.replace("[]}]}]}", "[]}]}, {\"session\": [{\"name\": \"factory\"}]}]}"));
    assertThat(profile(row).apns()).extracting(Apn::name).containsExactly("internet");
    assertThat(row.notes()).singleElement().asString().contains("first slice");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "sst": 2, "sd": "00002A" | 2-00002a
          "sst": 1, "sd": "000001" | 1-000001
          "sst": 1, "sd": "1"      | 1-000001
          "sst": 1, "sd": "0x00a"  | 1-00000a
          "sst": 3                 | 3
          "sst": 1, "sd": "ffffff" | 1
          """)
  void theSliceGoesInAndOutAgain(String fields, String slice) throws IOException {
    Row.Good row = good(DOCUMENT.replace("\"sst\": 1", fields));
    assertThat(Slices.of(profile(row))).containsExactly(slice);
    assertThat(row.notes()).isEmpty();

    var text = new StringWriter();
    new RowWriter(Format.OPEN5GS, text, List.of(profile(row)), 1, Optional.empty())
        .write(row.write());
    assertThat(good(text.toString()).profile()).isEqualTo(row.profile());
  }

  @Test
  void aMissingRateIsNoted() throws IOException {
    assertThat(good(DOCUMENT.replace(AMBR, "")).notes())
        .contains("ambr.downlink is missing, and becomes 200000000 bit/s");
    Row.Good row = good(DOCUMENT.replace("3, " + AMBR, "3,"));
    assertThat(profile(row).apns().getFirst().downlinkBitsPerSecond()).isEqualTo(7_000_000);
    assertThat(row.notes()).hasSize(2);
  }

  @Test
  void packetOnlyAccessAndBothAddressesGoInAndOutAgain() throws IOException {
    String document =
        DOCUMENT
            .replace("mode\": 0", "mode\": 2")
            .replace("\"ue\": {}", "\"ue\": {\"ipv4\": \"10.0.0.1\", \"ipv6\": \"2001:db8::\"}");
    Row.Good row = good(document);
    assertThat(profile(row).sms()).isFalse();
    assertThat(row.write().addresses())
        .extracting(StaticAddress::address)
        .containsExactly("10.0.0.1", "2001:db8::");

    var text = new StringWriter();
    new RowWriter(Format.OPEN5GS, text, List.of(profile(row)), 1, Optional.empty())
        .write(row.write());
    assertThat(good(text.toString()).profile()).isEqualTo(row.profile());
    assertThat(good(text.toString()).write().addresses()).isEqualTo(row.write().addresses());

    Row.Good ipv4 = good(document.replace("\"type\": 3", "\"type\": 1"));
    assertThat(ipv4.write().addresses())
        .extracting(StaticAddress::address)
        .containsExactly("10.0.0.1");
    assertThat(ipv4.notes()).singleElement().asString().contains("ue.ipv6 is dropped");
  }

  @Test
  void aServiceThatNoHssMaySendRefusesItsRow() throws IOException {
    assertThat(error(read(Format.OPEN5GS, DOCUMENT.replace("\"index\": 9", "\"index\": 1"))))
        .contains("GBR");
  }
}
