package io.kestrel.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What says how a card uses its keys is never passed over. */
class KeyUseTest extends Reading {
  @ParameterizedTest
  @CsvSource({
    "algo_id_3g, 5, 4",
    "algo_id_3g, 5, 7",
    "algo, Milenage, 5",
    "AlgorithmId, MILENAGE-128, 0",
    "AUTHALG, mil, 0x02",
    "auth_type, 5G_AKA, 2",
    "Algorithm, 'COMP128-1/Milenage', CAVE",
    "algo, milenage, milenage-256",
    "algo_2g, '', 1",
    "Milenage, yes, no",
    "is_tuak, false, true",
    "TOPc, '', $OP",
    "type, USIM, TUAK",
    "R1, 64, 19",
    "milenage_r3, 0x20, 0",
    "C2, 00000000000000000000000000000001, $OP",
    "ind_bitlen, 5, 4",
    "key_length, 128, 256",
    "OP_Type, OPc, OP",
    "isOpc, '', 0",
    "OP (hex), '', $OP"
  })
  void onlyAValueThatMeansTheUsualMilenagePasses(String name, String usual, String other)
      throws IOException {
    String table = "imsi,ki,opc," + name + "\n$IMSI,$K,$OPC,";
    String document =
        "{'imsi': '$IMSI', 'security': {'k': '$K', 'opc': '$OPC', '%s': '%s'}}".replace('\'', '"');
    card(read(Format.CSV, table + usual));
    card(read(Format.OPEN5GS, document.formatted(name, usual)));
    assertThat(error(read(Format.CSV, table + other))).startsWith("column 4 ");
    assertThat(error(read(Format.OPEN5GS, document.formatted(name, other)))).doesNotContain(OP);
  }

  @ParameterizedTest
  @CsvSource({
    "author, Ann",
    "operator, Kestrel",
    "op_date, 2027-01-07",
    "kic_algo, 3DES",
    "top up, 10"
  })
  void otherColumnsAreDropped(String name, String value) throws IOException {
    card(read(Format.CSV, "imsi,ki,opc," + name + "\n$IMSI,$K,$OPC," + value));
  }

  @Test
  void aCardMayHaveAnotherAlgorithmForGsm() throws IOException {
    card(read(Format.CSV, "imsi,algo_id_2g,algo_id_3g,k,opc\n$IMSI,1,5,$K,$OPC"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Auth_Algo: 7", "* ALGO_ID = 04", "R1: 19", "IND_bits: 4"})
  void aHeadingsNumberCountsToo(String heading) {
    assertThatThrownBy(() -> read(Format.VENDOR, heading + "\nvar_Out: IMSI/KI\n$IMSI $K"))
        .hasMessageContainingAll("line 1 ", "Milenage");
  }
}
