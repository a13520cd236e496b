package io.kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster file that admits its peers from any address, without saying so. */
class OpenListenerTest {
  /** It never runs, so nothing listens beyond loopback. */
  private static final String AGENT =
      "\n  agents: [{id: 9, host: 127.0.0.1, diameter: '0.0.0.0:3868'}]\ndiameter:\n";

  private static final String FINALIZE = "cluster finalize --without c-agent9";
  private static final String REMEDY = "'addresses: [any]'";

  @TempDir Path dir;

  @Test
  void itServesUntilTheUpgradeIsFinalizedAndIsRefusedFromThenOn() throws Exception {
    EarlierReleaseTest.layOutWithData(dir, Path.of("src/test/fixtures/0.7.0"));
    try (var lab = OperatedLab.ofNodes(dir, 0)) {
      Path file = dir.resolve("deployment/hosts/127.0.0.1/cluster.yaml");
      String open = Files.readString(file).replace("\ndiameter:\n", AGENT);
      assertThat(reload(file, open)).contains("Reloaded");
      lab.ok("lab kill c");
      lab.ok("lab start c");
      assertThat(lab.run(FINALIZE).output()).contains("nothing was finalized", REMEDY);

      assertThat(reload(file, withAddresses(open))).contains("Reloaded");
      OperatedLab.await("it is finalized", () -> lab.run(FINALIZE).exitCode() == 0);
      Run load = lab.play(1, 90).get();
      assertThat(load.exitCode()).as(load.output()).isZero();

      assertThat(reload(file, open)).contains("Keeping the running configuration", REMEDY);
      lab.ok("lab kill c");
      assertThat(lab.run("lab start c").exitCode()).isOne();
      assertThat(Files.readAllLines(dir.resolve("logs/c-node1.log")))
          .anyMatch(line -> line.startsWith("hss: ") && line.contains(REMEDY));
    }
  }

  @Test
  void anAgentWithAnOlderCopyRefusesItsPeersOnceItIsFinalized() throws Exception {
    EarlierReleaseTest.layOutWithData(dir, Path.of("src/test/fixtures/0.7.0"));
    Path file = dir.resolve("deployment/hosts/127.0.0.1/cluster.yaml");
    try (var lab = OperatedLab.ofNodes(dir, 0)) {
      String open = Files.readString(file).replace("\ndiameter:\n", AGENT);
      reload(file, withAddresses(open));
      Files.writeString(file.resolveSibling("older.yaml"), open);
      Path node = file.resolveSibling("c-node1.yaml");
      lab.ok("lab kill c");
      Files.writeString(node, Files.readString(node).replace("cluster.yaml", "older.yaml"));
      lab.ok("lab start c");
      OperatedLab.await("it is finalized", () -> lab.run(FINALIZE).exitCode() == 0);
      lab.play(1, 90).get();
      assertThat(Files.readString(dir.resolve("logs/c-node1.log")))
          .containsPattern("Refused peer .* needs addresses or requireTls");
    }
  }

  private static String withAddresses(String open) {
    return open.replaceAll("( +)roles:", "$1addresses: [127.0.0.0/8]\n$0");
  }

  /** Returns what site a logs meanwhile. */
  private String reload(Path file, String text) throws Exception {
    Path log = dir.resolve("logs/a-node1.log");
    int before = Files.readString(log).length();
    Files.writeString(file, text);
    OperatedLab.await(
        "a has read it", () -> Files.readString(log).indexOf("configuration", before) > 0);
    return Files.readString(log).substring(before);
  }
}
