package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One import of several files, each of which has its own header and no last line break. */
class SeveralFilesTest {
  private static final String K = "465b5ce8b199b49faa5f0a2ee238a6bc";
  private static final String OP = "cdc202d5123e20f62b6d676ac72cb318";
  private static final String OPC = "cd63cb71954a9f4e48a5994e37a02baf";

  @TempDir Path dir;

  @Test
  void aDryRunSeesANumberThatTwoFilesShare() throws IOException {
    Run run = Run.hss("import --show", first(), second());
    assertThat(run.output())
        .contains("b.csv:4: ", "2 rows are fine and 1 would be refused")
        .containsPattern(
            "(?s)imsi=001019000000001 \\S+ (keys=\\S+) .*imsi=001019000000002 \\S+ \\1");
  }

  @Test
  void eachFileNeedsItsOwnKnownCard() throws IOException {
    assertThat(Run.hss("import --dry-run --known-card", card(1), first(), second()).output())
        .contains("one --known-card for each");
    assertThat(
            Run.hss(
                    "import --dry-run --known-card",
                    card(1),
                    "--known-card",
                    card(2),
                    first(),
                    second())
                .output())
        .contains("2 rows are fine");
  }

  @Test
  void theClustersRefusalsAndAStopNameTheirFile() throws IOException {
    try (var lab = OperatedLab.ofNodes(dir.resolve("lab"), 1)) {
      assertThat(lab.run("import", first(), dir.resolve("absent.csv")).output())
          .endsWith("absent.csv does not exist");
      assertThat(lab.run("import", first(), second()).output())
          .contains("b.csv:4: ", "2 added, 0 updated, 0 already there, 1 refused");
      assertThat(lab.run("import", first(), write("c.csv", "no header")).output())
          .contains("c.csv: no header was found", "the 1 rows before that were sent");
    }
  }

  private Path first() throws IOException {
    return write(
        "a.csv", "imsi,ki,opc,msisdn\n001019000000001,%s,%s,447700900001".formatted(K, OPC));
  }

  private Path second() throws IOException {
    return write(
        "b.csv",
        "2027\nMSISDN;OP;Ki;IMSI\n;%s;%s;001019000000002\n447700900001;%1$s;%2$s;001019000000003"
            .formatted(OP, K));
  }

  private Path card(int number) throws IOException {
    return write(
        number + ".json",
        "{\"imsi\": \"00101900000000%d\", \"k\": \"%s\", \"opc\": \"%s\"}"
            .formatted(number, K, OPC));
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(dir.resolve(name), text);
  }
}
