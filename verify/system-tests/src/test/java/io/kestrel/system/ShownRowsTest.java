package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.kestrel.api.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code hss import --show} and {@code --status}. */
class ShownRowsTest {
  private static final String IMSI = "001019000000001";
  private static final String KEY = "465b5ce8b199b49faa5f0a2ee238a6bc";
  private static final String CARD = IMSI + "," + KEY + "," + KEY;

  @TempDir Path dir;

  @Test
  void everyFieldOfARowIsShown() throws IOException {
    Path file =
        write(
            "imsi,ki,opc,status,roaming,extra_apns,downlink_bits_per_second,iccid",
            CARD + ",stock,false,m2m,64000,8944000000000000001");
    assertThat(Run.hss("import --show", file).output())
        .contains("status=stock", "roaming=false", "extraApns=m2m")
        .contains("downlinkBitsPerSecond=64000", "iccid=8944000000000000001");
  }

  @Test
  void anUpdateShowsWhatItLeavesAlone() throws IOException {
    assertThat(Run.hss("import --show --update", write("imsi,ki,opc", CARD)).output())
        .contains("msisdn=as-stored", "amf=as-stored", "barred=as-stored", "status=as-stored");
  }

  @Test
  void aRowsOwnStatusCountsBeforeTheOption() throws IOException {
    for (String cell : new String[] {"", "active"}) {
      Path file = write("imsi,ki,opc,status", CARD + "," + cell);
      assertThat(Run.hss("import --show --status stock", file).output())
          .contains("status=" + (cell.isEmpty() ? "stock" : cell));
    }
  }

  @Test
  void theStatusIsStoredFromEveryFormat() throws IOException {
    String[][] files = {
      {"vendor", "var_Out: IMSI/KI/OPC\n%1$s %2$s %2$s"},
      {"srsran", "ue,mil,%1$s,%2$s,opc,%2$s,8000,000000000000,9,dynamic"},
      {"open5gs", "{\"imsi\":\"%1$s\",\"security\":{\"k\":\"%2$s\",\"opc\":\"%2$s\"}}"}
    };
    try (var lab = OperatedLab.ofNodes(dir.resolve("lab"), 1);
        AdminClient api = lab.api()) {
      for (String[] each : files) {
        for (String words : new String[] {"import", "import --update"}) {
          lab.ok(words + " --status stock --format", each[0], write(each[1].formatted(IMSI, KEY)));
          assertThat(api.get(IMSI).attributes().get("status")).as(each[0]).hasToString("\"stock\"");
          lab.ok("subscriber delete", IMSI);
        }
      }
    }
  }

  private Path write(String... lines) throws IOException {
    return Files.writeString(
        Files.createTempFile(dir, "cards", ""), String.join("\n", lines) + "\n");
  }
}
