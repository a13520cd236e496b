package io.kestrel.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kestrel.importer.read.Row;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncryptedKeysTest extends Reading {
  private static final String CARDS = "var_Out: IMSI/KI\n$IMSI $K\n";
  private static final String TABLE = "imsi,ki,opc\n$IMSI,$K,$OPC\n";

  /** K under AES-CBC with an IV of zeros, from {@code openssl enc -nopad}. */
  private static final String ZERO_IV_CARDS =
      "var_Out: IMSI/KI\n$IMSI e42c646c9acaacd57c8480a02a3dee8e\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRANSPORT_ALG: AES",
        "TRANSPORT_KEY_NUM: 001",
        "Transport_key: 000\nTRANSPORT_ALG: AES",
        "TransportKeyIndex = 2",
        "Transport key,010,,",
        "* Ki encrypted with key 0",
        "# Encrypted keys:",
        "Ki_Algo: DES",
        "Cipher: 3DES-CBC",
        "K4 SNO: 3",
        "Key_index: 1",
        "PIN and Ki are encrypted"
      })
  void anySignOfEncryptionIsARefusal(String heading) {
    assertThatThrownBy(() -> read(Format.VENDOR, heading + "\n" + CARDS))
        .hasMessageContaining("--transport-key-file");
    assertThatThrownBy(() -> read(Format.CSV, heading + "\n" + TABLE))
        .hasMessageContaining("--transport-key-file");
    // As when two files are joined.
    assertThatThrownBy(() -> read(Format.VENDOR, CARDS + heading + "\n" + CARDS))
        .hasMessageContaining("--transport-key-file");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Transport_key: 000",
        "Transport_key:",
        "TRANSPORT_ALG : None",
        "Encryption,no,,",
        "# Unencrypted keys",
        "Customer: Transport des Cryptes SA",
        "OTA_ALG: 3DES",
        "Algo: COMP128-1, Milenage"
      })
  void otherHeadingsAreNot(String heading) throws IOException {
    card(read(Format.VENDOR, heading + "\n" + CARDS));
    card(read(Format.CSV, heading + "\n" + TABLE));
  }

  @Test
  void columnsAndFieldsAreSignsToo() throws IOException {
    assertThatThrownBy(() -> read(Format.CSV, TABLE.replace("ki", "Ki (encrypted)")))
        .hasMessageContaining("--transport-key-file");
    for (String column : List.of("key_index", "K4SNO", "algorithm")) {
      String cards = "\n$IMSI,$K,$OPC,AES\n$IMSI,$K,$OPC," + (column.startsWith("a") ? "" : "0");
      List<Row> rows = read(Format.CSV, "imsi,ki,opc," + column + cards);
      assertThat(error(rows)).contains("--transport-key-file");
      card(rows.subList(1, 2));
    }
    String document =
        """
        {"imsi": "$IMSI", "security": {"k": "$K", "opc": "$OPC", "encryptionKey": 2}}\
        """;
    assertThat(error(read(Format.OPEN5GS, document))).contains("--transport-key-file");
  }

  @Test
  void cardsOfAnotherAlgorithmAreRefused() throws IOException {
    assertThatThrownBy(() -> read(Format.VENDOR, "Auth_Algo: TUAK\n" + CARDS))
        .hasMessageContaining("Milenage");
    assertThat(error(read(Format.CSV, "imsi,ki,opc,algo\n$IMSI,$K,$OPC,xor"))).contains("Milenage");
  }

  @Test
  void aWrongIvPassesTheCheckValueButNotTheKnownCard() throws IOException {
    transportKey = aesCbc(null);
    assertThatThrownBy(() -> read(Format.VENDOR, ZERO_IV_CARDS))
        .hasMessageContaining("line 2 does not give the known card's keys");
    transportKey = aesCbc("0".repeat(32));
    card(read(Format.VENDOR, ZERO_IV_CARDS));
    assertThatThrownBy(() -> read(Format.VENDOR, ZERO_IV_CARDS.replace("$IMSI", "001010000000002")))
        .hasMessageContaining("known card's imsi");
  }

  /** The RAND and RES are those of test set 1 in TS 35.208. */
  @Test
  void aCardsAnswerProvesTheKeysOfTheRowsBeforeIt() throws IOException {
    knownCard =
        Optional.of(
            new KnownCard(
                IMSI, null, null, null, "23553cbe9637a89d218ae64dae47bf35", "A54211D5E3BA50BF"));
    String text = TABLE.replace("opc\n", "opc\n001010000000002,$K,$K\n");
    assertThat(read(Format.CSV, text)).extracting(Row::line).containsExactly(2L, 3L);
    assertThatThrownBy(() -> read(Format.CSV, text.replace("opc", "op")))
        .hasMessageContaining("known card");
  }

  @Test
  void oneKnownCardProvesOneTransportKey() throws IOException {
    transportKey = aesCbc("0".repeat(32));
    String batch = "Transport_key: 1\n" + ZERO_IV_CARDS;
    assertThatThrownBy(() -> read(Format.VENDOR, batch + batch.replace(": 1", ": 2")))
        .hasMessageContaining("line 4 speaks of other encryption");
    String table = "var_Out: IMSI/KI/KEY_INDEX\n$IMSI $EKI 1\n001010000000002 $EKI 2\n";
    List<Row> rows =
        read(Format.VENDOR, table.replace("$EKI", transportKey.orElseThrow().encrypt(K)));
    assertThat(error(rows.subList(1, 2))).contains("differs from the first row's");
  }

  private static Optional<TransportKey> aesCbc(@Nullable String iv) {
    return Optional.of(new TransportKey(TRANSPORT_KEY, TransportKey.Mode.AES_CBC, iv, "c6a13b"));
  }
}
