package io.kestrel.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.kestrel.api.Fields;
import io.kestrel.api.SubscriberWrite;
import io.kestrel.importer.read.Row;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each row is read as the file has it, or is named. */
class MisreadFilesTest extends Reading {
  private static final String TABLE = "imsi,ki,opc\n$IMSI,$K,$OPC\n";

  @Test
  void aShortRowIsRefusedWhereBlanksHideItsEmptyCell() throws IOException {
    assertThat(
            error(read(Format.CSV, "IMSI KI OPC MSISDN PIN1 PUK1\n$IMSI $K $OPC   4321 87654321")))
        .contains("5 cells");
    assertThat(error(read(Format.VENDOR, "var_Out: IMSI/KI/OPC/KIC/KID\n$IMSI\t$K\t\t$OP\t$OP")))
        .contains("4 cells");
    card(read(Format.VENDOR, "var_Out: IMSI/KI/OPC/KIC/\n$IMSI $K $OPC $OP"));
    card(read(Format.CSV, "imsi,ki,opc,remark\n$IMSI,$K,$OPC"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"#N/A", "#REF!", "#BEZUG!", "########", "#1042"})
  void aRowThatBeginsWithAHashIsRefused(String cell) throws IOException {
    assertThat(error(read(Format.CSV, "order,imsi,ki,opc\n" + cell + ",$IMSI,$K,$OPC")))
        .contains("begins with #");
    assertThat(error(read(Format.CSV, "imsi,ki,opc\n" + cell + ",$K,$OPC"))).contains("imsi");
  }

  @Test
  void aCardInACommentOrATitleIsNoted() throws IOException {
    card(read(Format.CSV, "$IMSI,$K,$OPC\n" + TABLE + "# a remark\n#$IMSI,$K,$OPC"));
    card(read(Format.SRSRAN, "\n#ue0,$IMSI,$K,$OP,8000\nue1,$IMSI,$K,$OP,8000"));
    card(read(Format.VENDOR, "var_Out: IMSI/KI\n$IMSI $K\n*$IMSI $K"));
    assertThat(notes)
        .allMatch(note -> note.contains("may hold a card"))
        .extracting(note -> note.split(":", 2)[0])
        .containsExactly("1", "5", "2", "3");
  }

  @Test
  void aHeaderMayBeginWithAColumnOfRowNumbers() throws IOException {
    List<Row> rows =
        read(Format.CSV, "#,IMSI,Ki,OPc\n1,$IMSI,$K,$OPC\n#,IMSI,Ki,OPc\n1,$IMSI,$K,$OPC");
    card(rows.subList(0, 1));
    card(rows.subList(1, 2));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$IMSI,$K,$OPC,\"shop 1\n$IMSI,$K,$OPC,b\n$IMSI,$K,$OPC,rack 19\"\n",
        "$IMSI,$K,$OPC,\"shop 1\n$IMSI,$K,$OPC,rack 19\"\n$IMSI,$K,$OPC,c\n",
        "$IMSI,$K,$OPC,\"shop 1\n$IMSI,$K,$OPC,\"b\"\n$IMSI,$K,$OPC,c\n",
        "$IMSI,$K,$OPC,\"shop 1\n$IMSI,$K,$OPC,b\n$IMSI,$K,$OPC,c\n"
      })
  void aStrayQuotationMarkCostsOnlyItsRow(String text) throws IOException {
    List<Row> rows = read(Format.CSV, "imsi,ki,opc,remark\n" + text);
    assertThat(rows).extracting(Row::line).containsExactly(2L, 3L, 4L);
    assertThat(error(rows)).contains("quotation mark");
    card(rows.subList(1, 2));
    card(rows.subList(2, 3));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "IMSI and Ki list for batch 7,,",
        "IMSI, Ki, SQN of batch 7",
        "IMSI and Ki list\nfrom 001010000000001 on"
      })
  void aTitleMayNameTheColumns(String title) throws IOException {
    card(read(Format.CSV, title + "\n" + TABLE));
    assertThat(notes).noneMatch(note -> note.contains("ignoring"));
  }

  @Test
  void aTitleBetweenRowsIsNamedAndCostsNoCardIfTheHeaderComesAgain() throws IOException {
    List<Row> rows = read(Format.CSV, TABLE + "IMSI and Ki of shop 2,,\n" + TABLE + "Total,2");
    assertThat(rows)
        .hasExactlyElementsOfTypes(Row.Good.class, Row.Bad.class, Row.Good.class, Row.Bad.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"imsi\": \"$IMSI\", \"security\": {\"k\": \"$K\", \"opc\": \"$OPC\"}}",
        "imsi $IMSI k $K opc $OPC",
        "var_Out: IMSI/KI/$K/$OPC"
      })
  void noMessageHoldsAKey(String line) {
    for (Format format : Format.values()) {
      Throwable refusal = catchThrowable(() -> notes.add(read(format, line + "\n" + line) + ""));
      assertThat(notes + " " + refusal).doesNotContain(K, OPC);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# AES-128 encrypted keys - exported 2027-01-07 14:00",
        "Encrypted keys of batch 0",
        "AES encrypted keys - checksum: none",
        "Cipher: NO_PADDING",
        "Authentication key and PIN are AES encrypted",
        "Everything but the PIN is encrypted",
        "Sensitive data (incl. PIN, PUK, ADM) encrypted with AES128",
        "Encrypted: KI1 OPC1 KIC1 KID1",
        "Encrypted fields: A4KI, ADM1",
        "Ki must be decrypted before loading",
        "Decrypt the keys first",
        "Batch 202701071405: Ki and OPc encrypted with AES",
        "Cards 001010000000002 to 001010000000009 are encrypted",
        "IMSI and encrypted Ki list"
      })
  void statedEncryptionStopsTheImport(String heading) {
    for (String table : List.of(TABLE, TABLE.replace(',', ' '))) {
      assertThatThrownBy(() -> read(Format.CSV, heading + "\n" + table))
          .hasMessageContaining("--transport-key-file");
      assertThatThrownBy(() -> read(Format.CSV, table + heading + "\n" + table))
          .hasMessageContaining("--transport-key-file");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Transport_key: NO_TRANSPORT_KEY",
        "Encryption: NO_ENCRYPTION",
        "Cipher = not used",
        "Keys encrypted: no",
        "OTA key index: 1",
        "Quantity: 0,001",
        "# Auth: Authentication algorithm used by the UE. Valid algorithms are XOR"
      })
  void aLongerWordForNoneIsNoSign(String heading) throws IOException {
    card(read(Format.VENDOR, heading + "\nvar_Out: IMSI/KI\n$IMSI $K"));
  }

  @Test
  void aCommentMayNameAnotherAlgorithm() {
    assertThatThrownBy(() -> read(Format.CSV, "# Algorithm: TUAK\n" + TABLE))
        .hasMessageContaining("Milenage");
  }

  @ParameterizedTest
  @ValueSource(strings = {"imsi,ki,opc", "# Unencrypted keys", "# Keys in the clear"})
  void aClearBatchBelowAnEncryptedOneIsNotDecrypted(String heading) {
    var key = new TransportKey(TRANSPORT_KEY, TransportKey.Mode.AES_ECB, null, "c6a13b");
    transportKey = Optional.of(key);
    String batch = "imsi,ki,opc\n$IMSI," + key.encrypt(K) + "," + key.encrypt(OPC) + "\n";
    assertThatThrownBy(() -> read(Format.CSV, batch + heading + "\n001010000000002,$K,$OPC"))
        .hasMessageMatching("line 3 .* import each (batch|file) by itself.*");
  }

  @ParameterizedTest
  @ValueSource(strings = {"opc", "eop"})
  void aBatchThatNamesItsOpcOtherwiseIsNotDecryptedAsTheFirstWas(String name) {
    var key = new TransportKey(TRANSPORT_KEY, TransportKey.Mode.AES_ECB, null, "c6a13b");
    transportKey = Optional.of(key);
    String keys = key.encrypt(K) + "," + key.encrypt(OPC) + "\n";
    String file = "imsi,eki,eopc\n$IMSI," + keys + "imsi,eki," + name + "\n001010000000002," + keys;
    assertThatThrownBy(() -> read(Format.CSV, file)).hasMessageContaining("each batch by itself");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "imsi,eki,eopc,puk",
        "iccid,imsi,ki,op",
        "\n# end of batchimsi,ki,op,puk",
        "\n# End of batch.imsi,ki,op,puk",
        "\n(1 row)imsi,ki,op,puk",
        "\nTotal: 1imsi,ki,op,puk"
      })
  void aFileThatWasJoinedOntoTheLastCardsLineStopsTheImport(String top) {
    String file = "imsi,ki,opc,puk\n$IMSI,$K,$OPC,12345678" + top + "\n001010000000002,$K,$OPC,1";
    assertThatThrownBy(() -> read(Format.CSV, file))
        .hasMessageContaining("line %d runs into", top.startsWith("\n") ? 3 : 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'imsi','ki','opc'\n'$IMSI','$K','$OPC''imsi','eki','eopc'",
        "'imsi','ki','opc'\n'$IMSI','$K','$OPC'imsi,ki,op",
        "imsi,ki,opc\n$IMSI,$K,$OPC'imsi','opc','ki'",
        "'imsi';'ki';'opc'\n'$IMSI';'$K';'$OPC''imsi';'ki';'op'",
        "'imsi','ki','opc'\n'Total''imsi','ki','op'",
        "ki,opc,imsi\n$K,$OPC,$IMSIeki,opc,imsi",
        "ki,imsi\n$K,$IMSIeki,imsi",
        "imsi,ki,opc,a,b,c\n$IMSI,$K,$OPC,1imsi,ki,op",
        "ki,opc,imsi,a,b,c\n$K,$OPC,$IMSI,1eki,eopc,imsi"
      })
  void soDoesOneWithQuotesOrAShortRowOrItsKeysFirst(String file) {
    assertThatThrownBy(() -> read(Format.CSV, file.replace('\'', '"') + "\n$IMSI,$K,$OPC\n"))
        .hasMessageContaining("line 2 runs into");
  }

  @ParameterizedTest
  @ValueSource(strings = {";", " "})
  void oneWithAnotherSeparatorHasItsCardsRefused(String between) throws IOException {
    String second = "IMSI,KI,OP\n001010000000002,$K,$OPC".replace(",", between);
    assertThat(read(Format.CSV, "imsi,ki,opc,puk\n$IMSI,$K,$OPC,12345678" + second))
        .hasExactlyElementsOfTypes(Row.Good.class, Row.Bad.class);
  }

  @Test
  void aWarningThatWasJoinedOntoAnAlgorithmCounts() {
    String batch = "imsi,ki,opc,algo\n$IMSI,$K,$OPC,milenage";
    assertThatThrownBy(() -> read(Format.CSV, batch + "# Keys are encrypted\n" + batch))
        .hasMessageContaining("line 2 speaks of encrypted keys");
  }

  @Test
  void aJoinedWarningCountsWithNoHeaderBelowIt() {
    String card = "$IMSI,$K,$OPC,12345678";
    String file = "imsi,ki,opc,puk\n" + card + "# Keys are encrypted\n" + card;
    assertThatThrownBy(() -> read(Format.CSV, file)).hasMessageContaining("encrypted");
  }

  @Test
  void aRemarkAboveASecondHeaderIsNoWarning() throws IOException {
    String batch = "imsi,ki,opc,customer\n$IMSI,$K,$OPC,Transport for London\n";
    assertThat(read(Format.CSV, batch + batch)).hasSize(2).hasOnlyElementsOfType(Row.Good.class);
  }

  @Test
  void aTitleOfDigitsIsNoPartOfTheNumberAboveIt() {
    String batch = "2027\nimsi,ki,opc,msisdn\n$IMSI,$K,$OPC,4477009001";
    assertThatThrownBy(() -> read(Format.CSV, batch + batch));
  }

  @Test
  void remarksThatEndInTheNamesOfColumnsAreNoHeader() throws IOException {
    String file = "imsi,ki,opc,a,b,c,d,e\n$IMSI,$K,$OPC,Dual IMSI,opc,Nagasaki,barred,profile";
    assertThat(write(read(Format.CSV, file)).imsi()).isEqualTo(IMSI);
  }

  @Test
  void aJoinedHeaderIsSeenBetweenBlanksToo() {
    String file =
        "n imsi ki opc puk\n1 $IMSI $K $OPC 12345678n imsi eki eopc puk\n2 $IMSI $K $OPC 1";
    assertThatThrownBy(() -> read(Format.CSV, file)).hasMessageContaining("line 2 runs into");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# Keys are encrypted with AES. Made 20270107120000",
        "Transport key index 7",
        "Encryption=AES",
        "K4 SNO: 3",
        "# Algorithm: TUAK"
      })
  void aWarningThatWasJoinedOntoTheLastCardsLineCounts(String top) {
    String batch = "imsi,ki,opc,puk\n$IMSI,$K,$OPC,12345678";
    assertThatThrownBy(() -> read(Format.CSV, batch + top + "\n" + batch))
        .hasMessageMatching("line 2 (speaks of encrypted keys|names an algorithm).*");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "order #1042",
        "new IMSI and key",
        "3 spare cards",
        "not encrypted",
        "#1042 TK Maxx",
        "21st Avenue K4A 0A1",
        "3DES_CBC",
        "Customer: TK Maxx",
        "Turkey number 5",
        "C1: 5",
        "MultiIMSI profile"
      })
  void aRemarkBehindACardIsNoOtherFile(String remark) throws IOException {
    assertThat(write(read(Format.CSV, "imsi,ki,opc,note\n$IMSI,$K,$OPC," + remark)).imsi())
        .isEqualTo(IMSI);
  }

  @Test
  void aDocumentChangesOnlyTheFieldsThatItHas() throws IOException {
    String keys = "{\"imsi\": \"$IMSI\", \"security\": {\"k\": \"$K\", \"opc\": \"$OPC\"}}";
    assertThat(write(read(Format.OPEN5GS, keys)))
        .extracting("msisdn", "barred", "staticAddresses", "profile")
        .containsOnlyNulls();
    String none = keys.replace("}}", "}, \"msisdn\": [], \"subscriber_status\": 0, \"slice\": []}");
    assertThat(write(read(Format.OPEN5GS, none)))
        .extracting("msisdn", "barred", "staticAddresses")
        .containsExactly("", false, Map.of());
  }

  @Test
  void srsransUsualValuesAreValuesToo() throws IOException {
    assertThat(write(read(Format.SRSRAN, "ue,mil,$IMSI,$K,opc,$OPC,8000,000000001234,9,dynamic")))
        .extracting("profile", "staticAddresses")
        .containsExactly("default", Map.of());
    assertThat(write(read(Format.SRSRAN, "ue,$IMSI,$K,$OP,8000")))
        .extracting("profile", "staticAddresses")
        .containsOnlyNulls();
  }

  @Test
  void anEmptyCellOfAnUpdateKeepsTheStoredValueAndSaysSo() throws IOException {
    String text = "imsi,ki,opc,msisdn,static_addresses\n$IMSI,$K,$OPC,,";
    assertThat(((Row.Good) read(Format.CSV, text).getFirst()).notes()).isEmpty();
    update = true;
    List<Row> rows = read(Format.CSV, text);
    assertThat(write(rows)).extracting("msisdn", "staticAddresses").containsOnlyNulls();
    assertThat(((Row.Good) rows.getFirst()).notes()).hasSize(2).allMatch(n -> n.contains("stays"));
  }

  @Test
  void encryptedKeysWithNoMarkAreRefusedByAKnownCard() throws IOException {
    var key = new TransportKey(TRANSPORT_KEY, TransportKey.Mode.AES_ECB, null, "c6a13b");
    knownCard = Optional.of(new KnownCard(IMSI, K, null, OPC, null, null));
    card(read(Format.CSV, TABLE));
    assertThatThrownBy(() -> read(Format.CSV, TABLE.replace("$K", key.encrypt(K))))
        .hasMessageContaining("does not give the known card's keys");
  }

  /** A bound has the last IND, and a mark in its SEQ that a multiple of 65,536 leaves on. */
  @Test
  void aBoundWithAJumpNoLongerLooksLikeOne() throws IOException {
    radix = OptionalInt.of(10);
    seqJump = 1 << 20;
    List<Row> rows = read(Format.CSV, "imsi,ki,opc,sqn\n$IMSI,$K,$OPC," + Fields.sqnOf(400_000));
    assertThat(card(rows).seq()).isEqualTo(400_000 + seqJump);
    assertThat(write(rows).sqn()).isNotEqualTo(Fields.sqnOf(400_000 + seqJump));
  }

  @Test
  void aSecondNumberIsNotDropped() throws IOException {
    String text = "imsi,ki,opc,msisdn\n$IMSI,$K,$OPC,447700900001;447700900002";
    assertThat(error(read(Format.CSV, text))).contains("2 numbers");
  }

  @ParameterizedTest
  @ValueSource(strings = {"+44 7700 900555", "44 (0)7700 900-555", "+44\u00a0(7700)\u00a0900555"})
  void aNumberMayHaveTheMarksThatPeopleWrite(String number) throws IOException {
    List<Row> rows = read(Format.CSV, "imsi,ki,opc,msisdn\n$IMSI,$K,$OPC," + number);
    assertThat(rows).hasOnlyElementsOfType(Row.Good.class);
    assertThat(write(rows).msisdn()).matches("\\+?447700900555");
  }

  @Test
  void onlyTheAlgorithmForLteMustBeMilenage() throws IOException {
    for (String heading :
        List.of("Authentication algorithm used for 3G/4G: TUAK", "Algo: TUAK (not Milenage)")) {
      assertThatThrownBy(() -> read(Format.CSV, "# " + heading + "\n" + TABLE))
          .hasMessageContaining("Milenage");
    }
    card(read(Format.CSV, "# Algo_2G: COMP128-1\n" + TABLE));
  }

  @Test
  void aSecondHeaderBehindACommentsMarkIsNotPassedOver() {
    assertThatThrownBy(() -> read(Format.CSV, TABLE + "#imsi,opc,ki\n$IMSI,$OPC,$K"))
        .hasMessageContaining("line 3");
    String vendor = "var_Out: IMSI/KI/OPC\n$IMSI $K $OPC\nMARK var_Out: IMSI/OPC/KI\n$IMSI $OPC $K";
    for (String mark : List.of("*", "#")) {
      assertThatThrownBy(() -> read(Format.VENDOR, vendor.replace("MARK", mark)))
          .hasMessageContaining("line 3");
    }
  }

  @Test
  void aNoteOfTwoLinesMayMentionAnIccid() throws IOException {
    String note = "\"one\nICCID 8944000000000000001, replaced\"";
    List<Row> rows = read(Format.CSV, "imsi,ki,opc,note\n$IMSI,$K,$OPC," + note);
    assertThat(rows).singleElement().isInstanceOf(Row.Good.class);
  }

  @Test
  void aDamagedFirstRowOfSrsranIsNamed() throws IOException {
    assertThat(read(Format.SRSRAN, "ue1,mil,1.01E+12,,opc,,8000,1234,7,dynamic"))
        .singleElement()
        .isInstanceOf(Row.Bad.class);
  }

  private static SubscriberWrite write(List<Row> rows) {
    return ((Row.Good) rows.getFirst()).write();
  }
}
