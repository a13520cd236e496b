package io.kestrel.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.read.Row;
import io.kestrel.importer.write.RowWriter;
import io.kestrel.protocol.Apn;
import io.kestrel.protocol.Digits;
import io.kestrel.protocol.Profile;
import io.kestrel.protocol.StaticAddress;
import io.kestrel.protocol.Subscriber;
import java.io.IOException;
import java.io.StringWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormatsTest extends Reading {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "imsi,ki,opc\n$IMSI,$K,$OPC",
        "imsi,ki,opc\r\n$IMSI,$K,$OPC\r\n\u001a",
        "imsi,ki,opc\r\n$IMSI,$K,$OPC\u001a",
        "IMSI\u00a0Ki\u00a0OPC\n$IMSI\u00a0$K\u00a0$OPC",
        "imsi,opc,ki\nIMSI,Ki,OPc\n$IMSI,$K,$OPC",
        "\ufeffOPc;IMSI;K\r\n;;\r\n$OPC;$IMSI;$K\r\n",
        "IMSI list\rIMSI PIN1  Ki OPC\r$IMSI 1234 $K   $OPC\r",
        "\"imsi\",note,ki,op,\n\"$IMSI\",\"two,\nlines\", $K ,$OP,\n\n",
        "imsi\tmsisdn\tki\topc\n$IMSI\t\t$K\t$OPC\nimsi\tmsisdn\tki\topc\n"
      })
  void aTableIsReadHoweverItWasSaved(String text) throws IOException {
    card(read(Format.CSV, text));
  }

  @Test
  void neverGuessesTheBaseOfAnSqn() throws IOException {
    String text = "imsi,ki,opc,sqn\n$IMSI,$K,$OPC,000000001234";
    assertThatThrownBy(() -> read(Format.CSV, text)).hasMessageContaining("--sqn-base");
    assertThatThrownBy(() -> read(Format.CSV, text.replace("sqn", "SQN (hex)")))
        .hasMessageContaining("may hold the SQN");
    radix = OptionalInt.of(16);
    assertThat(card(read(Format.CSV, text)).seq()).isEqualTo(0x1234 >> 5);
    radix = OptionalInt.of(10);
    assertThat(card(read(Format.CSV, text)).seq()).isEqualTo(1234 >> 5);
    assertThat(card(read(Format.CSV, text + ".0")).seq()).isEqualTo(1234 >> 5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1010000000001,,$K,$OPC              | leading zeros
          3.1041E+14,,$K,$OPC                 | scientific notation
          $IMSI,8.98821E+18,$K,$OPC           | scientific notation
          $IMSI,,$K,                          | neither op nor opc
          $K,,$IMSI,$OPC                      | imsi must be
          $IMSI,$K,$OPC                       | 3 cells
          """)
  void aBadRowIsNamedByLineAndSparesTheNext(String row, String error) throws IOException {
    List<Row> rows = read(Format.CSV, "imsi,iccid,ki,opc\n\n" + row + "\n$IMSI,,$K,$OPC");
    assertThat(rows.getFirst().line()).isEqualTo(3);
    assertThat(((Row.Bad) rows.getFirst()).error()).contains(error).doesNotContain(K);
    card(rows.subList(1, 2));
  }

  @Test
  void aVendorsVariablesMayHaveOuterSlashesAndSettingsBelowThem() throws IOException {
    String file = "VAR_OUT: /IMSI/Ki/OPC/\n%s\n* DATA\nQuantity: 1\n$IMSI $K $OPC\n";
    card(read(Format.VENDOR, file.formatted("FORMAT_OUT: /IMSI+$IMSI/Ki:32x/OPC:32x/")));
    for (String stop :
        List.of("Transport_key: 7", "FORMAT_OUT: /IMSI/OPC:32x/Ki:32x/", "var_Out: IMSI/KI/OP")) {
      assertThatThrownBy(() -> read(Format.VENDOR, file.formatted(stop)), stop)
          .hasMessageContaining("line 2");
    }
  }

  @Test
  void aVendorFileNeedsTheRightTransportKeyAndAllItsCards() throws IOException {
    String text =
        "*HEADER DESCRIPTION\nQuantity : 1\nTransport_key: 001\n*OUTPUT VARIABLES\nvar_Out: ICCID/IMSI/KI\n8988211000000000001F $IMSI 82916286ee3bf17274b425ab2cce7f91\n";
    assertThatThrownBy(() -> read(Format.VENDOR, text)).hasMessageContaining("encrypted");
    assertThatThrownBy(() -> new TransportKey(K, TransportKey.Mode.AES_CBC, null, "c6a13b"))
        .hasMessageContaining("check value");
    transportKey =
        Optional.of(new TransportKey(TRANSPORT_KEY, TransportKey.Mode.AES_CBC, null, "C6A13B"));
    card(read(Format.VENDOR, text));
    assertThatThrownBy(() -> read(Format.VENDOR, text.replace(": 1", ": 2")))
        .hasMessageContaining("cut short");
  }

  /** The ciphertexts are from {@code openssl enc -nopad}. */
  @ParameterizedTest
  @CsvSource({
    "AES_ECB, 16, c6a13b, e42c646c9acaacd57c8480a02a3dee8e",
    "AES_ECB, 32, f29000, 5efd05a8869ad0c3054cb48ec65ede37",
    "AES_CBC, 24, 916251, ee0f62498c975bf9fb2a75b5b89378b0",
    "DES3_ECB, 16, ddada1, 796655d3d41a36d7e2dea5ecc18b8f87",
    "DES3_ECB, 24, 894bc3, 75e3684ece890d7cfedce602c5b468f5",
    "DES3_CBC, 16, ddada1, 796655d3d41a36d73540817170990646",
    "DES3_CBC, 24, 894bc3, 75e3684ece890d7cf10aa92e10c43791",
  })
  void everyTransportCipherAgreesWithOpenssl(
      TransportKey.Mode mode, int keyBytes, String check, String encrypted) throws IOException {
    var key = new TransportKey(LONG_KEY.substring(0, 2 * keyBytes), mode, null, check);
    assertThat(key.encrypt(K)).isEqualTo(encrypted);
    transportKey = Optional.of(key);
    card(read(Format.CSV, "imsi,eki,eopc\n$IMSI," + encrypted + "," + key.encrypt(OPC)));
  }

  @Test
  void srsranHasHexSqnsAndAQciForEachCard() throws IOException {
    List<Row> rows =
        read(Format.SRSRAN, "# users\nue1,mil,$IMSI,$K,op,$OP,9001,000000001234,7,172.16.0.2\n");
    assertThat(card(rows))
        .extracting(
            Subscriber::seq, Subscriber::amf, Subscriber::profile, Subscriber::staticAddresses)
        .containsExactly(
            145L, 0x9001, "srsran-qci7", List.of(new StaticAddress("internet", "172.16.0.2")));
    card(read(Format.SRSRAN, "ue1,$IMSI,$K,$OP,8000"));
    card(read(Format.SRSRAN, "sep=;\nName;IMSI;Key;OP;AMF\nue1;$IMSI;$K;$OP;8000"));
    assertThat(card(read(Format.SRSRAN, "ue1,$IMSI,$K,op,$OP,8000,70,10.0.0.1")))
        .extracting(Subscriber::seq, Subscriber::profile)
        .containsExactly(0L, "srsran-qci70");
    card(read(Format.SRSRAN, "\"# users\",\"\"\n\"ue1\",$IMSI,$K,$OP,8000"));
    assertThat(read(Format.SRSRAN, "ue1,xor,$IMSI,$K,opc,$OPC,9001,000000001234,7,dynamic"))
        .singleElement()
        .isInstanceOf(Row.Bad.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ue,$IMSI,$K,$OP,9001,000000001234             | default
          ue,$IMSI,$K,opc,$OPC,9001,000000001234        | default
          ue,$IMSI,$K,op,$OP,9001,000000001234,7        | srsran-qci7
          ue,mil,$IMSI,$K,opc,$OPC,9001,000000001234,7  | srsran-qci7
          ue,$IMSI,$K,op,$OP,9001,000000001234,7,dynamic | srsran-qci7
          """)
  void everyLayoutOfSrsLteIsRead(String row, String profile) throws IOException {
    assertThat(card(read(Format.SRSRAN, "# OP/OPc: Operator Code/Cyphered Operator Code\n" + row)))
        .extracting(Subscriber::seq, Subscriber::amf, Subscriber::profile)
        .containsExactly(145L, 0x9001, profile);
  }

  @Test
  void aTableCanHaveTwoAddresses() throws IOException {
    String header = "imsi,ki,opc,msisdn,static_addresses\n$IMSI,$K,$OPC,";
    List<Row> rows = read(Format.CSV, header + "447700900001,a=10.0.0.1 A=2001:db8::");
    assertThat(card(rows).msisdn()).isEqualTo(Digits.pack("447700900001"));
    assertThat(card(rows).staticAddresses())
        .containsExactly(new StaticAddress("a", "10.0.0.1"), new StaticAddress("a", "2001:db8::"));
    assertThat(read(Format.CSV, header + "\"447,700,900,001\","))
        .singleElement()
        .isInstanceOf(Row.Bad.class);
  }

  @Test
  void open5gsUnitsAreConverted() throws IOException {
    List<Row> rows =
        read(
            Format.OPEN5GS,
            """
            [{"imsi": "$IMSI", "msisdn": ["4477"], "subscribed_rau_tau_timer": 12, "access_restriction_data": 32,
              "security": {"k": "$K", "op": "$OP", "opc": null, "amf": "8000", "sqn": {"$numberLong": "1234"}},
              "ambr": {"downlink": {"value": 10, "unit": 3}, "uplink": {"value": 5, "unit": 2}},
              "slice": [{"session": [{"name": "ims", "type": 1, "qos": {"index": 5, "arp":
                {"priority_level": 1, "pre_emption_capability": 2, "pre_emption_vulnerability": 1}},
                "ambr": {"downlink": {"value": 2, "unit": 1}, "uplink": {"value": 1, "unit": 0}}}]}]}]
            """);
    Subscriber card = card(rows);
    assertThat(card.seq()).isEqualTo(1234 >> 5);
    assertThat(((Row.Good) rows.getFirst()).profile())
        .isEqualTo(
            new Profile(
                card.profile(),
                5_000_000,
                10_000_000_000L,
                32,
                true,
                true,
                720,
                List.of(new Apn(1, "ims", 0, 5, 1, true, false, 1, 2000))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CSV", "VENDOR", "SRSRAN", "OPEN5GS"})
  void whatIsExportedCanBeImportedWithNoLowerSqn(Format format) throws IOException {
    boolean table = format == Format.CSV || format == Format.VENDOR;
    radix = table ? OptionalInt.of(10) : OptionalInt.empty();
    transportKey =
        table
            ? Optional.of(
                new TransportKey(TRANSPORT_KEY, TransportKey.Mode.AES_CBC, null, "c6a13b"))
            : Optional.empty();
    var text = new StringWriter();
    var original =
        new Subscriber(
            Digits.pack(IMSI),
            Digits.pack("4477"),
            HexFormat.of().parseHex(K + OPC),
            0x9001,
            500,
            "default",
            false,
            List.of(new StaticAddress("internet", "10.0.0.1")));
    new RowWriter(format, text, List.of(Profile.DEFAULT), 1, transportKey)
        .write(SubscriberWrite.of(original, null));
    Subscriber again = card(read(format, text.toString()));
    assertThat(again.seq()).isBetween(500L, 501L);
    assertThat(again.amf()).isEqualTo(0x9001);
    assertThat(text.toString().contains(K)).isEqualTo(!table);
  }
}
